package io.lodestar.server.frontend;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.shard.CreditPool;
import io.lodestar.server.shard.Shard;
import java.util.concurrent.atomic.AtomicLong;

/** What the connections of one network thread share on their way to one shard. */
final class ShardRoute {
  /** Credit keeps well-behaved clients below this, so a hung shard blocks no other's requests. */
  private static final long MAX_TRANSIT_BYTES = 32 << 20;

  /** Enough to keep a shard busy through one iteration of a busy network thread. */
  private static final int MAX_SHARED_LOOKUP_COUNT = 4096;

  private final Shard shard;
  private final CreditPool normalLookupCredit;
  private final CreditPool lowLookupCredit;
  private final AtomicLong transitBytes = new AtomicLong();

  private int forwardedLookupCount;

  ShardRoute(Shard shard, EventLoop loop, MemoryBudget memory, int routeCount) {
    this.shard = shard;
    normalLookupCredit =
        CreditPool.create(loop, RequestKind.LOOKUP, Priority.NORMAL, memory, routeCount);
    lowLookupCredit = CreditPool.create(loop, RequestKind.LOOKUP, Priority.LOW, memory, routeCount);
  }

  Shard getShard() {
    return shard;
  }

  CreditPool getLookupCredit(Priority priority) {
    return priority == Priority.LOW ? lowLookupCredit : normalLookupCredit;
  }

  long getLookupBytes() {
    return normalLookupCredit.getUsedBytes() + lowLookupCredit.getUsedBytes();
  }

  /** Counts frames that enter or leave the shard's task queue. Thread-safe. */
  void addTransitBytes(long byteCount) {
    transitBytes.addAndGet(byteCount);
  }

  /** Counts lookups that the shard is given or, if {@code count} is negative, has answered. */
  void addForwardedLookups(int count) {
    forwardedLookupCount += count;
  }

  boolean hasLookupCapacity() {
    return forwardedLookupCount < MAX_SHARED_LOOKUP_COUNT;
  }

  boolean isBacklogged() {
    return transitBytes.get() >= MAX_TRANSIT_BYTES;
  }
}
