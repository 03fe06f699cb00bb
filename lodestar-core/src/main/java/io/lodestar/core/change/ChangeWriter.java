package io.lodestar.core.change;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/** Encodes changes in the format of {@link ChangeReader}. */
public final class ChangeWriter {
  private ChangeWriter() {}

  /** Appends the part of a change before its key. */
  public static void writeHeader(ByteWriter output, ChangeType type, long previousOffset) {
    writeHeader(output, type.getCode(), previousOffset);
  }

  /** {@code typeCode} is that of a {@link ChangeType}, or {@link ChangeType#EXPIRY_CODE}. */
  public static void writeHeader(ByteWriter output, int typeCode, long previousOffset) {
    output.writeByte(typeCode);
    if (typeCode != ChangeType.INSERT.getCode()) {
      output.writeVarLong(previousOffset);
    }
  }

  /**
   * Appends an insert or a delete, or the part of an update before its undo section. {@code
   * previousOffset} is ignored for an insert.
   */
  public static void writeChange(
      ByteWriter output,
      ChangeType type,
      long previousOffset,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength) {
    writeHeader(output, type, previousOffset);
    output.writeSizedBytes(key, keyOffset, keyLength);
    output.writeSizedBytes(value, valueOffset, valueLength);
  }

  /**
   * Appends the undo section that completes an update. The value of {@code after} must have a slot
   * for every value column of its reader's schema.
   */
  public static void writeUndo(ByteWriter output, RowReader before, RowReader after) {
    Schema schema = after.getSchema();
    int slotCount = schema.getValueColumnCount();
    int undoOffset = startUndo(output, slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      int column = schema.getValueColumn(slot);
      if (!before.hasSameCell(column, after)) {
        addUndoCell(
            output,
            undoOffset,
            slotCount,
            slot,
            before.getArray(column),
            before.getCellOffset(column),
            before.isNull(column) ? 0 : before.getCellLength(column));
      }
    }
    output.finishSizedSection(undoOffset);
  }

  /** Starts an undo section, and returns its offset for {@link ByteWriter#finishSizedSection}. */
  public static int startUndo(ByteWriter output, int slotCount) {
    return output.writeZeros(1 + 2 * Bytes.getBitmapLength(slotCount));
  }

  /** Adds the old cell of a changed slot, in slot order. {@code length} is 0 if it was null. */
  public static void addUndoCell(
      ByteWriter output,
      int undoOffset,
      int slotCount,
      int slot,
      byte[] array,
      int offset,
      int length) {
    Bytes.setBit(output.getArray(), undoOffset + 1, slot);
    if (length == 0) {
      Bytes.setBit(output.getArray(), undoOffset + 1 + Bytes.getBitmapLength(slotCount), slot);
    } else {
      output.writeBytes(array, offset, length);
    }
  }

  /**
   * Appends the change from {@code before} to {@code after}, either of which is null for no row.
   */
  public static void writeChange(
      ByteWriter output,
      Schema schema,
      long previousOffset,
      byte[] key,
      byte @Nullable [] before,
      byte @Nullable [] after) {
    if (before == null || after == null) {
      byte[] value = requireNonNull(after == null ? before : after, "a change needs one image");
      writeChange(
          output,
          after == null ? ChangeType.DELETE : ChangeType.INSERT,
          previousOffset,
          key,
          0,
          key.length,
          value,
          0,
          value.length);
    } else {
      writeChange(
          output, ChangeType.UPDATE, previousOffset, key, 0, key.length, after, 0, after.length);
      writeUndo(
          output, new RowReader(schema).wrap(key, before), new RowReader(schema).wrap(key, after));
    }
  }
}
