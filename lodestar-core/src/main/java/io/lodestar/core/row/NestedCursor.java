package io.lodestar.core.row;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;

/**
 * Visits the elements, entries or fields of one valid nested cell.
 *
 * <pre>
 * ARRAY  sized: varint count, a bitmap of the null elements, the cells of the others
 * MAP    sized: varint count, a bitmap of the null values, each key's cell and its value's, by ascending key
 * ROW    sized: a bitmap of the null fields, the cells of the others
 * </pre>
 */
public final class NestedCursor {
  private final DataType type;
  private final byte[] array;
  private final int count;
  private final int nullsOffset;

  private int index = -1;
  private int keyOffset;
  private int valueOffset;
  private int nextOffset;
  private DataType valueType;

  /** Starts before the first item of the cell at {@code offset}. */
  public NestedCursor(DataType type, byte[] array, int offset) {
    this.type = type;
    this.array = array;
    int contentOffset = Cells.getContentOffset(array, offset);
    boolean isRow = type.kind() == DataType.Kind.ROW;
    count = isRow ? type.children().size() : Bytes.getVarInt(array, contentOffset);
    nullsOffset = isRow ? contentOffset : contentOffset + Bytes.getVarIntLength(count);
    nextOffset = nullsOffset + Bytes.getBitmapLength(count);
    valueType = type.children().get(type.children().size() - 1).type();
  }

  public int getCount() {
    return count;
  }

  /** Advances to the next item, or returns false after the last. */
  public boolean next() {
    if (++index >= count) {
      return false;
    }
    if (type.kind() == DataType.Kind.ROW) {
      valueType = type.children().get(index).type();
    } else if (type.kind() == DataType.Kind.MAP) {
      keyOffset = nextOffset;
      nextOffset += Cells.getLength(getKeyType(), array, keyOffset);
    }
    valueOffset = nextOffset;
    if (!isNull()) {
      nextOffset += Cells.getLength(valueType, array, valueOffset);
    }
    return true;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the key type of a {@code MAP}. */
  public DataType getKeyType() {
    return type.children().get(0).type();
  }

  /** Returns the offset of the current key's cell in a {@code MAP}. */
  public int getKeyOffset() {
    return keyOffset;
  }

  /** Returns whether the current element, map value or field is null. */
  public boolean isNull() {
    return Bytes.getBit(array, nullsOffset, index);
  }

  public DataType getValueType() {
    return valueType;
  }

  /**
   * Returns the offset of the cell of the current element, map value or field, unless it is null.
   */
  public int getValueOffset() {
    return valueOffset;
  }
}
