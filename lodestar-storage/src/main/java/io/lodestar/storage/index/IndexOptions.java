package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.engine.IndexMemory;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of the index of each of {@code shardCount} shards.
 *
 * @param budget null outside of a node
 * @param memoryBytes a limit on one shard's write buffers, row cache and filters, besides {@code
 *     budget}
 */
public record IndexOptions(
    @Nullable MemoryBudget budget, int shardCount, long memoryBytes, EngineOptions engine) {
  public static final long MIN_MEMORY_BYTES = 256 << 10;

  public IndexOptions {
    checkArgument(
        memoryBytes >= MIN_MEMORY_BYTES,
        "memoryBytes=%s is below the minimum of %s per shard",
        memoryBytes,
        MIN_MEMORY_BYTES);
  }

  /** Configures one shard outside of a node, so that only {@code memoryBytes} limits it. */
  public IndexOptions(long memoryBytes, EngineOptions engine) {
    this(null, 1, memoryBytes, engine);
  }

  public IndexOptions(long memoryBytes) {
    this(memoryBytes, EngineOptions.BUFFERED);
  }

  /** Opens the accounts of one shard. */
  public IndexMemory openMemory() {
    return new IndexMemory(
        budget != null ? budget : new MemoryBudget(2 * memoryBytes), shardCount, memoryBytes);
  }
}
