package io.lodestar.parquet.column;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;

/** One decoded page of one column. Rows are numbered from the start of the page. */
public final class ColumnVector {
  /** The number of bytes after a value that a copy may read and write. */
  public static final int PADDING = 64;

  private final int width;
  private final boolean isNumber;

  /** One bit for each non-null row. */
  final long[] presence = new long[ColumnBuffer.MAX_ROW_COUNT / Long.SIZE];

  /**
   * For each non-null row, the value's bits, or {@code offset << 32 | length} in {@link #contents}.
   */
  long[] values = new long[0];

  byte[] contents = new byte[0];
  int maxContentLength;

  ColumnVector(DataType type) {
    width = type.getWidth();
    isNumber = width != DataType.VARIABLE_WIDTH && width <= Long.BYTES;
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

  /** Returns an upper bound on the length of the page's cells. */
  public int getMaxCellLength() {
    return width == DataType.VARIABLE_WIDTH
        ? Bytes.getVarIntLength(maxContentLength) + maxContentLength
        : width;
  }

  /**
   * Writes the cell of a non-null row at {@code position} and returns its end. It may overwrite
   * {@link #PADDING} bytes after that.
   */
  @CanIgnoreReturnValue
  public int copyCell(int row, byte[] target, int position) {
    long value = values[row];
    if (isNumber) {
      Bytes.putLong(target, position, value);
      return position + width;
    }
    int length = (int) value;
    if (width == DataType.VARIABLE_WIDTH) {
      position = Bytes.putVarLong(target, position, length);
    }
    // A copy of constant length has no branch to mispredict.
    if (length <= PADDING) {
      System.arraycopy(contents, (int) (value >>> 32), target, position, PADDING);
    } else {
      System.arraycopy(contents, (int) (value >>> 32), target, position, length);
    }
    return position + length;
  }

  static long toContentReference(int offset, int length) {
    return (long) offset << 32 | length;
  }
}
