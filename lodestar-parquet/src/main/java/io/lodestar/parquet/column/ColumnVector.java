package io.lodestar.parquet.column;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;

/**
 * One decoded page of one column. Rows are numbered from the start of the page. A vector from
 * {@link ChunkReader#readDensePage} supports only the methods that say so.
 */
public final class ColumnVector {
  /** The number of bytes after a value that a copy may read and write. */
  public static final int PADDING = 64;

  private final int width;
  private final boolean isNumber;

  /** One bit for each non-null row, and a word of padding. */
  final long[] presence = new long[ColumnBuffer.MAX_ROW_COUNT / Long.SIZE + 1];

  /** By word of {@link #presence}, the number of values before it. */
  private final short[] ranks = new short[presence.length];

  /** Whether callers pass rows that differ from the indexes of their values. */
  private boolean mapsRows;

  /**
   * For each non-null row, with no gap for a null, the value's bits, or {@code offset << 32 |
   * length} in {@link #contents}.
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
    return values[getValueIndex(row)];
  }

  /** Returns the array that holds the values of a string, bytes or 16-byte column. */
  public byte[] getContents() {
    return contents;
  }

  public int getContentOffset(int row) {
    return (int) (values[getValueIndex(row)] >>> 32);
  }

  public int getContentLength(int row) {
    return (int) values[getValueIndex(row)];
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
    long value = values[getValueIndex(row)];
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

  /** Returns the non-null bits of the 64 rows from {@code row}. The vector may be dense. */
  public long getPresenceBits(int row) {
    // Two shifts, because a shift by 64 would be one by 0.
    return presence[row >>> 6] >>> row | presence[(row >>> 6) + 1] << 1 << ~row;
  }

  /** Appends the cells of the non-null rows in {@code [startRow, endRow)} of a dense vector. */
  public void copyCells(int startRow, int endRow, ByteWriter output) {
    int from = countValuesBefore(startRow);
    int to = countValuesBefore(endRow);
    if (from == to) {
      return;
    }
    if (width == DataType.VARIABLE_WIDTH) {
      copySizedCells(from, to, output);
    } else if (isNumber) {
      copyNumbers(from, to, output);
    } else {
      output.writeBytes(contents, getContentOffset(from), (to - from) * width);
    }
  }

  /** Makes the accessors take the indexes of values. */
  void indexByValue() {
    mapsRows = false;
  }

  /** Makes the accessors take rows, for a page that has both values and nulls. */
  void indexByRow() {
    mapsRows = true;
    for (int word = 1; word < ranks.length; word++) {
      ranks[word] = (short) (ranks[word - 1] + Long.bitCount(presence[word - 1]));
    }
  }

  private int getValueIndex(int row) {
    return mapsRows
        ? ranks[row >>> 6] + Long.bitCount(presence[row >>> 6] & ((1L << row) - 1))
        : row;
  }

  int countValuesBefore(int row) {
    int count = Long.bitCount(presence[row >>> 6] & ((1L << row) - 1));
    for (int word = 0; word < row >>> 6; word++) {
      count += Long.bitCount(presence[word]);
    }
    return count;
  }

  private void copyNumbers(int from, int to, ByteWriter output) {
    int count = to - from;
    int offset = output.reserve(count * width);
    byte[] target = output.getArray();
    long[] numbers = values;
    if (width == Long.BYTES) {
      for (int index = 0; index < count; index++) {
        Bytes.putLong(target, offset + index * Long.BYTES, numbers[from + index]);
      }
    } else if (width == Integer.BYTES) {
      for (int index = 0; index < count; index++) {
        Bytes.putInt(target, offset + index * Integer.BYTES, (int) numbers[from + index]);
      }
    } else {
      for (int index = 0; index < count; index++) {
        target[offset + index] = (byte) numbers[from + index];
      }
    }
  }

  private void copySizedCells(int from, int to, ByteWriter output) {
    long[] references = values;
    int byteCount = (to - from) * Bytes.getVarIntLength(maxContentLength);
    for (int index = from; index < to; index++) {
      byteCount += (int) references[index];
    }
    int position = output.reserve(byteCount + PADDING);
    byte[] target = output.getArray();
    if (maxContentLength <= PADDING) {
      byte[] source = contents;
      for (int index = from; index < to; index++) {
        long reference = references[index];
        target[position] = (byte) reference;
        System.arraycopy(source, (int) (reference >>> 32), target, position + 1, PADDING);
        position += 1 + (int) reference;
      }
    } else {
      for (int index = from; index < to; index++) {
        position = copyCell(index, target, position);
      }
    }
    output.truncate(position);
  }

  static long toContentReference(int offset, int length) {
    return (long) offset << 32 | length;
  }
}
