package io.lodestar.bench.store;

import java.util.Arrays;

/**
 * A reusable row, addressed by the column's index in its table.
 *
 * <p>A boolean is 0 or 1, a double is its IEEE 754 bits, a date is epoch days and a timestamp is
 * epoch microseconds. Strings (UTF-8), bytes and UUIDs (16 bytes, big-endian) refer to a range of
 * the caller's array, which is not copied.
 */
public final class Row {
  private static final int NULL = -1;
  private static final int NUMBER = -2;

  /** The number, or the offset into the array. */
  private final long[] numbers;

  private final int[] lengths;
  private final byte[][] arrays;

  public Row(int columnCount) {
    numbers = new long[columnCount];
    lengths = new int[columnCount];
    arrays = new byte[columnCount][0];
    Arrays.fill(lengths, NULL);
  }

  public void setNull(int column) {
    lengths[column] = NULL;
  }

  public void setLong(int column, long value) {
    numbers[column] = value;
    lengths[column] = NUMBER;
  }

  @SuppressWarnings("ReferenceEquality")
  public void setBytes(int column, byte[] array, int offset, int length) {
    // The array rarely changes between rows, and the comparison is cheaper than a write barrier.
    if (arrays[column] != array) {
      arrays[column] = array;
    }
    numbers[column] = offset;
    lengths[column] = length;
  }

  public boolean isNull(int column) {
    return lengths[column] == NULL;
  }

  public boolean hasBytes(int column) {
    return lengths[column] >= 0;
  }

  public long getLong(int column) {
    return numbers[column];
  }

  public byte[] getArray(int column) {
    return arrays[column];
  }

  public int getOffset(int column) {
    return (int) numbers[column];
  }

  public int getLength(int column) {
    return lengths[column];
  }
}
