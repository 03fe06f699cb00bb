package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The configuration of one shard's index.
 *
 * @param memoryBytes the budget for the write buffer, the row cache and the filters
 * @param usesDirectIo whether the engine's files bypass the page cache
 */
public record IndexOptions(long memoryBytes, boolean usesDirectIo) {
  public static final long MIN_MEMORY_BYTES = 256 << 10;

  private static final long MAX_WRITE_BUFFER_BYTES = 1 << 30;

  /** Bounds the WAL that a restart replays. */
  private static final long MAX_UNFLUSHED_PUT_BYTES = 1536 << 20;

  /** The row cache addresses 64 GiB, part of which is slack for writes beyond the budget. */
  private static final long MAX_CACHE_BYTES = 48L << 30;

  public IndexOptions {
    checkArgument(
        memoryBytes >= MIN_MEMORY_BYTES,
        "memoryBytes=%s is below the minimum of %s per shard",
        memoryBytes,
        MIN_MEMORY_BYTES);
  }

  public IndexOptions(long memoryBytes) {
    this(memoryBytes, false);
  }

  /** Returns the memory for the write buffers and the row cache. */
  long getCacheBytes() {
    return Math.min(memoryBytes - memoryBytes / 8, MAX_CACHE_BYTES);
  }

  /** Returns the memory for the engine's filters. */
  long getEngineBytes() {
    return memoryBytes - getCacheBytes();
  }

  /** Returns the dirty bytes that start a flush. As many again may accumulate during it. */
  long getWriteBufferBytes() {
    return Math.min(getCacheBytes() / 3, MAX_WRITE_BUFFER_BYTES);
  }

  /** Returns the length of the puts that starts a flush even if they overwrite each other. */
  long getMaxUnflushedPutBytes() {
    return Math.min(getCacheBytes(), MAX_UNFLUSHED_PUT_BYTES);
  }
}
