package io.lodestar.core.net;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;

/**
 * Bounds the buffers of all of a node's client connections together. Limits per connection are not
 * enough: a hundred clients that each send one 4 MiB batch would fill a small heap. Thread-safe.
 */
final class ClientMemory {
  /** This stays below the JVM's default limit on direct memory, which is the heap's size. */
  private static final int HARD_OUTPUT_LIMIT_FACTOR = 4;

  private final MemoryAccount input;
  private final MemoryAccount output;

  ClientMemory(MemoryBudget budget) {
    input = budget.openSharedAccount(MemoryPool.PARTIAL_FRAMES);
    output = budget.openSharedAccount(MemoryPool.UNSENT_FRAMES);
  }

  /** Reserves a partly received frame unless the limit is reached, so that any one frame fits. */
  boolean tryReserveInput(int byteCount) {
    return input.tryAcquire(byteCount);
  }

  void releaseInput(int byteCount) {
    input.release(byteCount);
  }

  boolean isInputFull() {
    return input.isFull();
  }

  /** Counts bytes that enter a send queue or, if negative, leave it. */
  void addOutput(long byteCount) {
    output.acquire(byteCount);
  }

  /** Returns whether connections with a backlog should stop producing. */
  boolean isOutputScarce() {
    return output.isFull();
  }

  /** Returns whether connections with a backlog must be closed. */
  boolean isOutputFull() {
    return output.getUsedBytes() > HARD_OUTPUT_LIMIT_FACTOR * output.getLimitBytes();
  }
}
