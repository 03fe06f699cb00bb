package io.lodestar.storage.index;

import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The current rows of one bucket replica. Keys and values are opaque and are copied. Each {@code
 * bucketKeyHash} is the hash of the key's bucket-key prefix. Every method and callback runs on the
 * shard's event loop, and no callback runs inside a call to the index.
 */
public interface BucketIndex {
  int MAX_KEY_LENGTH = 65_535;

  /** The result of {@link #probe}. */
  enum ProbeResult {
    FOUND,
    ABSENT,
    /** The answer is on disk: call {@link #read}. */
    NEEDS_IO
  }

  /** Why a row is read. Each purpose has its own queue, so lookups never wait behind writes. */
  enum ReadPurpose {
    LOOKUP,
    WRITE
  }

  /** The bucket that owns an index. */
  interface Listener {
    /**
     * Returns what must be stored atomically with the rows as they are now, such as the applied
     * position and the sessions. Called in a loop task of its own, so never within an entry. The
     * result is read once, in a later loop task.
     */
    Supplier<byte[]> captureState();

    /** Reports that {@code state}, an earlier result of {@link #captureState}, is durable. */
    void onStateDurable(byte[] state);

    /**
     * Reports that stored rows are corrupt or unreadable. Until {@link #clear}, reads fail and puts
     * are ignored.
     */
    void onCorruption(Throwable cause);

    /**
     * Reports that the stored rows of {@code range} are damaged, and that all pending reads fail.
     * If this returns true, the index keeps its rows, and the listener must call {@link
     * #repairRanges} before it trusts a read again. Otherwise {@link #onCorruption} follows.
     */
    default boolean tryRepairRange(KeyRange range, Throwable cause) {
      return false;
    }
  }

  /** Receives the result of {@link #read}. */
  interface ReadCallback {
    /** Receives the key's current row, or null if it has none. Valid during the call. */
    void onRow(@Nullable IndexRow row);

    /** Reports that the row could not be read, or that the index was cleared or dropped. */
    void onFailure(Throwable cause);

    /**
     * Returns whether the row is no longer needed. Any thread may call it, just before the disk
     * would be read. If it is true, {@link #onExpired} ends the read.
     */
    default boolean isExpired() {
      return false;
    }

    default void onExpired() {}

    /** Returns whether the read yields to the others of its {@link ReadPurpose}. */
    default boolean isLowPriority() {
      return false;
    }
  }

  /** Returns the state of the last durable flush, or null if the index is new, cleared or lost. */
  byte @Nullable [] getDurableState();

  /** Returns the number of stored rows, which includes replaced and deleted ones. */
  long estimateRowCount();

  /** Returns the size of the rows that are flushed. */
  long getDiskBytes();

  /** Like {@link #getDiskBytes}, for the rows as a snapshot returns them, without compression. */
  long getRowBytes();

  /** Returns whether every row is in memory, so that no {@link #probe} needs a read. */
  boolean isResident();

  /**
   * Says whether the replica only applies changes; initially false. Unless it is resident, its
   * flushed rows then leave the cache before those of the replicas that answer requests.
   */
  void setFollower(boolean isFollower);

  /** Inserts or replaces a row. Consecutive puts are batched across buckets, to overlap misses. */
  void put(
      byte[] key,
      int keyOffset,
      int keyLength,
      long bucketKeyHash,
      byte[] value,
      int valueOffset,
      int valueLength,
      long version);

  void delete(byte[] key, int keyOffset, int keyLength, long bucketKeyHash);

  /** Puts the rows that a cursor of any replica of this bucket returned. */
  void putAll(RowBatch rows);

  /**
   * Prepares a {@link #probe}. Prefetch all keys of a request, of any buckets, and then probe them:
   * their CPU cache misses then overlap.
   */
  void prefetch(byte[] key, int keyOffset, int keyLength, long bucketKeyHash);

  /**
   * Like {@link #prefetch}, and also starts reading the row from disk if it is not cached. A later
   * {@link #read} of the key takes over that read. {@code key} must not change afterwards.
   */
  void preload(byte[] key, long bucketKeyHash);

  /**
   * Looks up a key without blocking. On {@code FOUND}, {@code row} points into the index's memory,
   * and stays valid until the current loop task ends or any bucket of the shard is modified.
   */
  ProbeResult probe(byte[] key, int keyOffset, int keyLength, long bucketKeyHash, IndexRow row);

  /**
   * Reads a key, from disk if necessary. The result reflects every put made before the callback
   * runs, and is cached for later probes. Reads overlap and complete in any order; the caller
   * bounds their number.
   */
  void read(
      byte[] key,
      int keyOffset,
      int keyLength,
      long bucketKeyHash,
      ReadPurpose purpose,
      ReadCallback callback);

  /**
   * Opens a snapshot of the rows whose key starts with the encoded bucket key {@code prefix}, from
   * {@code startSortKey} on.
   */
  IndexCursor openScan(
      byte[] prefix, int prefixOffset, int prefixLength, long bucketKeyHash, long startSortKey);

  /**
   * Opens a snapshot of the rows whose {@link IndexRow#getSortKey} is at least {@code
   * startSortKey}. {@link Long#MIN_VALUE} selects all rows.
   */
  default IndexCursor openSnapshot(long startSortKey) {
    return openSnapshot(new KeyRange(startSortKey, Long.MAX_VALUE));
  }

  IndexCursor openSnapshot(KeyRange range);

  /**
   * Like {@link #openSnapshot}, with more of the disk's time, because a replica waits for it. The
   * values may be compressed; see {@link RowBatch#getSymbols}.
   */
  IndexCursor openPeerSnapshot(KeyRange range);

  /** Returns the bucket's staging area, which outlives {@link #clear} and restarts. */
  StagingArea getStagingArea();

  void discardStagingArea();

  /**
   * Replaces all rows with the staged ranges, which cover all keys, atomically with the next
   * captured state. Until {@code onDone} runs, nothing may be put, and the results of reads are
   * undefined. {@link #clear} cancels it, but not the callback.
   */
  void installSnapshot(Runnable onDone);

  /**
   * Like {@link #installSnapshot}, but replaces only the stored rows of the staged ranges. Cached
   * rows stay, so the ranges must be at least as new as the index, and the caller must then put
   * every change in between.
   */
  void repairRanges(Runnable onDone);

  /** Includes this bucket in the next flush even if no row changed, because its state did. */
  void markStateChanged();

  /**
   * Makes the puts so far visible to other threads, which can read no row between a put and the
   * next call. Returns the same object until the index is cleared.
   */
  PublishedRows publishRows();

  /**
   * Starts a flush that includes this bucket. It flushes the whole shard, so do not call it often.
   */
  void requestFlush();

  /** Removes all rows and the state. A crash before the next flush restores the old ones. */
  void clear();
}
