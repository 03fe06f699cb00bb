package io.lodestar.storage.index.engine;

import java.io.IOException;

/** Yields encoded rows with distinct keys, ordered by sort key and then by key bytes. */
public abstract class RowIterator implements AutoCloseable {
  private byte[] array = new byte[0];
  private int offset;

  /** Moves to the next row, which invalidates the previous one. Returns false at the end. */
  public abstract boolean advance() throws IOException;

  public final byte[] getArray() {
    return array;
  }

  public final int getOffset() {
    return offset;
  }

  public final long getSortKey() {
    return RowLayout.getSortKey(array, offset);
  }

  public final int getLength() {
    return RowLayout.getLength(array, offset);
  }

  public final boolean isTombstone() {
    return RowLayout.isTombstone(array, offset);
  }

  /** Drops the reference to the last row. */
  protected final void releaseRow() {
    array = new byte[0];
  }

  @SuppressWarnings("ReferenceEquality")
  protected final void setRow(byte[] rowArray, int rowOffset) {
    // The array rarely changes, and a reference store costs a garbage collector barrier.
    if (array != rowArray) {
      array = rowArray;
    }
    offset = rowOffset;
  }

  @Override
  public void close() {}
}
