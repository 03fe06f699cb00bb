package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.idempotency.KeyBudget;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.server.bucket.transaction.TransactionContext;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.wal.Wal;
import java.util.function.Supplier;

/**
 * What the buckets of one shard share.
 *
 * @param listener receives the events of every bucket
 * @param sessionLimits the sessions and results for which a bucket has memory now
 * @param sessionTimeoutMicros how long a session may be idle before the leader expires it, and how
 *     long an idempotency key is kept after its creation
 */
public record BucketContext(
    EventLoop loop,
    ClusterClock clock,
    Wal wal,
    ShardIndex index,
    ChangelogListener listener,
    IndexRecovery indexRecovery,
    HistoryFence historyFence,
    EvaluationMemory evaluationMemory,
    Supplier<SessionLimits> sessionLimits,
    EvaluationWorkspace workspace,
    KeyBudget keyBudget,
    TransactionContext transactions,
    RequestMetrics writeMetrics,
    RequestMetrics lookupMetrics,
    long sessionTimeoutMicros) {}
