package io.lodestar.bench.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Many changes, each reduced to its digest. An adapter with a columnar stream fills it one column
 * at a time, which costs much less than one {@link Change} at a time. Reusable.
 *
 * <p>A run holds changes of one bucket with consecutive offsets. The runs cover the batch in order.
 */
public final class DigestBatch {
  private final int writeIdColumn;
  private final IntArrayList runBuckets = new IntArrayList();
  private final IntArrayList runLengths = new IntArrayList();
  private final LongArrayList runOffsets = new LongArrayList();
  private long[] digests = new long[0];
  private long[] writeIds = new long[0];
  private boolean[] deleted = new boolean[0];
  private int changeCount;

  public DigestBatch(int writeIdColumn) {
    this.writeIdColumn = writeIdColumn;
  }

  public void clear() {
    runBuckets.clear();
    runLengths.clear();
    runOffsets.clear();
    changeCount = 0;
  }

  public void addRun(int bucket, long startOffset, int count) {
    runBuckets.add(bucket);
    runLengths.add(count);
    runOffsets.add(startOffset);
    changeCount += count;
    if (changeCount > digests.length) {
      digests = new long[2 * changeCount];
      writeIds = new long[digests.length];
      deleted = new boolean[digests.length];
    }
  }

  /** Starts a change's digest. Call it after adding all runs, and before adding its values. */
  public void setType(int index, Change.Type type) {
    digests[index] = Digests.hashType(type);
    deleted[index] = type == Change.Type.DELETE;
  }

  /** Adds a column's {@link Digests hash} for each change, as if no change had updated it. */
  public void addValues(long[] hashes) {
    for (int index = 0; index < changeCount; index++) {
      digests[index] += Digests.combineImages(hashes[index], hashes[index]);
    }
  }

  /** Corrects {@link #addValues} for a change that updated the column. */
  public void replaceOldValue(int index, long hash, long beforeHash) {
    digests[index] += Digests.combineImages(hash, beforeHash) - Digests.combineImages(hash, hash);
  }

  /** Returns the column whose values go to {@link #setWriteIds} as well. */
  public int getWriteIdColumn() {
    return writeIdColumn;
  }

  public void setWriteIds(long[] values) {
    System.arraycopy(values, 0, writeIds, 0, changeCount);
  }

  public int getRunCount() {
    return runBuckets.size();
  }

  public int getRunBucket(int run) {
    return runBuckets.getInt(run);
  }

  public int getRunLength(int run) {
    return runLengths.getInt(run);
  }

  public long getRunStartOffset(int run) {
    return runOffsets.getLong(run);
  }

  public int getChangeCount() {
    return changeCount;
  }

  public long getDigest(int index) {
    return digests[index];
  }

  public long getWriteId(int index) {
    return writeIds[index];
  }

  public boolean isDelete(int index) {
    return deleted[index];
  }
}
