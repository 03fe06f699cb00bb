package io.lodestar.core.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One owner's part of a {@link MemoryPool}. Any thread may read it. Unless it is shared, only one
 * thread at a time may change it, which then costs no atomic instruction.
 */
public final class MemoryAccount {
  private final MemoryBudget budget;
  private final boolean isShared;
  final int partCount;
  final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  volatile long limitBytes;

  MemoryAccount(MemoryBudget budget, int partCount, long maxBytes, boolean isShared) {
    this.maxBytes = maxBytes;
    this.budget = budget;
    this.partCount = partCount;
    this.isShared = isShared;
  }

  /** Returns an unshared account that belongs to no node's budget. */
  public static MemoryAccount withFixedLimit(long limitBytes) {
    var account = new MemoryAccount(new MemoryBudget(0), 1, limitBytes, /* isShared= */ false);
    account.limitBytes = limitBytes;
    return account;
  }

  /** Returns the current limit. A cache must evict when it falls below the usage. */
  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.getOpaque();
  }

  public boolean isFull() {
    return getUsedBytes() >= limitBytes;
  }

  /** Takes {@code byteCount} unless the account is full, so that any single request fits. */
  public boolean tryAcquire(long byteCount) {
    if (!isShared) {
      boolean fits = !isFull();
      if (fits) {
        acquire(byteCount);
      }
      return fits;
    }
    long limit = limitBytes;
    return usedBytes.getAndUpdate(used -> used < limit ? used + byteCount : used) < limit;
  }

  /** Takes {@code byteCount} even if that exceeds the limit. */
  public void acquire(long byteCount) {
    if (isShared) {
      usedBytes.addAndGet(byteCount);
    } else {
      usedBytes.setOpaque(usedBytes.getPlain() + byteCount);
    }
  }

  public void release(long byteCount) {
    acquire(-byteCount);
  }

  /**
   * Sets the usage and, if it changed, recomputes all limits under a lock. This is for owners whose
   * usage changes in large steps and displaces the pools below them.
   */
  public void reportUsage(long newUsedBytes) {
    if (getUsedBytes() != newUsedBytes) {
      usedBytes.set(newUsedBytes);
      budget.updateLimits();
    }
  }
}
