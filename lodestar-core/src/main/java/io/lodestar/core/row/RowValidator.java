package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;

/** Checks untrusted keys and values, so that the unchecked readers can decode them later. */
public final class RowValidator {
  private final ByteReader input = new ByteReader();

  /**
   * Throws {@link MalformedDataException} unless the range is exactly the first {@code slotCount}
   * key cells.
   */
  public void validateKey(Schema schema, int slotCount, byte[] array, int offset, int length) {
    if (length > Limits.MAX_KEY_BYTES) {
      throw new MalformedDataException(
          "the key has " + length + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    input.wrap(array, offset, length);
    for (int slot = 0; slot < slotCount; slot++) {
      Cells.validate(schema.getColumn(schema.getKeyColumn(slot)), input);
    }
    checkConsumed("key");
  }

  /**
   * Throws {@link MalformedDataException} unless the range is exactly one value of this or an older
   * schema.
   */
  public void validateValue(Schema schema, byte[] array, int offset, int length) {
    input.wrap(array, offset, length);
    int slotCount = input.readVarInt();
    if (slotCount > schema.getValueColumnCount()) {
      throw new MalformedDataException(
          "the row has "
              + slotCount
              + " value columns; the table has "
              + schema.getValueColumnCount());
    }
    int minCurrentSlotCount = schema.getMinCurrentSlotCount();
    int bitmapOffset = input.skip(Bytes.getBitmapLength(slotCount));
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      Column column = schema.getColumn(schema.getValueColumn(slot));
      if (slot < slotCount && !Bytes.getBit(array, bitmapOffset, slot)) {
        Cells.validate(
            slotCount < minCurrentSlotCount ? getOldColumn(schema, slot, slotCount) : column,
            input);
      } else if (!column.nullable()) {
        throw new MalformedDataException(
            RowBuilder.describeNullViolation(schema, schema.getValueColumn(slot)));
      }
    }
    checkConsumed("value");
  }

  private static Column getOldColumn(Schema schema, int slot, int slotCount) {
    int column = schema.getValueColumn(slot);
    return schema
        .getColumn(column)
        .withType(schema.getTypeAt(column, slotCount + schema.getKeyColumnCount()));
  }

  private void checkConsumed(String partName) {
    if (input.hasRemaining()) {
      throw new MalformedDataException(
          "the " + partName + " has " + input.getRemaining() + " bytes after its last column");
    }
  }

  /** Drops the reference to the last input. */
  public void releaseInput() {
    input.clear();
  }
}
