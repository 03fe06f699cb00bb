package io.lodestar.core.stream;

import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;

/** Takes a bitmap of slots for each of 64 rows, and returns a bitmap of rows for each slot. */
public final class SlotMatrix {
  public static final int ROW_COUNT = Long.SIZE;

  private static final long LOWEST_BIT_OF_EACH_BYTE = 0x0101010101010101L;

  /** Multiplying by this moves the lowest bit of each byte to the highest byte. */
  private static final long BIT_GATHERING_MULTIPLIER = 0x0102040810204080L;

  /** Byte 0 of all rows' bitmaps, then byte 1, and so on. */
  private final byte[] bits;

  public SlotMatrix(int slotCount) {
    bits = new byte[Bytes.getBitmapLength(slotCount) * ROW_COUNT];
  }

  /** Sets byte {@code index} of the bitmap of {@code row}. */
  public void setByte(int row, int index, int value) {
    bits[index * ROW_COUNT + row] = (byte) value;
  }

  /** Sets the slots below {@code slotCount} that are not in the bitmap at {@code nullsOffset}. */
  public void setNonNullSlots(int row, int slotCount, byte[] array, int nullsOffset) {
    for (int index = 0; index * Byte.SIZE < slotCount; index++) {
      int existingSlots = (1 << Math.min(Byte.SIZE, slotCount - index * Byte.SIZE)) - 1;
      setByte(row, index, ~array[nullsOffset + index] & existingSlots);
    }
  }

  /** Returns the rows that have {@code slot}, with row 0 in the lowest bit. */
  public long getRows(int slot) {
    int offset = slot / Byte.SIZE * ROW_COUNT;
    long rows = 0;
    for (int row = 0; row < ROW_COUNT; row += Long.BYTES) {
      long lowBits =
          (Bytes.getLong(bits, offset + row) >>> (slot % Byte.SIZE)) & LOWEST_BIT_OF_EACH_BYTE;
      rows |= ((lowBits * BIT_GATHERING_MULTIPLIER) >>> 56) << row;
    }
    return rows;
  }

  public void clear() {
    Arrays.fill(bits, (byte) 0);
  }
}
