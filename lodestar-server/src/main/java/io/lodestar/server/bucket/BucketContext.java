package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.storage.index.ShardIndex;

/**
 * What the buckets of one shard share.
 *
 * @param listener receives the events of every bucket
 * @param sessionTimeoutMicros how long a session may be idle before the leader expires it
 */
public record BucketContext(
    EventLoop loop,
    ClusterClock clock,
    ShardIndex index,
    ChangelogListener listener,
    IndexRecovery indexRecovery,
    HistoryFence historyFence,
    EvaluationMemory evaluationMemory,
    RequestMetrics writeMetrics,
    RequestMetrics lookupMetrics,
    long sessionTimeoutMicros) {}
