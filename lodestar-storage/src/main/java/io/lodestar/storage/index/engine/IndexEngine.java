package io.lodestar.storage.index.engine;

import io.lodestar.core.bytes.DeduplicatedBytes;
import io.lodestar.storage.disk.AsyncReader;
import io.lodestar.storage.disk.PendingCalls;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The durable, sorted storage of one shard's rows, in {@link RowLayout}. Thread-safe. */
public interface IndexEngine extends AutoCloseable {
  /** The rows of one bucket, from its creation or last clearing on. */
  interface Partition {
    /** Returns the number of stored rows, replaced ones included. */
    long estimateRowCount();

    /** Returns the size of the stored rows. Does not block. */
    long getDiskBytes();

    /** Returns the size of the stored rows once they are decoded. Does not block. */
    long getRowBytes();

    /** Returns false only if no row has this sort key. Does not block. */
    boolean mayContain(long sortKey);

    /**
     * Returns the length of the longest block that a lookup of {@code sortKey} may read, or 0 if
     * the queue depth suffices to bound their memory. Does not block.
     */
    int getLargeBlockLength(long sortKey);

    /**
     * Returns the rows and tombstones in an inclusive range of sort keys, as of now. This call does
     * not block, but the iterator's methods do.
     */
    default RowIterator openIterator(long minSortKey, long maxSortKey) {
      return openIterator(minSortKey, maxSortKey, /* symbols= */ null);
    }

    /** The same, with the values encoded by {@code symbols} unless that is null. */
    RowIterator openIterator(long minSortKey, long maxSortKey, @Nullable SymbolTable symbols);

    /** Returns the symbols of the largest run, or null if it is not compressed. */
    @Nullable SymbolTable getMainSymbols();
  }

  /** Receives, on any thread, the corruption that an engine finds outside of a read. */
  interface CorruptionListener {
    void onCorruption(Partition partition, Throwable cause);
  }

  /** A bucket that was found on disk. */
  record StoredBucket(long groupId, Partition partition, DeduplicatedBytes state) {}

  /**
   * Sorted rows and tombstones, at most as many and as long as stated, and the state after them.
   *
   * @param generation positive, and higher than that of every earlier commit since the restart
   * @param stagedRanges a sealed area whose ranges replace the stored ones, below {@code rows}
   */
  record Update(
      Partition partition,
      Supplier<RowIterator> rows,
      int rowCount,
      long length,
      DeduplicatedBytes state,
      long generation,
      CacheCoverage coverage,
      @Nullable StagingArea stagedRanges) {}

  /** A commit that advances in steps, on one thread at a time. */
  interface Commit {
    /**
     * Writes about {@code stepLength} bytes, and returns whether the commit is complete. Blocks. An
     * exception ends the commit.
     */
    boolean runStep(long stepLength) throws IOException;

    /** Returns the share of the rows that is written, from 0 to 1. */
    double getProgress();
  }

  /**
   * The engine's part of the index statistics.
   *
   * @param rowBytes the sum of {@link Partition#getRowBytes}
   */
  record Statistics(
      long metadataBytes,
      long diskBytes,
      long rowBytes,
      long blockReadCount,
      long flushedBytes,
      long mergedBytes) {}

  /** Returns the intact buckets and starts background work. Call it once, before anything else. */
  List<StoredBucket> recoverBuckets(CorruptionListener listener) throws IOException;

  /** Returns an empty partition, which its first commit creates on disk. Does not block. */
  Partition createPartition(long groupId);

  /** Returns, once and by group id, the staging areas that {@link #recoverBuckets} has found. */
  Map<Long, StagingArea> takeRecoveredStagingAreas();

  /** Returns an empty area. Does not block. */
  StagingArea createStagingArea(long groupId);

  /**
   * Returns a commit that atomically and durably applies {@code updates} and deletes {@code
   * droppedPartitions}. Does not block. Commits do not overlap. After an exception, a new commit
   * may repeat the arguments.
   */
  Commit beginCommit(List<Update> updates, List<Partition> droppedPartitions);

  /** Sets the outcome of a lookup, as of the commits that have completed or a later one. Blocks. */
  void readRow(RowLookup lookup);

  /** Returns whether lookups still lack the recovered runs' metadata. Does not block. */
  boolean isLoadingMetadata();

  /** Returns whether the files now bypass the page cache, which {@link #startRead} needs. */
  boolean usesDirectIo();

  /**
   * Like {@link #readRow}, but does not block. {@code onEnd} receives false if the lookup has no
   * outcome and needs the blocking call. It may run within this call.
   */
  void startRead(RowLookup lookup, AsyncReader reader, BooleanConsumer onEnd);

  /**
   * Returns the length of the puts that may be accepted per merged byte. It is infinite unless
   * merges are far behind, and then falls with each further run. Does not block.
   */
  double getAdmissionRatio();

  /** Makes {@code listener} receive the length of each step of a merge, on any thread. */
  void setMergeListener(LongConsumer listener);

  /** Restarts merges that a failure, such as a full disk, has stopped. Does not block. */
  void resumeMerges();

  /** Merges all runs of {@code partition}, which drops its tombstones. Does not block. */
  void requestFullMerge(Partition partition);

  /**
   * Rewrites the table's runs without their replaced rows, tombstones and symbols, and deletes
   * every file that held those or a dropped partition. No commit may be in progress. Does not
   * block.
   *
   * @param filter applies to the table's values from now on
   * @return tells whether that is durable. It must be polled, since each call resumes the work.
   */
  BooleanSupplier startErasure(int tableId, @Nullable ValueFilter filter);

  Statistics getStatistics();

  /** Returns the engine's blocking disk calls that are in progress. */
  PendingCalls getPendingCalls();

  @Override
  void close();
}
