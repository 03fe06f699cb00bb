package io.lodestar.storage.index.engine;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** The durable, sorted storage of one shard's rows, in {@link RowLayout}. Thread-safe. */
public interface IndexEngine extends AutoCloseable {
  /** The rows of one bucket, from its creation or last clearing on. */
  interface Partition {
    /** Returns the number of stored rows, replaced ones included. */
    long estimateRowCount();

    /** Returns false only if no row has this sort key. Does not block. */
    boolean mayContain(long sortKey);

    /**
     * Returns the rows and tombstones in an inclusive range of sort keys, as of now. This call does
     * not block, but the iterator's methods do.
     */
    RowIterator openIterator(long minSortKey, long maxSortKey);
  }

  /** Receives, on any thread, the corruption that an engine finds outside of a read. */
  interface CorruptionListener {
    void onCorruption(Partition partition, Throwable cause);
  }

  /** A bucket that was found on disk. */
  record StoredBucket(long groupId, Partition partition, byte[] state) {}

  /**
   * Sorted rows and tombstones, at most as many and as long as stated, and the state after them.
   *
   * @param generation positive, and higher than that of every earlier commit since the restart
   */
  record Update(
      Partition partition,
      Supplier<RowIterator> rows,
      int rowCount,
      long length,
      byte[] state,
      long generation,
      CacheCoverage coverage) {}

  /** The engine's part of the index statistics. */
  record Statistics(
      long metadataBytes,
      long diskBytes,
      long blockReadCount,
      long flushedBytes,
      long mergedBytes) {}

  /** Returns the intact buckets and starts background work. Call it once, before anything else. */
  List<StoredBucket> recoverBuckets(CorruptionListener listener) throws IOException;

  /** Returns an empty partition, which its first commit creates on disk. Does not block. */
  Partition createPartition(long groupId);

  /**
   * Atomically and durably applies {@code updates} and deletes {@code droppedPartitions}. Blocks.
   * Commits do not overlap. After an exception, the same commit may be retried.
   */
  void commit(List<Update> updates, List<Partition> droppedPartitions) throws IOException;

  /** Returns how many lookups one call of {@link #readRows} may have, all of which then overlap. */
  int getMaxLookupCount();

  /**
   * Sets the outcome of each lookup, as of the commits that have completed or a later one. Blocks.
   */
  void readRows(List<RowLookup> lookups);

  /** Returns whether merges are so far behind that writes must wait. Does not block. */
  boolean isBacklogged();

  /** Restarts merges that a failure, such as a full disk, has stopped. Does not block. */
  void resumeMerges();

  Statistics getStatistics();

  @Override
  void close();
}
