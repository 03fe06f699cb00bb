package io.lodestar.server.bucket.evaluation;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowConverter;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends the sized after-image of an upsert or an update, with a slot for every column, and the
 * undo section if the row existed. An update visits only the columns that it assigns, and copies
 * the cells between them in one piece.
 */
final class ImageWriter {
  /** Zero in every numeric type. */
  private static final byte[] ZERO_CELL = new byte[16];

  private final Schema schema;
  private final OperationReader operation;
  private final int slotCount;
  private final int headerLength;
  private final int[] slotsByColumn;

  /** Null unless the schema has a widening. */
  private final @Nullable RowConverter converter;

  // By slot, the start of the cell, and then the end of the last. A null cell is empty.
  private final int[] oldOffsets;
  private final int[] newOffsets;

  private boolean checksLength = true;

  ImageWriter(Schema schema, OperationReader operation) {
    this.schema = schema;
    this.operation = operation;
    slotCount = schema.getValueColumnCount();
    headerLength = Bytes.getVarIntLength(slotCount) + Bytes.getBitmapLength(slotCount);
    converter = schema.getWidenings().isEmpty() ? null : new RowConverter(schema);
    slotsByColumn = new int[schema.getColumnCount()];
    for (int slot = 0; slot < slotCount; slot++) {
      slotsByColumn[schema.getValueColumn(slot)] = slot;
    }
    oldOffsets = new int[slotCount + 1];
    newOffsets = new int[slotCount + 1];
  }

  void writeUpsert(RowImage stored, ByteWriter output) {
    RowImage before = widenImage(stored);
    byte[] array = operation.getArray();
    locateCells(array, operation.getValueOffset(), newOffsets);
    int cellsLength = newOffsets[slotCount] - newOffsets[0];
    writeHeader(newOffsets, cellsLength, output);
    output.writeBytes(array, newOffsets[0], cellsLength);
    if (before.exists()) {
      locateCells(before.array, before.valueOffset, oldOffsets);
      int undoOffset = ChangeWriter.startUndo(output, slotCount);
      for (int slot = 0; slot < slotCount; slot++) {
        addUndoCell(before, slot, array, newOffsets[slot + 1], undoOffset, output);
      }
      output.finishSizedSection(undoOffset);
    }
  }

  void writeUpdate(RowImage stored, ByteWriter output) {
    RowImage before = widenImage(stored);
    if (before.exists()) {
      locateCells(before.array, before.valueOffset, oldOffsets);
    } else {
      Arrays.fill(oldOffsets, 0);
    }
    int assignmentCount = operation.getAssignmentCount();
    int cellsLength = oldOffsets[slotCount] - oldOffsets[0];
    for (int index = 0; index < assignmentCount; index++) {
      int column = operation.getAssignedColumn(index);
      if (!keepsOldCell(before, column)) {
        cellsLength += operation.getOperandLength(column) - getOldLength(slotsByColumn[column]);
      }
    }
    int bitmapOffset = writeHeader(oldOffsets, cellsLength, output);
    int copiedOffset = oldOffsets[0];
    for (int index = 0; index < assignmentCount; index++) {
      int column = operation.getAssignedColumn(index);
      if (keepsOldCell(before, column)) {
        continue;
      }
      int slot = slotsByColumn[column];
      output.writeBytes(before.array, copiedOffset, oldOffsets[slot] - copiedOffset);
      copiedOffset = oldOffsets[slot + 1];
      newOffsets[slot] = output.getLength();
      writeAssignedCell(before, column, bitmapOffset, output);
    }
    output.writeBytes(before.array, copiedOffset, oldOffsets[slotCount] - copiedOffset);
    if (!before.exists()) {
      checkNullability(output.getArray(), bitmapOffset);
      return;
    }
    int undoOffset = ChangeWriter.startUndo(output, slotCount);
    for (int index = 0; index < assignmentCount; index++) {
      int column = operation.getAssignedColumn(index);
      if (!keepsOldCell(before, column)) {
        int slot = slotsByColumn[column];
        int endOffset = newOffsets[slot] + operation.getOperandLength(column);
        addUndoCell(before, slot, output.getArray(), endOffset, undoOffset, output);
      }
    }
    output.finishSizedSection(undoOffset);
  }

  /** Returns whether the action is MAX or MIN, and the old cell is at least as large or small. */
  private boolean keepsOldCell(RowImage before, int column) {
    int action = operation.getAction(column);
    int slot = slotsByColumn[column];
    if (action < OperationWriter.MAX || getOldLength(slot) == 0) {
      return false;
    }
    int order =
        Cells.compare(
            schema.getType(column),
            before.array,
            oldOffsets[slot],
            operation.getArray(),
            operation.getOperandOffset(column));
    return action == OperationWriter.MAX ? order >= 0 : order <= 0;
  }

