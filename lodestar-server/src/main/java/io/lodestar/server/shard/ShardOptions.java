package io.lodestar.server.shard;

import java.time.Duration;

/**
 * The settings of one shard.
 *
 * @param retainedBytes how much of the WAL is kept although it is tiered
 * @param maxWalBytes the size of the WAL at which writes are refused
 * @param requestBytes the limit on accepted writes that are not answered yet; lookups get half
 */
public record ShardOptions(
    long retainedBytes, long maxWalBytes, long requestBytes, Duration sessionTimeout) {}
