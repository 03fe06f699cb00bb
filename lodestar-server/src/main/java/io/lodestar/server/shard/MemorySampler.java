package io.lodestar.server.shard;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.index.ShardIndex;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Periodically adds up the memory that grows slowly in a shard's buckets, which costs writes
 * nothing, and lets the row cache free memory for it.
 */
final class MemorySampler {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A session, its slot in the table, and its part of the stored states. */
  private static final int BYTES_PER_SESSION = 256;

  /** Every bucket can take a few clients, whatever the others hold. */
  private static final int MIN_SESSION_SHARE = 64;

  private final EventLoop loop;
  private final ShardIndex index;
  private final Collection<Bucket> buckets;
  private final MemoryBudget budget;
  private final MemoryAccount logIndexes;
  private final MemoryAccount sessions;
  private int maxSessionCount = Integer.MAX_VALUE;
  private EventLoop.Timer timer;

  MemorySampler(
      EventLoop loop,
      ShardIndex index,
      Collection<Bucket> buckets,
      MemoryBudget budget,
      int shardCount) {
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

  /** Returns the number of sessions from which a bucket opens no more. */
  int getMaxSessionCount() {
    return maxSessionCount;
  }

  void close() {
    timer.cancel();
  }

  private void countMemory() {
    timer = loop.schedule(INTERVAL_NANOS, this::countMemory);
    long logIndexBytes = 0;
    long sessionCount = 0;
    for (Bucket bucket : buckets) {
      logIndexBytes += bucket.estimateLogIndexBytes();
      sessionCount += bucket.getSessionCount();
    }
    logIndexes.acquire(logIndexBytes - logIndexes.getUsedBytes());
    sessions.acquire(sessionCount * BYTES_PER_SESSION - sessions.getUsedBytes());
    budget.updateLimits();
    // Only writes expire sessions, so those of an idle bucket must not lock out the other buckets.
    long fairShare = sessions.getLimitBytes() / BYTES_PER_SESSION / Math.max(1, buckets.size());
    maxSessionCount =
        sessions.isFull()
            ? Math.clamp(fairShare, MIN_SESSION_SHARE, Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    index.evictExcessRows();
  }
}
