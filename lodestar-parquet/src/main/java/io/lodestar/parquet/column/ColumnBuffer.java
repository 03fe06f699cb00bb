package io.lodestar.parquet.column;

import com.google.common.math.IntMath;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.schema.DataType;
import java.util.Arrays;

/**
 * The values of one column in the page that is being written. A row that gets no value is null.
 *
 * <p>Values are added for up to 64 rows at a time, so that the column's type is dispatched once per
 * call and the loops have no unpredictable branch. {@code rows} is then a bitmap that selects array
 * elements, and bit 0 stands for page row {@code firstRow}. All its rows must be in one aligned
 * group of 64. Source arrays need {@link ColumnVector#PADDING} bytes after the last value.
 */
public final class ColumnBuffer {
  /** The greatest number of rows in a page. */
  public static final int MAX_ROW_COUNT = 4096;

  private static final int MIN_VALUE_CAPACITY = Long.SIZE;

  private final int width;

  /** One bit for each row that has a value. */
  final long[] presence = new long[MAX_ROW_COUNT / Long.SIZE];

  /** The bytes of strings, byte arrays and 16-byte values. */
  final ByteWriter contents = new ByteWriter();

  /** For each non-null row, the value's bits, or its length in {@link #contents}. */
  long[] values = new long[MIN_VALUE_CAPACITY];

  int valueCount;

  ColumnBuffer(DataType type) {
    width = type.getWidth();
  }

  /** Adds the cell at {@code positions[i]} for each row, and advances that position past it. */
  public void addCells(int firstRow, long rows, byte[] array, int[] positions) {
    if (rows == 0) {
      return;
    }
    int index = addRows(firstRow, rows);
    long[] target = values;
    switch (width) {
      case Long.BYTES -> {
        for (long bits = rows; bits != 0; bits &= bits - 1) {
          int row = Long.numberOfTrailingZeros(bits);
          target[index++] = Bytes.getLong(array, positions[row]);
          positions[row] += Long.BYTES;
        }
      }
      case Integer.BYTES -> {
        for (long bits = rows; bits != 0; bits &= bits - 1) {
          int row = Long.numberOfTrailingZeros(bits);
          target[index++] = Bytes.getInt(array, positions[row]);
          positions[row] += Integer.BYTES;
        }
      }
      case Byte.BYTES -> {
        for (long bits = rows; bits != 0; bits &= bits - 1) {
          target[index++] = array[positions[Long.numberOfTrailingZeros(bits)]++];
        }
      }
      default -> addByteCells(index, rows, array, positions);
    }
  }

  /** Adds {@code numbers[i]} for each row. */
  public void addLongs(int firstRow, long rows, long[] numbers) {
    int index = addRows(firstRow, rows);
    long[] target = values;
    for (long bits = rows; bits != 0; bits &= bits - 1) {
      target[index++] = numbers[Long.numberOfTrailingZeros(bits)];
    }
  }

  /** Adds the {@code lengths[i]} bytes at {@code offsets[i]} for each row. */
  public void addBytes(int firstRow, long rows, byte[] array, int[] offsets, int[] lengths) {
    int index = addRows(firstRow, rows);
    for (long bits = rows; bits != 0; bits &= bits - 1) {
      int row = Long.numberOfTrailingZeros(bits);
      values[index++] = lengths[row];
      appendContent(array, offsets[row], lengths[row]);
    }
  }

  /** Adds one cell to a nested leaf, whose levels tell its row, and returns the cell's end. */
  int addCell(byte[] array, int offset) {
    if (valueCount == values.length) {
      values = Arrays.copyOf(values, values.length * 2);
    }
    int position = offset;
    int length = width;
    switch (width) {
      case Long.BYTES -> values[valueCount++] = Bytes.getLong(array, position);
      case Integer.BYTES -> values[valueCount++] = Bytes.getInt(array, position);
      case Byte.BYTES -> values[valueCount++] = array[position];
      default -> {
        if (width == DataType.VARIABLE_WIDTH) {
          length = Bytes.getVarInt(array, position);
          position += Bytes.getVarIntLength(length);
        }
        values[valueCount++] = length;
        contents.writeBytes(array, position, length);
      }
    }
    return position + length;
  }

  /** Replaces the content with a dense page that has {@code pageValueCount} non-null values. */
  void copyPage(ColumnVector page, int pageValueCount) {
    clear();
    System.arraycopy(page.presence, 0, presence, 0, presence.length);
    valueCount = pageValueCount;
    if (values.length < valueCount) {
      values = new long[IntMath.ceilingPowerOfTwo(valueCount)];
    }
    if (width != DataType.VARIABLE_WIDTH && width <= Long.BYTES) {
      System.arraycopy(page.values, 0, values, 0, valueCount);
      return;
    }
    for (int index = 0; index < valueCount; index++) {
      values[index] = page.getContentLength(index);
      appendContent(page.contents, page.getContentOffset(index), page.getContentLength(index));
    }
  }

  /** Marks {@code rows} as present, and returns the index of the first one's value. */
  private int addRows(int firstRow, long rows) {
    int index = valueCount;
    valueCount += Long.bitCount(rows);
    if (valueCount > values.length) {
      values = Arrays.copyOf(values, values.length * 2);
    }
    presence[firstRow >>> 6] |= rows << firstRow;
    return index;
  }

  private void addByteCells(int firstIndex, long rows, byte[] array, int[] positions) {
    long[] lengths = values;
    int index = firstIndex;
    int end = contents.reserve(Long.bitCount(rows) * ColumnVector.PADDING);
    byte[] target = contents.getArray();
    for (long bits = rows; bits != 0; bits &= bits - 1) {
      int row = Long.numberOfTrailingZeros(bits);
      int position = positions[row];
      int length = width;
      if (width == DataType.VARIABLE_WIDTH) {
        length = Bytes.getVarInt(array, position);
        position += length < 0x80 ? 1 : Bytes.getVarIntLength(length);
      }
      // A copy of constant length has no branch to mispredict.
      if (length <= ColumnVector.PADDING) {
        System.arraycopy(array, position, target, end, ColumnVector.PADDING);
      } else {
        contents.reserve(length);
        target = contents.getArray();
        System.arraycopy(array, position, target, end, length);
      }
      end += length;
      lengths[index++] = length;
      positions[row] = position + length;
    }
    contents.truncate(end);
  }

  private void appendContent(byte[] array, int offset, int length) {
    if (length <= Long.BYTES) {
      int end = contents.getLength() + length;
      contents.writeLong(Bytes.getLong(array, offset));
      contents.truncate(end);
    } else {
      contents.writeBytes(array, offset, length);
    }
  }

  /** Releases the arrays of this empty buffer unless they fit {@code limit}. */
  void trimBuffers(RetentionLimit limit) {
    if (values.length > MIN_VALUE_CAPACITY && !limit.tryRetain((long) Long.BYTES * values.length)) {
      values = new long[MIN_VALUE_CAPACITY];
    }
    if (!limit.tryRetain(contents.getArray().length)) {
      contents.clearAndTrim(ColumnVector.PADDING);
    }
  }

  void clear() {
    valueCount = 0;
    contents.clear();
    Arrays.fill(presence, 0);
  }
}
