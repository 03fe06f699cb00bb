package io.lodestar.server.concurrent;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects from late ticks that the process or an event loop did not run, so that repetitions of
 * keyed writes may have waited unread or timed out. Thread-safe.
 */
public final class StallDetector {
  /** The delay from one call of {@link #recordTick} to the next. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** With a shorter stall and a short election, a call with the default timeout still succeeds. */
  private static final long MIN_LONG_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A tick that is later than this has stalled. */
  private static final long MAX_TICK_INTERVAL_NANOS = TICK_NANOS + TICK_NANOS / 5;

  private final LongSupplier nanoClock;
  private long tickNanos;
  private long pastStallNanos;
  private int longStallCount;
  private long longStallEndNanos;

  public StallDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    tickNanos = nanoClock.getAsLong();
  }

  public synchronized void recordTick() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - tickNanos >= MIN_LONG_STALL_NANOS) {
      longStallCount++;
      longStallEndNanos = nowNanos;
    }
    pastStallNanos += Math.max(0, nowNanos - tickNanos - MAX_TICK_INTERVAL_NANOS);
    tickNanos = nowNanos;
  }

  /** Returns the duration of all stalls so far, each to within one tick. */
  public synchronized long getTotalStallNanos() {
    return pastStallNanos
        + Math.max(0, nanoClock.getAsLong() - tickNanos - MAX_TICK_INTERVAL_NANOS);
  }

  /** Includes a stall whose overdue tick has not run yet. */
  public synchronized int countLongStalls() {
    if (nanoClock.getAsLong() - tickNanos >= MIN_LONG_STALL_NANOS) {
      recordTick();
    }
    return longStallCount;
  }

  /** Returns whether a long stall ended within the last {@code periodNanos}. */
  public synchronized boolean hasLongStallWithin(long periodNanos) {
    return countLongStalls() > 0 && nanoClock.getAsLong() - longStallEndNanos <= periodNanos;
  }
}
