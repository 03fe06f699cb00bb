package io.lodestar.core.stream;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.DataType;
import java.util.Arrays;

/**
 * The values of one column for all changes of a block, from {@link BlockCursor#readColumn}. A loop
 * per column is several times faster than a loop per row, because its branches are predictable.
 *
 * <p>Value {@code i} below {@link #getChangeCount} belongs to the after-image, or the deleted row,
 * of change {@code i}. The others are the old values of the updates that changed the column. A
 * value is a range of {@link #getArray}: the content of a string or of bytes, otherwise the cell.
 * An instance is reusable, and valid as long as the cursor's block.
 */
public final class ColumnValues {
  private static final int NULL_LENGTH = -1;

  private byte[] array = new byte[0];
  private int[] offsets = new int[0];
  private int[] lengths = new int[0];

  /** Set only for the old values. */
  private int[] changeIndexes = new int[0];

  private int changeCount;
  private int valueCount;

  public byte[] getArray() {
    return array;
  }

  public int getChangeCount() {
    return changeCount;
  }

  /** Returns the number of values, old ones included. */
  public int getValueCount() {
    return valueCount;
  }

  /** Returns the index in the block of the change that a value belongs to. */
  public int getChangeIndex(int valueIndex) {
    return valueIndex < changeCount ? valueIndex : changeIndexes[valueIndex];
  }

  public boolean isNull(int valueIndex) {
    return lengths[valueIndex] == NULL_LENGTH;
  }

  public int getOffset(int valueIndex) {
    return offsets[valueIndex];
  }

  public int getLength(int valueIndex) {
    return lengths[valueIndex];
  }

  void setNulls(int count) {
    ensureCapacity(count);
    changeCount = count;
    valueCount = count;
    for (int index = 0; index < count; index++) {
      offsets[index] = 0;
      lengths[index] = NULL_LENGTH;
    }
  }

  void locateValues(byte[] sections, int width, int count, BlockCursor.ColumnPosition position) {
    ensureCapacity(count);
    array = sections;
    changeCount = count;
    int statesOffset = position.statesOffset;
    int usedStates = 0;
    for (int index = 0; index < count; index++) {
      usedStates |= sections[statesOffset + index];
    }
    int[] indexes = changeIndexes;
    int nextIndex = count;
    if ((usedStates & ChangeBlock.STATE_CHANGED) != 0) {
      // Without a branch, since no predictor can tell which updates changed the column.
      for (int index = 0; index < count; index++) {
        indexes[nextIndex] = index;
        nextIndex += sections[statesOffset + index] & ChangeBlock.STATE_CHANGED;
      }
    }
    valueCount = nextIndex;
    int cellsEnd =
        locateCells(
            width,
            0,
            count,
            statesOffset,
            usedStates & ChangeBlock.STATE_NULL,
            position.cellOffset);
    int oldCellsEnd =
        locateCells(
            width,
            count,
            valueCount,
            statesOffset,
            usedStates & ChangeBlock.STATE_OLD_NULL,
            position.oldCellOffset);
    if (cellsEnd > position.cellsEnd || oldCellsEnd > position.oldCellsEnd) {
      throw new MalformedDataException("the cells of column " + position.column + " are truncated");
    }
  }

  private void ensureCapacity(int count) {
    if (offsets.length < 2 * count) {
      offsets = new int[3 * count];
      lengths = new int[offsets.length];
      changeIndexes = new int[offsets.length];
    }
  }

  /**
   * Returns the end of the last cell, or {@link Integer#MAX_VALUE} if one is beyond the array.
   * {@code nullState} is 0 if no cell is null.
   */
  private int locateCells(
      int width, int fromIndex, int toIndex, int statesOffset, int nullState, int startOffset) {
    int offset = startOffset;
    if (width != DataType.VARIABLE_WIDTH && nullState == 0) {
      Arrays.fill(lengths, fromIndex, toIndex, width);
      for (int index = fromIndex; index < toIndex; index++, offset += width) {
        offsets[index] = offset;
      }
      return offset;
    }
    if (width != DataType.VARIABLE_WIDTH) {
      for (int index = fromIndex; index < toIndex; index++) {
        int nullMask = -(array[statesOffset + getChangeIndex(index)] & nullState) >> 31;
        offsets[index] = offset;
        lengths[index] = width | nullMask;
        offset += width & ~nullMask;
      }
      return offset;
    }
    try {
      for (int index = fromIndex; index < toIndex; index++) {
        int length = NULL_LENGTH;
        if (nullState == 0 || (array[statesOffset + getChangeIndex(index)] & nullState) == 0) {
          length = array[offset++];
          if (length < 0) {
            length = Bytes.getVarInt(array, offset - 1);
            if (length < 0 || length > array.length) {
              return Integer.MAX_VALUE;
            }
            offset += Bytes.getVarIntLength(length) - 1;
          }
          offsets[index] = offset;
          offset += length;
        }
        lengths[index] = length;
      }
    } catch (IndexOutOfBoundsException truncated) {
      return Integer.MAX_VALUE;
    }
    return offset;
  }
}
