package io.lodestar.server.shard;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.storage.index.ShardIndex;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Periodically adds up the memory that grows slowly in a shard's buckets, which costs writes
 * nothing, and lets the row cache free memory for it.
 */
final class MemorySampler {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final ShardIndex index;
  private final Collection<Bucket> buckets;
  private final MemoryBudget budget;
  private final MemoryAccount logIndexes;
  private final MemoryAccount sessions;
  private final long maxWalBytes;
  private SessionLimits sessionLimits;
  private EventLoop.Timer timer;

  MemorySampler(
      EventLoop loop,
      ShardIndex index,
      Collection<Bucket> buckets,
      MemoryBudget budget,
      int shardCount,
      long maxWalBytes) {
    this.maxWalBytes = maxWalBytes;
    sessionLimits = SessionLimits.MAX.limitToWal(maxWalBytes, 0, 0);
    this.loop = loop;
    this.index = index;
    this.buckets = buckets;
    this.budget = budget;
    logIndexes = budget.openAccount(MemoryPool.LOG_INDEXES, shardCount);
    sessions = budget.openAccount(MemoryPool.SESSIONS, shardCount);
    timer = loop.schedule(INTERVAL_NANOS, this::countMemory);
  }

  MemoryAccount getLogIndexes() {
    return logIndexes;
  }

  SessionLimits getSessionLimits() {
    return sessionLimits;
  }

  void close() {
    timer.cancel();
  }

  private void countMemory() {
    timer = loop.schedule(INTERVAL_NANOS, this::countMemory);
    long logIndexBytes = 0;
    long sessionBytes = 0;
    for (Bucket bucket : buckets) {
      logIndexBytes += bucket.estimateLogIndexBytes();
      sessionBytes += bucket.estimateSessionBytes();
    }
    logIndexes.acquire(logIndexBytes - logIndexes.getUsedBytes());
    sessions.acquire(sessionBytes - sessions.getUsedBytes());
    budget.updateLimits();
    sessionLimits =
        SessionLimits.computeShare(sessions, buckets.size())
            .limitToWal(maxWalBytes, sessionBytes, buckets.size());
    index.evictExcessRows();
  }
}
