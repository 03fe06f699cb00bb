package io.lodestar.server.api;

import java.util.concurrent.TimeUnit;

/**
 * Refuses the HTTP requests for one resource that would wait for more than a third of their
 * timeout. Parsing a body can cost as much as serving it, so a later refusal would take the
 * capacity away. Thread-safe. See journal/deadlines.md.
 */
final class RequestGate {
  /** This much is always admitted, so that the rate stays known. */
  static final int MIN_PENDING_BYTES = 64 << 10;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long pendingBytes;

  /** The latest start of a request that has been served, or the end of the last idle time. */
  private long servedStartNanos;

  // The bodies that were served in the current interval, and in the one before it.
  private long servedBytes;
  private long previousServedBytes;
  private long intervalStartNanos;

  RequestGate(long nowNanos) {
    intervalStartNanos = nowNanos;
    servedStartNanos = nowNanos;
  }

  /**
   * If this returns true, {@link #finishRequest} must follow. While recent requests are served, the
   * pending ones wait for a stalled bucket and are no queue.
   */
  synchronized boolean tryStartRequest(int bodyBytes, long timeoutNanos, long nowNanos) {
    advanceInterval(nowNanos);
    double bytesPerNano =
        (double) (previousServedBytes + servedBytes)
            / (INTERVAL_NANOS + nowNanos - intervalStartNanos);
    if (pendingBytes == 0) {
      servedStartNanos = nowNanos;
    }
    if (nowNanos - servedStartNanos > timeoutNanos / 16
        && pendingBytes > MIN_PENDING_BYTES + bytesPerNano * timeoutNanos / 3) {
      return false;
    }
    pendingBytes += bodyBytes;
    return true;
  }

  synchronized void finishRequest(int bodyBytes, boolean isServed, long startNanos, long nowNanos) {
    advanceInterval(nowNanos);
    pendingBytes -= bodyBytes;
    if (isServed) {
      servedBytes += bodyBytes;
      servedStartNanos += Math.max(0, startNanos - servedStartNanos);
    }
  }

  private void advanceInterval(long nowNanos) {
    long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    if (intervalCount > 0) {
      previousServedBytes = intervalCount == 1 ? servedBytes : 0;
      servedBytes = 0;
      intervalStartNanos += intervalCount * INTERVAL_NANOS;
    }
  }
}
