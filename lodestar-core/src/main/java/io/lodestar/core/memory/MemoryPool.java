package io.lodestar.core.memory;

/**
 * The parts of a {@link MemoryBudget}, in the order of their classes.
 *
 * <p>A pool's reservation is available to it at any time, so a pool whose usage changes faster than
 * a cache can evict has no more than that. Up to its maximum, a pool also gets what the pools above
 * it neither reserve nor use.
 */
public enum MemoryPool {
  // Arguments: the class; the reservation and the maximum in percent of the budget; the minimum of
  // one account and the maximum of the pool in MiB.
  BLOCK_INDEXES(MemoryClass.BLOCK_INDEXES, 0, 25, 0, Integer.MAX_VALUE),
  /**
   * Accepted writes that are not answered yet. An account has space for a stalled bucket and the
   * largest batch.
   */
  WRITES(MemoryClass.REQUESTS, 4, 4, 12, 192),
  /** A leader's changes that are not applied yet, since a small write can change a large row. */
  UNAPPLIED_CHANGES(MemoryClass.REQUESTS, 4, 4, 8, 256),
  /** Rows that were read from disk for writes that are not evaluated yet. */
  LOADED_ROWS(MemoryClass.REQUESTS, 1, 1, 1, 64),
  /** Accepted lookups that are not answered yet. */
  LOOKUPS(MemoryClass.REQUESTS, 2, 2, 2, 96),
  /** Index rows that are not flushed yet. Those beyond this pool count as {@link #ROWS}. */
  WRITE_BUFFERS(MemoryClass.WRITE_BUFFERS, 15, 15, 0, Integer.MAX_VALUE),
  FILTERS(MemoryClass.FILTERS, 0, 25, 0, Integer.MAX_VALUE),
  ROWS(MemoryClass.ROWS, 5, 100, 0, Integer.MAX_VALUE),
  /** Recent log entries, which spare followers and the state machine a read of the WAL. */
  WAL_CACHE(MemoryClass.CACHES, 4, 8, 0, 256),
  /** Committed changes that wait for their file in the blob store. */
  TIERING_BUFFER(MemoryClass.CACHES, 8, 12, 0, 512),
  /** The encoded stream blocks of the last minute. */
  STREAM_CACHE(MemoryClass.CACHES, 6, 8, 0, 1024),
  /** The buffers of HTTP scans and streams. */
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
