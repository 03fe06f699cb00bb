package io.lodestar.core.memory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;

/**
 * Divides the memory of a node among the {@link MemoryPool}s by priority. It only computes limits:
 * the owner of each account refuses, waits or evicts. Thread-safe. See journal/memory-budget.md.
 */
public final class MemoryBudget {
  private final long totalBytes;
  private final ListMultimap<MemoryPool, MemoryAccount> accounts =
      MultimapBuilder.enumKeys(MemoryPool.class).arrayListValues().build();

  public MemoryBudget(long totalBytes) {
    checkArgument(totalBytes >= 0, "totalBytes=%s is negative", totalBytes);
    this.totalBytes = totalBytes;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  /** Opens one of {@code partCount} equal parts of {@code pool}, for one thread at a time. */
  public MemoryAccount openAccount(MemoryPool pool, int partCount) {
    return openAccount(pool, partCount, Long.MAX_VALUE);
  }

  /** Like {@link #openAccount(MemoryPool, int)}, with a limit of at most {@code maxBytes}. */
  public MemoryAccount openAccount(MemoryPool pool, int partCount, long maxBytes) {
    return addAccount(pool, new MemoryAccount(this, partCount, maxBytes, /* isShared= */ false));
  }

  /** Opens all of {@code pool}, for any number of threads. */
  public MemoryAccount openSharedAccount(MemoryPool pool) {
    return openSharedAccount(pool, 1);
  }

  public MemoryAccount openSharedAccount(MemoryPool pool, int partCount) {
    return addAccount(
        pool, new MemoryAccount(this, partCount, Long.MAX_VALUE, /* isShared= */ true));
  }

  public synchronized long getUsedBytes(MemoryPool pool) {
    long usedBytes = 0;
    for (MemoryAccount account : accounts.get(pool)) {
      usedBytes += account.getUsedBytes();
    }
    return usedBytes;
  }

  public synchronized long getLimitBytes(MemoryPool pool) {
    return accounts.get(pool).stream().mapToLong(MemoryAccount::getLimitBytes).sum();
  }

  /** Recomputes the limits from the current usage. */
  public synchronized void updateLimits() {
    long unreservedBytes = totalBytes;
    for (MemoryPool pool : MemoryPool.values()) {
      unreservedBytes -= pool.getReservedBytes(totalBytes);
    }
    for (MemoryPool pool : MemoryPool.values()) {
      long reservedBytes = pool.getReservedBytes(totalBytes);
      long limitBytes =
          Math.min(
              pool.getMaxBytes(totalBytes),
              pool.isOnHeap() ? reservedBytes + unreservedBytes : totalBytes);
      for (MemoryAccount account : accounts.get(pool)) {
        account.limitBytes =
            Math.min(
                account.maxBytes,
                Math.max(pool.getMinAccountBytes(), limitBytes / account.partCount));
      }
      if (pool.isOnHeap()) {
        unreservedBytes -=
            Math.min(unreservedBytes, Math.max(0, getUsedBytes(pool) - reservedBytes));
      }
    }
  }

  private synchronized MemoryAccount addAccount(MemoryPool pool, MemoryAccount account) {
    accounts.put(pool, account);
    updateLimits();
    return account;
  }
}
