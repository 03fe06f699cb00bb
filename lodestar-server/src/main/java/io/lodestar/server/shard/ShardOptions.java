package io.lodestar.server.shard;

import io.lodestar.core.memory.MemoryBudget;
import java.time.Duration;

/**
 * The settings of one shard.
 *
 * @param retainedBytes how much of the WAL is kept although it is tiered
 * @param maxWalBytes the size of the WAL at which writes are refused
 * @param memory the budget of the node
 */
public record ShardOptions(
    long retainedBytes,
    long maxWalBytes,
    MemoryBudget memory,
    Duration sessionTimeout,
    Duration slowRequestLatency) {}
