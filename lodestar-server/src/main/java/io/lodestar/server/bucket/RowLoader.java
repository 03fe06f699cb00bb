package io.lodestar.server.bucket;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.evaluation.Overlay;
import io.lodestar.server.bucket.evaluation.RowImage;
import io.lodestar.server.bucket.evaluation.RowSource;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexRow;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a leader's evaluator the applied rows. It reads those that miss memory from disk, many at a
 * time, and holds each until its write is evaluated or another write overtakes it.
 */
final class RowLoader implements RowSource {
  /** Limits the reads that run ahead of evaluation. */
  private static final int MAX_PREFETCH_COUNT = 256;

  /** A bucket gets this many however busy the shard is. Their ends then start its next ones. */
  static final int MIN_PREFETCH_COUNT = 8;

  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  private final EvaluationMemory memory;
  private final BucketRows rows;
  private final Overlay overlay;
  private final TableInfo table;
  private final int bucket;
  private final Runnable onLoaded;
  private final IndexRow indexRow = new IndexRow();
  private final Set<ByteBuffer> pendingKeys = new HashSet<>();
  private final Map<ByteBuffer, RowImage> loadedRows = new HashMap<>();
  private long startedReadCount;
  private int lastValueLength;
  private boolean isPrefetching;
  private boolean isLowPriority;
  private boolean closed;

  RowLoader(
      EvaluationMemory memory,
      BucketRows rows,
      Overlay overlay,
      TableInfo table,
      int bucket,
      Runnable onLoaded) {
    this.memory = memory;
    this.rows = rows;
    this.overlay = overlay;
    this.table = table;
    this.bucket = bucket;
    this.onLoaded = onLoaded;
  }

  @Override
  public boolean find(byte[] key, int keyOffset, int keyLength, RowImage result) {
    long hash = table.schema().hashBucketKey(key, keyOffset, keyLength);
    Keys.checkBucket(table, bucket, hash);
    if (!rows.isReady()) {
      return false;
    }
    BucketIndex.ProbeResult probed =
        rows.getIndex().probe(key, keyOffset, keyLength, hash, indexRow);
    if (probed == BucketIndex.ProbeResult.FOUND) {
      result.set(
          indexRow.getVersion(),
          indexRow.getArray(),
          indexRow.getValueOffset(),
          indexRow.getValueLength());
      return true;
    }
    if (probed == BucketIndex.ProbeResult.ABSENT) {
      result.setAbsent();
      return true;
    }
    ByteBuffer keyBuffer = ByteBuffer.wrap(key, keyOffset, keyLength);
    RowImage loaded = loadedRows.get(keyBuffer);
    if (loaded != null) {
      result.set(loaded.version, loaded.array, loaded.valueOffset, loaded.valueLength);
    } else if (pendingKeys.add(keyBuffer)) {
      startedReadCount++;
      startRead(keyBuffer, key, keyOffset, keyLength, hash);
    }
    return loaded != null;
  }

  @Override
  public void invalidate(byte[] key, int keyOffset, int keyLength) {
    if (!loadedRows.isEmpty()) {
      releaseRow(loadedRows.remove(ByteBuffer.wrap(key, keyOffset, keyLength)));
    }
  }

  /** Marks the reads that start from now on as ones that evaluation does not wait for yet. */
  void setPrefetching(boolean newIsPrefetching) {
    isPrefetching = newIsPrefetching;
  }

  /** Sets the priority of the reads that start from now on. */
  void setLowPriority(boolean newIsLowPriority) {
    isLowPriority = newIsLowPriority;
  }

  /** Drops the reference to the last row that was found. */
  void releaseInput() {
    indexRow.clear();
  }

  long getStartedReadCount() {
    return startedReadCount;
  }

  /** Returns whether enough reads are ahead of evaluation. */
  boolean isFull() {
    return pendingKeys.size() >= MAX_PREFETCH_COUNT
        || (pendingKeys.size() >= MIN_PREFETCH_COUNT && memory.hasManyPendingReads())
        || loadedRows.size() >= 2 * MAX_PREFETCH_COUNT
        || (long) (pendingKeys.size() + loadedRows.size()) * lastValueLength > MAX_PREFETCH_BYTES
        || memory.getLoadedRows().isFull();
  }

  /** Frees the loaded rows. The index's own cache still has the recent ones. */
  void discardLoadedRows() {
    if (!loadedRows.isEmpty()) {
      loadedRows.values().forEach(this::releaseRow);
      loadedRows.clear();
    }
    memory.releaseOverflow(this);
  }

  /**
   * Bounds the rows of writes that changed nothing, which accumulate while the queue is never
   * empty.
   */
  @Override
  public void discardExcessRows() {
    if (loadedRows.size() > 4 * MAX_PREFETCH_COUNT || memory.getLoadedRows().isFull()) {
      discardLoadedRows();
    }
    memory.releaseOverflow(this);
  }

  void close() {
    closed = true;
    discardLoadedRows();
  }

  private void releaseRow(@Nullable RowImage row) {
    if (row != null) {
      memory.getLoadedRows().release(row.valueLength);
    }
  }

  private void startRead(
      ByteBuffer keyBuffer, byte[] key, int keyOffset, int keyLength, long hash) {
    boolean isPrefetch = isPrefetching;
    boolean yields = isLowPriority;
    memory.addPendingReads(yields ? 0 : 1);
    rows.getIndex()
        .read(
            key,
            keyOffset,
            keyLength,
            hash,
            BucketIndex.ReadPurpose.WRITE,
            new BucketIndex.ReadCallback() {
              @Override
              public void onRow(@Nullable IndexRow row) {
                RowImage image = new RowImage();
                // An unapplied change makes the row outdated as soon as it is applied.
                if (!closed
                    && rows.isReady()
                    && !overlay.find(
                        Schema.hashKey(key, keyOffset, keyLength),
                        key,
                        keyOffset,
                        keyLength,
                        image)) {
                  if (row != null) {
                    image.set(row.getVersion(), Keys.copyValue(row), 0, row.getValueLength());
                  }
                  lastValueLength = image.valueLength;
                  memory.getLoadedRows().acquire(image.valueLength);
                  releaseRow(loadedRows.put(keyBuffer, image));
                }
                finishRead(keyBuffer, yields);
                if (memory.getLoadedRows().isFull()
                    && loadedRows.containsKey(keyBuffer)
                    && (isPrefetch || !memory.tryAcquireOverflow(RowLoader.this))) {
                  releaseRow(loadedRows.remove(keyBuffer));
                }
              }

              @Override
              public boolean isLowPriority() {
                return yields;
              }

              @Override
              public void onFailure(Throwable cause) {
                // The index is rebuilt after a failed read, and evaluation resumes then.
                finishRead(keyBuffer, yields);
              }
            });
  }

  private void finishRead(ByteBuffer keyBuffer, boolean yields) {
    memory.addPendingReads(yields ? 0 : -1);
    pendingKeys.remove(keyBuffer);
    if (!closed) {
      onLoaded.run();
    }
  }
}
