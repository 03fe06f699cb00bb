package io.lodestar.storage.disk;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether WAL syncs are queueing in the device. Like LEDBAT on a network, it takes the
 * fastest recent sync for the device's own latency, and the excess for a queue. Thread-safe.
 */
final class SyncCongestion {
  /** Half of the time between two rounds. A longer wait soon makes the next sync late too. */
  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A saturated device serves most requests quickly, and stalls about one in twenty. */
  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A device that stays slow for two of these has a new normal latency. */
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  private long windowStartNanos;
  private long minNanos = Long.MAX_VALUE;
  private long previousMinNanos = Long.MAX_VALUE;
  private volatile long endNanos;

  SyncCongestion(long nowNanos) {
    windowStartNanos = nowNanos;
    endNanos = nowNanos;
  }

  synchronized void recordSync(long syncNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinNanos = minNanos;
      minNanos = Long.MAX_VALUE;
    }
    minNanos = Math.min(minNanos, syncNanos);
    if (syncNanos > 2 * Math.min(minNanos, previousMinNanos) + MAX_QUEUEING_NANOS) {
      endNanos = nowNanos + DURATION_NANOS;
    }
  }

  /** Returns for how long the device counts as congested, or a negative value. */
  long getRemainingNanos(long nowNanos) {
    return endNanos - nowNanos;
  }
}
