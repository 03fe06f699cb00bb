package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;

/** Packs integers into a fixed number of bits each, least significant bit first. */
final class BitPacking {

  /** With up to 7 bits of misalignment, a wider value can reach into a ninth byte. */
  static final int MAX_SINGLE_READ_WIDTH = Long.SIZE - 7;

  private BitPacking() {}

  /** Appends {@code values[from, from + count)}, each of which fits in {@code width} bits. */
  static void pack(long[] values, int from, int count, int width, ByteWriter output) {
    int byteCount = Bytes.getBitmapLength(count * width);
    int position = output.reserve(byteCount + Long.BYTES);
    int end = position + byteCount;
    byte[] array = output.getArray();
    long word = 0;
    int usedBits = 0;
    for (int index = from; index < from + count; index++) {
      long value = values[index];
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        Bytes.putLong(array, position, word);
        position += Long.BYTES;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : value >>> (width - usedBits);
      }
    }
    Bytes.putLong(array, position, word);
    output.truncate(end);
  }

  /**
   * Reads {@code count} values of {@code width} bits into {@code values}, starting at {@code from}.
   * It reads up to 9 bytes past the last value.
   */
  static void unpack(byte[] array, int offset, int width, long[] values, int from, int count) {
    if (width == 0) {
      Arrays.fill(values, from, from + count, 0);
      return;
    }
    long mask = -1L >>> (Long.SIZE - width);
    boolean isWide = width > MAX_SINGLE_READ_WIDTH;
    for (int index = 0, bit = 0; index < count; index++, bit += width) {
      int position = offset + (bit >>> 3);
      int shift = bit & 7;
      long value = Bytes.getLong(array, position) >>> shift;
      if (isWide && shift != 0) {
        value |= (long) array[position + Long.BYTES] << (Long.SIZE - shift);
      }
      values[from + index] = value & mask;
    }
  }
}
