package io.lodestar.server.bucket;

/** Bounds the memory of the requests that a shard has accepted and not yet answered. */
public final class RequestBudget {
  /** Stands for the objects of a request, so that tiny requests are bounded too. */
  private static final int OVERHEAD_BYTES = 256;

  private final long limitBytes;
  private long usedBytes;

  public RequestBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Takes {@code byteCount} if the budget is not yet used up, so that any single request fits. */
  boolean tryAcquire(int byteCount) {
    if (usedBytes >= limitBytes) {
      return false;
    }
    usedBytes += byteCount + OVERHEAD_BYTES;
    return true;
  }

  void release(int byteCount) {
    usedBytes -= byteCount + OVERHEAD_BYTES;
  }
}
