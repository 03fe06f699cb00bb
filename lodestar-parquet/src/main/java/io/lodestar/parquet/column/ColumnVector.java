package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;

/** One decoded page of one column. Rows are numbered from the start of the page. */
public final class ColumnVector {
  private final int width;

  /** One bit for each non-null row. */
  final long[] presence = new long[ColumnBuffer.MAX_ROW_COUNT / Long.SIZE];

  /**
   * For each non-null row, the value's bits, or {@code offset << 32 | length} in {@link #contents}.
   */
  long[] values = new long[0];

  byte[] contents = new byte[0];

  ColumnVector(DataType type) {
    width = type.getWidth();
  }

  public boolean isNull(int row) {
    return (presence[row >>> 6] & (1L << row)) == 0;
  }

  /** Reads a column of at most 8 bytes. */
  public long getLong(int row) {
    return values[row];
  }

  /** Returns the array that holds the values of a string, bytes or 16-byte column. */
  public byte[] getContents() {
    return contents;
  }

  public int getContentOffset(int row) {
    return (int) (values[row] >>> 32);
  }

  public int getContentLength(int row) {
    return (int) values[row];
  }

  /** Appends the cell of a non-null row. */
  public void copyCell(int row, ByteWriter output) {
    long value = values[row];
    switch (width) {
      case Long.BYTES -> output.writeLong(value);
      case Integer.BYTES -> output.writeInt((int) value);
      case Byte.BYTES -> output.writeByte((int) value);
      case DataType.VARIABLE_WIDTH ->
          output.writeSizedBytes(contents, (int) (value >>> 32), (int) value);
      default -> output.writeBytes(contents, (int) (value >>> 32), width);
    }
  }

  static long toContentReference(int offset, int length) {
    return (long) offset << 32 | length;
  }
}
