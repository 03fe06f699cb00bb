package io.lodestar.storage.index;

import io.lodestar.storage.index.engine.RowLayout;

/** A reusable view of one row of the index. Key and value are ranges of {@link #getArray}. */
public final class IndexRow {
  private static final byte[] EMPTY = new byte[0];

  private byte[] array = EMPTY;
  private int offset;

  void wrap(byte[] newArray, int rowOffset) {
    array = newArray;
    offset = rowOffset;
  }

  /** Drops the reference to the array, which may be a large row or an evicted chunk. */
  public void clear() {
    array = EMPTY;
  }

  boolean isTombstone() {
    return RowLayout.isTombstone(array, offset);
  }

  public byte[] getArray() {
    return array;
  }

  /** Returns the row's position in the order of cursors: a hash of its bucket key and its key. */
  public long getSortKey() {
    return RowLayout.getSortKey(array, offset);
  }

  public long getVersion() {
    return RowLayout.getVersion(array, offset);
  }

  public int getKeyOffset() {
    return offset + RowLayout.HEADER_LENGTH;
  }

  public int getKeyLength() {
    return RowLayout.getKeyLength(array, offset);
  }

  public int getValueOffset() {
    return getKeyOffset() + getKeyLength();
  }

  public int getValueLength() {
    return RowLayout.getValueLength(array, offset);
  }
}
