package io.lodestar.storage.index;

import static java.util.Objects.requireNonNull;

import io.lodestar.storage.index.engine.RowLayout;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Loads the stored rows into the cache after a restart, one bucket and one batch at a time, until
 * the cache is nearly full. Sequential reads cost a small fraction of the misses that they prevent.
 */
final class CacheWarmer implements IndexCursor.Callback {
  private static final int BATCH_LENGTH = 256 << 10;

  private final RowCache cache;
  private final AccessBatch batch;
  private final ArrayDeque<CachedBucketIndex> buckets = new ArrayDeque<>();
  private @Nullable IndexCursor cursor;
  private long flushCountAtOpen;
  private long nextSortKey = Long.MIN_VALUE;

  CacheWarmer(RowCache cache, AccessBatch batch) {
    this.cache = cache;
    this.batch = batch;
  }

  void addBucket(CachedBucketIndex bucket) {
    buckets.add(bucket);
    if (buckets.size() == 1) {
      openCursor();
    }
  }

  @Override
  public void onBatch(RowBatch rows, boolean isLast) {
    CachedBucketIndex bucket = buckets.getFirst();
    if (bucket.getFlushCount() != flushCountAtOpen) {
      // Absence from the cache no longer proves that a key is unchanged since the snapshot.
      openCursor();
      return;
    }
    boolean continues = !isLast && cache.hasSpareCapacity();
    if (continues) {
      // The next batch is read while this one is inserted.
      requireNonNull(cursor).readBatch(BATCH_LENGTH, this);
    }
    batch.drain();
    IndexRow row = new IndexRow();
    while (rows.readRow(row)) {
      cache.putCleanRowIfAbsent(
          bucket.getOwner(),
          row.getArray(),
          row.getKeyOffset() - RowLayout.HEADER_LENGTH,
          /* expectsPut= */ false);
      nextSortKey = row.getSortKey();
    }
    cache.evictIfNeeded();
    if (!continues) {
      finishBucket(isLast);
    }
  }

  @Override
  public void onFailure(Throwable cause) {
    finishBucket(false);
  }

  private void finishBucket(boolean isComplete) {
    buckets.removeFirst().getOwner().finishLoading(isComplete);
    nextSortKey = Long.MIN_VALUE;
    if (!cache.hasSpareCapacity()) {
      buckets.forEach(bucket -> bucket.getOwner().finishLoading(false));
      buckets.clear();
    }
    openCursor();
  }

  private void openCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    if (!buckets.isEmpty()) {
      flushCountAtOpen = buckets.getFirst().getFlushCount();
      cursor = buckets.getFirst().openStoredRows(nextSortKey);
      cursor.readBatch(BATCH_LENGTH, this);
    }
  }
}
