package io.lodestar.server.bucket;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.runtime.EventLoop;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the changes and the loaded rows of all of a shard's leaders. Admission bounds neither,
 * because a write of a few bytes can change a row of 1 MiB.
 */
public final class EvaluationMemory {
  /** Enough to keep a device busy. More would only wait, while their writes cannot expire. */
  static final int MAX_PENDING_READ_COUNT = 512;

  private final EventLoop loop;
  private final MemoryAccount changes;
  private final MemoryAccount loadedRows;
  private final LinkedHashSet<BucketLeader> waitingLeaders = new LinkedHashSet<>();
  private boolean isResumeScheduled;
  private int pendingReadCount;

  /** The one loader that may exceed the limit, so that a batch with many large rows completes. */
  private @Nullable RowLoader overflowOwner;

  public EvaluationMemory(EventLoop loop, MemoryBudget memory, int shardCount) {
    this.loop = loop;
    changes = memory.openAccount(MemoryPool.UNAPPLIED_CHANGES, shardCount);
    loadedRows = memory.openAccount(MemoryPool.LOADED_ROWS, shardCount);
  }

  /** Returns whether {@code leader} may evaluate a write, and if not, resumes it later. */
  boolean checkSpace(BucketLeader leader) {
    if (changes.isFull()) {
      waitingLeaders.add(leader);
      return false;
    }
    return true;
  }

  void cancelWait(BucketLeader leader) {
    waitingLeaders.remove(leader);
  }

  /** Counts changes that were evaluated or, if {@code byteCount} is negative, applied. */
  void addChangeBytes(long byteCount) {
    changes.acquire(byteCount);
    if (byteCount < 0 && !waitingLeaders.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      loop.execute(this::resumeLeaders);
    }
  }

  /** Counts the reads of normal priority that have started or, if negative, ended. */
  void addPendingReads(int count) {
    pendingReadCount += count;
  }

  boolean hasManyPendingReads() {
    return pendingReadCount >= MAX_PENDING_READ_COUNT;
  }

  MemoryAccount getLoadedRows() {
    return loadedRows;
  }

  boolean tryAcquireOverflow(RowLoader loader) {
    if (overflowOwner == null) {
      overflowOwner = loader;
    }
    return loader.equals(overflowOwner);
  }

  void releaseOverflow(RowLoader loader) {
    if (loader.equals(overflowOwner)) {
      overflowOwner = null;
    }
  }

  private void resumeLeaders() {
    isResumeScheduled = false;
    while (!waitingLeaders.isEmpty() && !changes.isFull()) {
      // Outside a round, so that the leaders take the space in the order in which they waited.
      BucketLeader leader = waitingLeaders.removeFirst();
      if (leader.sealEntry()) {
        leader.resume();
      }
    }
  }
}
