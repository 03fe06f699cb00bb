package io.lodestar.core.stream;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.DataType;

/**
 * A cursor over one column of all changes of a block, from {@link BlockCursor#openColumn}. A loop
 * per column is several times faster than a loop per row, because its branches are predictable.
 *
 * <p>A value is a range of {@link #getArray}: the content of a string or of bytes, otherwise the
 * cell. It belongs to the after-image or the deleted row. The old value exists only if {@link
 * #isChanged}.
 */
public final class ColumnCursor {
  private final byte[] array;
  private final int width;
  private final int statesEnd;
  private final int cellsEnd;
  private final int oldCellsEnd;
  private int stateOffset;
  private int state;
  private int offset;
  private int length;
  private int oldOffset;
  private int oldLength;

  ColumnCursor(byte[] array, int width, int changeCount, BlockCursor.ColumnPosition start) {
    this.array = array;
    this.width = width;
    stateOffset = start.statesOffset;
    statesEnd = stateOffset + changeCount;
    offset = start.cellOffset;
    cellsEnd = start.cellsEnd;
    oldOffset = start.oldCellOffset;
    oldCellsEnd = start.oldCellsEnd;
  }

  /** Advances to the next change, or returns false after the last. */
  public boolean next() {
    if (stateOffset == statesEnd) {
      return false;
    }
    state = array[stateOffset++];
    if (!isNull()) {
      offset += length;
      length = readLength(offset, cellsEnd);
      offset += getPrefixLength(length);
      checkRange(offset, length, cellsEnd);
    }
    if (isChanged() && !isOldNull()) {
      oldOffset += oldLength;
      oldLength = readLength(oldOffset, oldCellsEnd);
      oldOffset += getPrefixLength(oldLength);
      checkRange(oldOffset, oldLength, oldCellsEnd);
    }
    return true;
  }

  public byte[] getArray() {
    return array;
  }

  public boolean isNull() {
    return (state & ChangeBlock.STATE_NULL) != 0;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  /** Returns whether this change is an update that changed the column. */
  public boolean isChanged() {
    return (state & ChangeBlock.STATE_CHANGED) != 0;
  }

  public boolean isOldNull() {
    return (state & ChangeBlock.STATE_OLD_NULL) != 0;
  }

  public int getOldOffset() {
    return oldOffset;
  }

  public int getOldLength() {
    return oldLength;
  }

  private int readLength(int cellOffset, int sectionEnd) {
    if (width != DataType.VARIABLE_WIDTH) {
      return width;
    }
    checkRange(cellOffset, 1, sectionEnd);
    try {
      return Bytes.getVarInt(array, cellOffset);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("the length of a cell is truncated", e);
    }
  }

  private int getPrefixLength(int valueLength) {
    if (width != DataType.VARIABLE_WIDTH) {
      return 0;
    }
    return valueLength < 0x80 ? 1 : Bytes.getVarIntLength(valueLength);
  }

  private static void checkRange(int start, int byteCount, int sectionEnd) {
    if (byteCount < 0 || byteCount > sectionEnd - start) {
      throw new MalformedDataException("a cell exceeds its column's section");
    }
  }
}
