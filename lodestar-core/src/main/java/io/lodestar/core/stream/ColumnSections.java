package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;

/**
 * The uncompressed sections of one column of a {@link ChangeBlock}. Cells are added for up to 64
 * changes at a time, which a bitmap selects, so that the loops have no unpredictable branch.
 */
final class ColumnSections {
  /**
   * A source array has this many readable bytes after its last cell. A copy of a fixed length has
   * no mispredicted branch, which costs more than the excess.
   */
  static final int PADDING = 64;

  final int column;
  final int width;
  final ByteWriter states = new ByteWriter();
  final ByteWriter cells = new ByteWriter();
  final ByteWriter oldCells = new ByteWriter();

  ColumnSections(int column, int width) {
    this.column = column;
    this.width = width;
  }

  /** Appends the states of {@code count} changes. The other arguments are bitmaps of those. */
  void addStates(int count, long nullRows, long changedRows, long oldNullRows) {
    int offset = states.reserve(Long.SIZE);
    byte[] target = states.getArray();
    for (int row = 0; row < Long.SIZE; row += Long.BYTES) {
      Bytes.putLong(
          target,
          offset + row,
          spreadBits(nullRows >>> row) * ChangeBlock.STATE_NULL
              | spreadBits(changedRows >>> row) * ChangeBlock.STATE_CHANGED
              | spreadBits(oldNullRows >>> row) * ChangeBlock.STATE_OLD_NULL);
    }
    states.truncate(offset + count);
  }

  /** Appends the cell at {@code positions[i]} of each row, and advances that position past it. */
  void copyCells(long rows, byte[] array, int[] positions, ByteWriter output) {
    if (rows == 0) {
      return;
    }
    int start = output.reserve(Long.bitCount(rows) * PADDING);
    output.truncate(
        width != DataType.VARIABLE_WIDTH && width <= Long.BYTES
            ? copyWords(rows, array, positions, output.getArray(), start)
            : copyBytes(rows, array, positions, output, start));
  }

  private int copyWords(long rows, byte[] array, int[] positions, byte[] target, int start) {
    int end = start;
    for (long bits = rows; bits != 0; bits &= bits - 1, end += width) {
      int row = Long.numberOfTrailingZeros(bits);
      int position = positions[row];
      Bytes.putLong(target, end, Bytes.getLong(array, position));
      positions[row] = position + width;
    }
    return end;
  }

  private int copyBytes(long rows, byte[] array, int[] positions, ByteWriter output, int start) {
    byte[] target = output.getArray();
    int end = start;
    for (long bits = rows; bits != 0; bits &= bits - 1) {
      int row = Long.numberOfTrailingZeros(bits);
      int position = positions[row];
      int length = width;
      if (length == DataType.VARIABLE_WIDTH) {
        length = Bytes.getVarInt(array, position);
        length += length < 0x80 ? 1 : Bytes.getVarIntLength(length);
      }
      if (length <= PADDING) {
        System.arraycopy(array, position, target, end, PADDING);
      } else {
        output.reserve(length);
        target = output.getArray();
        System.arraycopy(array, position, target, end, length);
      }
      end += length;
      positions[row] = position + length;
    }
    return end;
  }

  /** Returns the lowest eight bits of {@code bits} as eight bytes of 0 or 1. */
  private static long spreadBits(long bits) {
    long selected = ((bits & 0xff) * 0x0101010101010101L) & 0x8040201008040201L;
    return ((selected + 0x7f7f7f7f7f7f7f7fL) >>> 7) & 0x0101010101010101L;
  }
}
