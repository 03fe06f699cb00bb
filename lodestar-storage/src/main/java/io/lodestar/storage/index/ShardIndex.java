package io.lodestar.storage.index;

import io.lodestar.storage.index.engine.ValueFilter;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one shard's buckets, which share a write buffer, a row cache and their flushes.
 * Every method and callback runs on the shard's event loop. No callback runs inside a call to the
 * index.
 */
public interface ShardIndex {
  /** Returns the groups that have an index, in ascending order, whether they are open or not. */
  long[] getGroupIds();

  /** Opens the index of {@code groupId} as of its last flush, or creates an empty one. */
  BucketIndex openBucket(long groupId, BucketIndex.Listener listener);

  /**
   * Closes and deletes the index of {@code groupId}, if there is one. Durable at the next flush.
   */
  void dropBucket(long groupId);

  /**
   * Returns whether flushes or merges are behind. Puts still succeed but exceed the memory budget,
   * so the caller must stop accepting or applying writes. Each step of the flush or merge admits
   * more.
   */
  boolean isFull();

  /**
   * Returns whether bulk puts should pause, because they would soon make {@link #isFull} true, or
   * give the flush more of the disk than a transfer gets.
   */
  boolean isBacklogged();

  /** Returns whether the last attempt to flush failed, such as on a full disk. It is retried. */
  boolean isFlushFailing();

  /** Updates {@link #getStallNanos}. It counts ticks, so a pause of the process is no stall. */
  void advanceStallClock(long tickNanos);

  /**
   * Returns for how long one disk call has been delaying requests, or 0. Work that is slow, but
   * whose calls return, is no stall.
   */
  long getStallNanos();

  /**
   * Returns whether the block indexes and filters are still being loaded after the start. Until
   * then, a miss takes several reads.
   */
  boolean isLoadingMetadata();

  /** Returns how many disk reads writes have requested since the start. */
  long getWriteReadCount();

  /** Runs {@code callback} once, as soon as {@link #isFull} is false. */
  void whenNotFull(Runnable callback);

  /** Flushes every changed bucket, and runs {@code callback} when that is durable. */
  void flush(Runnable callback);

  /** Starts to shrink the row cache if its limit has fallen. Puts and reads do so too. */
  void evictExcessRows();

  /**
   * Flushes, and then removes from the files every row and key of the table that is replaced or
   * deleted now, or whose bucket was dropped.
   *
   * @param filter applies to the table's stored values from then on
   * @return tells whether that is durable. It must be polled, since each call resumes the work.
   */
  BooleanSupplier startErasure(int tableId, @Nullable ValueFilter filter);

  IndexStatistics getStatistics();

  /** Stops background work and closes the files, without flushing. No callback runs afterwards. */
  void close();
}
