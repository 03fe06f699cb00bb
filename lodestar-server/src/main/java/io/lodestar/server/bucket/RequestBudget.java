package io.lodestar.server.bucket;

import io.lodestar.core.memory.MemoryAccount;

/** Bounds the memory of the requests that a shard has accepted and not yet answered. */
public final class RequestBudget {
  /** Stands for the objects of a request, so that tiny requests are bounded too. */
  private static final int OVERHEAD_BYTES = 256;

  private final MemoryAccount memory;

  public RequestBudget(MemoryAccount memory) {
    this.memory = memory;
  }

  boolean tryAcquire(int byteCount) {
    return memory.tryAcquire(byteCount + OVERHEAD_BYTES);
  }

  void release(int byteCount) {
    memory.release(byteCount + OVERHEAD_BYTES);
  }
}
