package io.lodestar.storage.index.engine;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.memory.MemoryPool;

/** The accounts of one shard's index, and the sizes that follow from their current limits. */
public final class IndexMemory {
  private static final long MAX_WRITE_BUFFER_BYTES = 2L << 30;

  /** Bounds the WAL that a restart replays. journal/index-resident-buckets.md has the trade-off. */
  private static final long MAX_UNFLUSHED_PUT_BYTES = 3L << 30;

  private static final long MIN_CACHE_BYTES = 224 << 10;

  /** The row cache addresses 64 GiB, part of which is slack for writes beyond the budget. */
  private static final long MAX_CACHE_BYTES = 48L << 30;

  /** Lookups, writes and scans do not wait for each other. */
  private static final int READ_GATE_COUNT = 3;

  private final MemoryBudget budget;
  private final int shardCount;
  private final long maxCacheBytes;
  private final long maxMetadataBytes;
  private final MemoryAccount blockIndexes;
  private final MemoryAccount writeBuffers;
  private final MemoryAccount filters;
  private final MemoryAccount rows;
  private final MemoryAccount snapshotRows;
  private long reportedCacheBytes;

  /**
   * Of {@code maxBytes}, the row cache may take 7/8. Block indexes and filters may take another 1/4
   * together, and the block indexes half of that.
   */
  public IndexMemory(MemoryBudget budget, int shardCount, long maxBytes) {
    this.budget = budget;
    this.shardCount = shardCount;
    maxCacheBytes = Math.clamp(maxBytes - maxBytes / 8, MIN_CACHE_BYTES, MAX_CACHE_BYTES);
    maxMetadataBytes = maxBytes / 4;
    blockIndexes = budget.openAccount(MemoryPool.BLOCK_INDEXES, shardCount, maxMetadataBytes / 2);
    writeBuffers = budget.openAccount(MemoryPool.WRITE_BUFFERS, shardCount);
    filters = budget.openAccount(MemoryPool.FILTERS, shardCount, maxMetadataBytes);
    rows = budget.openAccount(MemoryPool.ROWS, shardCount);
    snapshotRows = budget.openAccount(MemoryPool.SNAPSHOT_ROWS, shardCount);
  }

  /** Charges a copy of unflushed rows, or releases it if {@code byteCount} is negative. */
  public void addSnapshotBytes(long byteCount) {
    snapshotRows.reportUsage(snapshotRows.getUsedBytes() + byteCount);
  }

  public MemoryAccount getBlockIndexes() {
    return blockIndexes;
  }

  public MemoryAccount getFilters() {
    return filters;
  }

  /** Returns the limit of {@link #getFilters} at the block indexes' current size. */
  public long getFilterLimitBytes() {
    return Math.clamp(maxMetadataBytes - blockIndexes.getUsedBytes(), 0, filters.getLimitBytes());
  }

  public MemoryGate openReadGate() {
    return new MemoryGate(budget.openAccount(MemoryPool.INDEX_READS, READ_GATE_COUNT * shardCount));
  }

  /** Returns the limit on the write buffers and the row cache together. */
  public long getCacheBytes() {
    return Math.clamp(
        writeBuffers.getLimitBytes() + rows.getLimitBytes(), MIN_CACHE_BYTES, maxCacheBytes);
  }

  /** Returns the dirty bytes that start a flush. As many again may accumulate during it. */
  public long getWriteBufferBytes() {
    return Math.min(getCacheBytes() / 3, MAX_WRITE_BUFFER_BYTES);
  }

  /** Returns the length of the puts that starts a flush even if they overwrite each other. */
  public long getMaxUnflushedPutBytes() {
    return Math.min(getCacheBytes(), MAX_UNFLUSHED_PUT_BYTES);
  }

  /**
   * Reports the size of the row cache if that has changed, which it does a chunk at a time. The
   * rows fill whatever the write buffers leave of their pool, so that pool counts first.
   */
  public void reportCacheUsage(long cacheBytes) {
    if (cacheBytes != reportedCacheBytes) {
      reportedCacheBytes = cacheBytes;
      writeBuffers.reportUsage(Math.min(cacheBytes, writeBuffers.getLimitBytes()));
      rows.reportUsage(cacheBytes - writeBuffers.getUsedBytes());
    }
  }
}
