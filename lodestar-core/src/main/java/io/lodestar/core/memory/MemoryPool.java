package io.lodestar.core.memory;

/**
 * The parts of a {@link MemoryBudget}, in the order of their classes.
 *
 * <p>A pool's reservation is available to it at any time. Up to its maximum, a pool also gets the
 * unreserved memory that the pools above it do not use. The pools below it then evict, which takes
 * a moment, so the maximum of a pool that can fill at once is small.
 */
public enum MemoryPool {
  // Arguments: the class; the reservation and the maximum in percent of the budget; the minimum of
  // one account and the maximum of the pool in MiB.
  BLOCK_INDEXES(MemoryClass.BLOCK_INDEXES, 0, 25, 0, Integer.MAX_VALUE),
  /** Frames from clients that have arrived in part. */
  PARTIAL_FRAMES(MemoryClass.REQUESTS, 1, 8, 8, 1024),
  /**
   * Accepted writes that are not answered yet. An account has space for a stalled bucket and the
   * largest batch.
   */
  WRITES(MemoryClass.REQUESTS, 2, 4, 12, 192),
  /** A leader's changes that are not applied yet, since a small write can change a large row. */
  UNAPPLIED_CHANGES(MemoryClass.REQUESTS, 1, 4, 8, 256),
  /** A follower's entries that wait for the WAL's fsync. */
  UNSYNCED_ENTRIES(MemoryClass.REQUESTS, 1, 4, 8, 256),
  /** Entries that are read back from the WAL, to be applied or sent to a follower. */
  WAL_READS(MemoryClass.REQUESTS, 0, 2, 2, 128),
  /** Reads of index blocks with large rows. */
  INDEX_READS(MemoryClass.REQUESTS, 0, 2, 2, 256),
  /** Rows that were read from disk for writes that are not evaluated yet. */
  LOADED_ROWS(MemoryClass.REQUESTS, 0, 1, 1, 64),
  /** The copies of unflushed rows that audits and index transfers read. */
  SNAPSHOT_ROWS(MemoryClass.REQUESTS, 0, 50, 0, Integer.MAX_VALUE),
  /** Accepted lookups that are not answered yet. */
  LOOKUPS(MemoryClass.REQUESTS, 1, 2, 2, 96),
  /** The buffers that connections keep for their next responses. */
  RESPONSE_BUFFERS(MemoryClass.REQUESTS, 0, 1, 1, 64),
  /**
   * Frames that clients have not received yet. They are in direct memory, so they displace no pool.
   */
  UNSENT_FRAMES(MemoryClass.REQUESTS, 0, 25, 16, 1024),
  /** HTTP request bodies and results, each with the objects to which it is converted. */
  HTTP_REQUESTS(MemoryClass.REQUESTS, 0, 16, 64, 2048),
  /** The location of each entry in the WAL, and the samples that map offsets to entries. */
  LOG_INDEXES(MemoryClass.REQUESTS, 0, 25, 4, Integer.MAX_VALUE),
  /** The results that buckets keep for retries. */
  SESSIONS(MemoryClass.REQUESTS, 0, 25, 4, Integer.MAX_VALUE),
  /** The newest idempotency keys, and the filters of those on disk, which are evicted. */
  IDEMPOTENCY_KEYS(MemoryClass.REQUESTS, 0, 20, 4, Integer.MAX_VALUE),
  /** Half for the queued changes of HTTP streams, and half for their open files of history. */
  HTTP_STREAMS(MemoryClass.REQUESTS, 0, 50, 1, Integer.MAX_VALUE),

  /** The first part of the row cache, which guarantees memory for rows that are not flushed yet. */
  WRITE_BUFFERS(MemoryClass.WRITE_BUFFERS, 15, 15, 0, Integer.MAX_VALUE),
  FILTERS(MemoryClass.FILTERS, 0, 50, 0, Integer.MAX_VALUE),
  ROWS(MemoryClass.ROWS, 5, 100, 0, Integer.MAX_VALUE),
  /** Recent log entries, which spare followers and the state machine a read of the WAL. */
  WAL_CACHE(MemoryClass.CACHES, 4, 8, 0, 256),
  /** Committed changes that wait for their file in the blob store. */
  TIERING_BUFFER(MemoryClass.CACHES, 8, 12, 0, 512),
  /** The encoded stream blocks of the last minute. */
  STREAM_CACHE(MemoryClass.CACHES, 5, 7, 0, 896),
  /** The last changes of each bucket, from which readers continue after a change of leader. */
  RECENT_CHANGES(MemoryClass.CACHES, 1, 1, 0, 128),
  /** The buffers of HTTP scans, and of the snapshots of HTTP streams. */
  SCANS(MemoryClass.SCANS, 4, 35, 0, Integer.MAX_VALUE);

  private final MemoryClass memoryClass;
  private final int reservedPercent;
  private final int maxPercent;
  private final long minAccountBytes;
  private final long maxBytes;

  MemoryPool(
      MemoryClass memoryClass,
      int reservedPercent,
      int maxPercent,
      int minAccountMebibytes,
      int maxMebibytes) {
    this.memoryClass = memoryClass;
    this.reservedPercent = reservedPercent;
    this.maxPercent = maxPercent;
    minAccountBytes = (long) minAccountMebibytes << 20;
    maxBytes = (long) maxMebibytes << 20;
  }

  public MemoryClass getMemoryClass() {
    return memoryClass;
  }

  public boolean isOnHeap() {
    return this != UNSENT_FRAMES;
  }

  long getReservedBytes(long budgetBytes) {
    return Math.min(budgetBytes * reservedPercent / 100, maxBytes);
  }

  long getMaxBytes(long budgetBytes) {
    return Math.min(budgetBytes * maxPercent / 100, maxBytes);
  }

  long getMinAccountBytes() {
    return minAccountBytes;
  }
}
