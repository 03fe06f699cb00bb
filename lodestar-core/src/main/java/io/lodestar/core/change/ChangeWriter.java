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
    output.writeByte(type.getCode());
    if (type != ChangeType.INSERT) {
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
    int bitmapLength = Bytes.getBitmapLength(slotCount);
    int lengthOffset = output.reserve(1);
    int changedOffset = output.writeZeros(2 * bitmapLength);
    for (int slot = 0; slot < slotCount; slot++) {
      int column = schema.getValueColumn(slot);
      if (!before.hasSameCell(column, after)) {
        Bytes.setBit(output.getArray(), changedOffset, slot);
        if (before.isNull(column)) {
          Bytes.setBit(output.getArray(), changedOffset + bitmapLength, slot);
        } else {
          before.copyCell(column, output);
        }
      }
    }
    output.finishSizedSection(lengthOffset);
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
