package io.lodestar.server.replication;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.memory.MemoryPool;

/**
 * What bounds the entries that a shard's replicas hold outside the WAL's cache.
 *
 * @param unsyncedEntries when it is full, followers drop appends
 * @param applyReads admits the WAL reads of state machines that are behind
 * @param sendReads admits the WAL reads for followers that are behind
 */
public record ReplicationMemory(
    MemoryAccount unsyncedEntries, MemoryGate applyReads, MemoryGate sendReads) {
  public static ReplicationMemory ofShard(MemoryBudget budget, int shardCount) {
    return new ReplicationMemory(
        budget.openAccount(MemoryPool.UNSYNCED_ENTRIES, shardCount),
        new MemoryGate(budget.openAccount(MemoryPool.WAL_READS, 2 * shardCount)),
        new MemoryGate(budget.openAccount(MemoryPool.WAL_READS, 2 * shardCount)));
  }

  /** For a host outside of a node's budget. */
  public static ReplicationMemory withFixedLimit(long limitBytes) {
    return new ReplicationMemory(
        MemoryAccount.withFixedLimit(limitBytes),
        new MemoryGate(MemoryAccount.withFixedLimit(limitBytes)),
        new MemoryGate(MemoryAccount.withFixedLimit(limitBytes)));
  }
}
