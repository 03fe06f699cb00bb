package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns one write into its changes and its result, against the overlay and then the applied rows.
 */
final class Evaluator {
  /** Zero in every numeric type. */
  private static final byte[] ZERO_CELL = new byte[16];

  private final Schema schema;
  private final Overlay overlay;
  private final RowSource rows;
  private final EntryBuilder entry;
  private final OperationReader operation;
  private final RowReader before;
  private final RowReader after;
  private final RowImage current = new RowImage();

  Evaluator(Schema schema, Overlay overlay, RowSource rows, EntryBuilder entry) {
    this.schema = schema;
    this.overlay = overlay;
    this.rows = rows;
    this.entry = entry;
    operation = new OperationReader(schema);
    before = new RowReader(schema);
    after = new RowReader(schema);
  }

  Schema getSchema() {
    return schema;
  }

  /**
   * Adds the write's changes, all or none, and its result to the entry. Returns false, having added
   * nothing, if a row must be read from disk first.
   */
  boolean evaluate(byte[] array, int offset, int length) {
    ByteWriter output = entry.getChanges();
    int outputStart = output.getLength();
    long firstOffset = entry.getEndOffset();
    WriteStatus status;
    String error = "";
    try {
      int count = operation.wrap(array, offset, length);
      if (count > 1) {
        validateBatch();
        operation.wrap(array, offset, length);
      }
      status = WriteStatus.APPLIED;
      for (int index = 0; status == WriteStatus.APPLIED && operation.next(); index++) {
        status = evaluateOperation(firstOffset + index);
        OperationWriter.checkOperationLength(output.getLength() - outputStart);
      }
      if (status == WriteStatus.APPLIED) {
        entry.addChangeCount(count);
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      status = WriteStatus.REJECTED;
      error = String.valueOf(e.getMessage());
    }
    if (status != WriteStatus.APPLIED) {
      output.truncate(outputStart);
      overlay.rollBack(firstOffset);
    }
    if (status != null) {
      entry.addResult(status, firstOffset, error);
    }
    return status != null;
  }

  /**
   * Drops the references to the last frame and row, which each idle bucket would otherwise keep.
   */
  void releaseInput() {
    operation.releaseInput();
    before.releaseArrays();
    after.releaseArrays();
    current.setAbsent();
  }

  /** Starts the disk reads that the write will need, so that they overlap with those of others. */
  void prefetch(byte[] array, int offset, int length) {
    try {
      operation.wrap(array, offset, length);
      while (operation.next()) {
        boolean unused = findCurrentRow(hashKey());
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      // The write is rejected when its turn comes.
    }
  }

  /** Runs first, so that an invalid batch is rejected whatever the outcome of its conditions. */
  private void validateBatch() {
    byte[] array = operation.getArray();
    int firstStart = -1;
    int firstEnd = -1;
    while (operation.next()) {
      int start = operation.getKeyOffset();
      int end = start + schema.getBucketKeyLength(array, start, operation.getKeyLength());
      if (firstStart < 0) {
        firstStart = start;
        firstEnd = end;
      }
      checkArgument(
          Arrays.equals(array, firstStart, firstEnd, array, start, end),
          "the keys of a batch must share their bucket key %s",
          schema.getBucketKey());
    }
  }

  /** Returns null if the row must be read from disk first. */
  private @Nullable WriteStatus evaluateOperation(long offset) {
    long keyHash = hashKey();
    if (!findCurrentRow(keyHash)) {
      return null;
    }
    before.wrapKey(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
    if (current.exists()) {
      before.wrapValue(current.array, current.valueOffset);
    } else {
      before.clearValue();
    }
    if (!operation.testConditions(current.exists() ? before : null, current.version)) {
      return WriteStatus.CONDITION_FAILED;
    }
    boolean isDelete = operation.getKind() == OperationWriter.DELETE;
    if (isDelete && !current.exists()) {
      return WriteStatus.NOT_FOUND;
    }

    ByteWriter output = entry.getChanges();
    ChangeType type =
        isDelete ? ChangeType.DELETE : current.exists() ? ChangeType.UPDATE : ChangeType.INSERT;
    ChangeWriter.writeHeader(output, type, current.version);
    int sizedKeyOffset = output.getLength();
    output.writeSizedBytes(
        operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
    if (isDelete) {
      output.writeSizedBytes(current.array, current.valueOffset, current.valueLength);
    } else {
      int valueLength = writeAfterImage(output);
      OperationWriter.checkRowLength(operation.getKeyLength() + valueLength);
      if (type == ChangeType.UPDATE) {
        after.wrapValue(output.getArray(), output.getLength() - valueLength);
        ChangeWriter.writeUndo(output, before, after);
      }
    }
    overlay.add(keyHash, offset, isDelete, output.getArray(), sizedKeyOffset);
    rows.invalidate(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
    return WriteStatus.APPLIED;
  }

  private long hashKey() {
    return Schema.hashKey(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
  }

  private boolean findCurrentRow(long keyHash) {
    byte[] array = operation.getArray();
    return overlay.find(keyHash, array, operation.getKeyOffset(), operation.getKeyLength(), current)
        || rows.find(array, operation.getKeyOffset(), operation.getKeyLength(), current);
  }

  /** Writes the sized value, with a slot for every column, and returns its length. */
  private int writeAfterImage(ByteWriter output) {
    boolean isUpsert = operation.getKind() == OperationWriter.UPSERT;
    int slotCount = schema.getValueColumnCount();
    if (isUpsert) {
      if (Bytes.getVarInt(operation.getArray(), operation.getValueOffset()) == slotCount) {
        output.writeSizedBytes(
            operation.getArray(), operation.getValueOffset(), operation.getValueLength());
        return operation.getValueLength();
      }
      after.wrapValue(operation.getArray(), operation.getValueOffset());
    }
    int lengthOffset = output.reserve(1);
    output.writeVarInt(slotCount);
    int bitmapOffset = output.writeZeros(Bytes.getBitmapLength(slotCount));
    for (int slot = 0; slot < slotCount; slot++) {
      int column = schema.getValueColumn(slot);
      if (!(isUpsert ? copyCell(after, column, output) : writeUpdatedCell(column, output))) {
        if (!schema.getColumn(column).nullable()) {
          throw new IllegalArgumentException(RowBuilder.describeNullViolation(schema, column));
        }
        Bytes.setBit(output.getArray(), bitmapOffset, slot);
      }
    }
    int valueLength = output.getLength() - lengthOffset - 1;
    output.finishSizedSection(lengthOffset);
    return valueLength;
  }

  /** Returns false, having written nothing, if the new value is null. */
  private boolean writeUpdatedCell(int column, ByteWriter output) {
    int action = operation.getAction(column);
    if (action == OperationReader.KEEP) {
      return copyCell(before, column, output);
    }
    if (action == OperationWriter.SET_NULL) {
      return false;
    }
    byte[] array = operation.getArray();
    int operandOffset = operation.getOperandOffset(column);
    if (action == OperationWriter.SET) {
      output.writeBytes(
          array, operandOffset, schema.skipCell(column, array, operandOffset) - operandOffset);
      return true;
    }
    DataType type = schema.getType(column);
    boolean isNull = before.isNull(column);
    try {
      Cells.writeSum(
          type,
          isNull ? ZERO_CELL : before.getArray(column),
          isNull ? 0 : before.getCellOffset(column),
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
    return true;
  }

  private static boolean copyCell(RowReader source, int column, ByteWriter output) {
    if (source.isNull(column)) {
      return false;
    }
    source.copyCell(column, output);
    return true;
  }
}
