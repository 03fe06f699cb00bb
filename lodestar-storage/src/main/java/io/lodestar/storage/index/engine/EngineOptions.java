package io.lodestar.storage.index.engine;

/**
 * How one shard's engine stores its files.
 *
 * @param pageCacheBytes the files bypass the page cache while they are at least this large
 * @param compressesValues whether new runs are compressed where that saves at least a tenth
 */
public record EngineOptions(long pageCacheBytes, boolean compressesValues) {
  /** Compresses, and uses the page cache at any size. */
  public static final EngineOptions BUFFERED = new EngineOptions(Long.MAX_VALUE, true);

  /** Compresses, and never uses the page cache. */
  public static final EngineOptions DIRECT = new EngineOptions(0, true);
}
