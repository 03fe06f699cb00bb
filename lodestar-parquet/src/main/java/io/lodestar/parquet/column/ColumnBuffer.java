package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import java.util.Arrays;

/** The values of one column in the page that is being written. A row that gets no value is null. */
public final class ColumnBuffer {
  /** The greatest number of rows in a page. */
  public static final int MAX_ROW_COUNT = 4096;

  private final int width;

  /** One bit for each row that has a value. */
  final long[] presence = new long[MAX_ROW_COUNT / Long.SIZE];

  /** The bytes of strings, byte arrays and 16-byte values. */
  final ByteWriter contents = new ByteWriter();

  /** For each non-null row, the value's bits, or its length in {@link #contents}. */
  long[] values = new long[64];

  int valueCount;

  ColumnBuffer(DataType type) {
    width = type.getWidth();
  }

  /** Adds the cell that starts at {@code offset}, and returns its end. */
  public int addCell(int row, byte[] array, int offset) {
    switch (width) {
      case Long.BYTES -> addLong(row, Bytes.getLong(array, offset));
      case Integer.BYTES -> addLong(row, Bytes.getInt(array, offset));
      case Byte.BYTES -> addLong(row, array[offset]);
      case DataType.VARIABLE_WIDTH -> {
        int length = Bytes.getVarInt(array, offset);
        int contentOffset = offset + Bytes.getVarIntLength(length);
        addBytes(row, array, contentOffset, length);
        return contentOffset + length;
      }
      default -> addBytes(row, array, offset, width);
    }
    return offset + width;
  }

  public void addLong(int row, long value) {
    if (valueCount == values.length) {
      values = Arrays.copyOf(values, valueCount * 4);
    }
    values[valueCount++] = value;
    presence[row >>> 6] |= 1L << row;
  }

  public void addBytes(int row, byte[] array, int offset, int length) {
    addLong(row, length);
    contents.writeBytes(array, offset, length);
  }

  void clear() {
    valueCount = 0;
    contents.clear();
    Arrays.fill(presence, 0);
  }
}
