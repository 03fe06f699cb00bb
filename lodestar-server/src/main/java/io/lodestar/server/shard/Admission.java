package io.lodestar.server.shard;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.EventLoop;

/**
 * A shard's write credit and queue for the connections of one priority. Priorities share neither.
 */
record Admission(Priority priority, CreditPool writeCredit, WriteScheduler scheduler) {
  static Admission create(
      EventLoop loop,
      Priority priority,
      MemoryBudget memory,
      int shardCount,
      WriteScheduler scheduler) {
    return new Admission(
        priority,
        CreditPool.create(loop, RequestKind.WRITE, priority, memory, shardCount),
        scheduler);
  }
}
