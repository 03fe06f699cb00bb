package io.lodestar.server.shard;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.EventLoop;

/** A shard's credit and queue for the connections of one priority. Priorities share neither. */
record Admission(
    Priority priority, CreditPool writeCredit, CreditPool lookupCredit, WriteScheduler scheduler) {
  /** Low priority gets the least memory with which a pool works. */
  static Admission create(
      EventLoop loop,
      Priority priority,
      MemoryBudget memory,
      int shardCount,
      WriteScheduler scheduler) {
    int partCount = priority == Priority.LOW ? Integer.MAX_VALUE : shardCount;
    return new Admission(
        priority,
        new CreditPool(loop, RequestKind.WRITE, memory.openAccount(MemoryPool.WRITES, partCount)),
        new CreditPool(loop, RequestKind.LOOKUP, memory.openAccount(MemoryPool.LOOKUPS, partCount)),
        scheduler);
  }

  long getUsedBytes() {
    return writeCredit.getUsedBytes() + lookupCredit.getUsedBytes();
  }
}