  /** A schema change can enlarge a row slightly after a transaction has checked its length. */
  void setChecksLength(boolean newValue) {
    checksLength = newValue;
  }

  /** Returns {@code stored}, or a copy with the current types if it is from before a widening. */
  private RowImage widenImage(RowImage stored) {
    if (converter == null
        || !stored.exists()
        || Bytes.getVarInt(stored.array, stored.valueOffset) >= schema.getMinCurrentSlotCount()) {
      return stored;
    }
    var value = new ByteWriter(stored.valueLength + 64);
    converter.convertValue(stored.array, stored.valueOffset, slotCount, value);
    var widened = new RowImage();
    widened.set(stored.version, value.getArray(), 0, value.getLength());
    return widened;
  }

  private void locateCells(byte[] array, int valueOffset, int[] offsets) {
    int storedCount = Bytes.getVarInt(array, valueOffset);
    int bitmapOffset = valueOffset + Bytes.getVarIntLength(storedCount);
    int position = bitmapOffset + Bytes.getBitmapLength(storedCount);
    for (int slot = 0; slot < slotCount; slot++) {
      offsets[slot] = position;
      if (slot < storedCount && !Bytes.getBit(array, bitmapOffset, slot)) {
        position = schema.skipCell(schema.getValueColumn(slot), array, position);
      }
    }
    offsets[slotCount] = position;
  }

  /** Writes the value's length, slot count and null bitmap, and returns the bitmap's offset. */
  private int writeHeader(int[] offsets, int cellsLength, ByteWriter output) {
    if (checksLength) {
      OperationWriter.checkRowLength(operation.getKeyLength() + headerLength + cellsLength);
    }
    output.writeVarInt(headerLength + cellsLength);
    output.writeVarInt(slotCount);
    int bitmapOffset = output.writeZeros(Bytes.getBitmapLength(slotCount));
    for (int slot = 0; slot < slotCount; slot++) {
      if (offsets[slot] == offsets[slot + 1]) {
        Bytes.setBit(output.getArray(), bitmapOffset, slot);
      }
    }
    return bitmapOffset;
  }

  private void writeAssignedCell(RowImage before, int column, int bitmapOffset, ByteWriter output) {
    int slot = slotsByColumn[column];
    int action = operation.getAction(column);
    if (action == OperationWriter.SET_NULL) {
      checkNullable(column);
      Bytes.setBit(output.getArray(), bitmapOffset, slot);
      return;
    }
    Bytes.clearBit(output.getArray(), bitmapOffset, slot);
    byte[] array = operation.getArray();
    int operandOffset = operation.getOperandOffset(column);
    if (action != OperationWriter.ADD) {
      output.writeBytes(array, operandOffset, operation.getOperandLength(column));
      return;
    }
    DataType type = schema.getType(column);
    boolean isNull = getOldLength(slot) == 0;
    try {
      Cells.writeSum(
          type,
          isNull ? ZERO_CELL : before.array,
          isNull ? 0 : oldOffsets[slot],
          array,
          operandOffset,
          output);
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "adding "
              + Cells.read(type, array, operandOffset)
              + " to column '"
              + schema.getColumn(column).name()
              + "' causes an overflow of "
              + type,
          e);
    }
  }

  /** Adds the old cell of {@code slot}, unless the new one, which ends at the offset, equals it. */
  private void addUndoCell(
      RowImage before,
      int slot,
      byte[] newArray,
      int endOffset,
      int undoOffset,
      ByteWriter output) {
    int oldOffset = oldOffsets[slot];
    int oldLength = getOldLength(slot);
    if (!Arrays.equals(
        before.array, oldOffset, oldOffset + oldLength, newArray, newOffsets[slot], endOffset)) {
      ChangeWriter.addUndoCell(
          output, undoOffset, slotCount, slot, before.array, oldOffset, oldLength);
    }
  }

  private int getOldLength(int slot) {
    return oldOffsets[slot + 1] - oldOffsets[slot];
  }

  private void checkNullability(byte[] array, int bitmapOffset) {
    for (int slot = 0; slot < slotCount; slot++) {
      if (Bytes.getBit(array, bitmapOffset, slot)) {
        checkNullable(schema.getValueColumn(slot));
      }
    }
  }

  private void checkNullable(int column) {
    if (!schema.getColumn(column).nullable()) {
      throw new IllegalArgumentException(RowBuilder.describeNullViolation(schema, column));
    }
  }
}
