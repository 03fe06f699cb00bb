package io.lodestar.storage.index.engine;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A key to read from an engine, and the outcome: a row, no row, or a failure. */
public final class RowLookup {
  private final IndexEngine.Partition partition;
  private final long sortKey;
  private final byte[] key;
  private byte @Nullable [] row;
  private @Nullable IOException failure;

  public RowLookup(IndexEngine.Partition partition, long sortKey, byte[] key) {
    this.partition = partition;
    this.sortKey = sortKey;
    this.key = key;
  }

  public IndexEngine.Partition getPartition() {
    return partition;
  }

  public long getSortKey() {
    return sortKey;
  }

  public byte[] getKey() {
    return key;
  }

  /** Returns the encoded row or tombstone, or null. */
  public byte @Nullable [] getRow() {
    return row;
  }

  public void setRow(byte @Nullable [] newRow) {
    row = newRow;
  }

  public @Nullable IOException getFailure() {
    return failure;
  }

  public void setFailure(IOException newFailure) {
    failure = newFailure;
  }
}
