package io.lodestar.server.concurrent;

import java.util.Arrays;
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

  /** Within this many ticks after a stall, the process has read the input that was waiting. */
  private static final int RECENT_TICK_COUNT = 5;

  private final LongSupplier nanoClock;

  /** The times of the recent ticks, newest first. */
  private final long[] tickNanos = new long[RECENT_TICK_COUNT];

  private int longStallCount;
  private long longStallEndNanos;

  public StallDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    Arrays.fill(tickNanos, nanoClock.getAsLong());
  }

  public synchronized void recordTick() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - tickNanos[0] >= MIN_LONG_STALL_NANOS) {
      longStallCount++;
      longStallEndNanos = nowNanos;
    }
    System.arraycopy(tickNanos, 0, tickNanos, 1, RECENT_TICK_COUNT - 1);
    tickNanos[0] = nowNanos;
  }

  /** Returns for how long stalls may have delayed input that is read now, to within one tick. */
  public synchronized long getRecentStallNanos() {
    long elapsedNanos = nanoClock.getAsLong() - tickNanos[RECENT_TICK_COUNT - 1];
    return Math.max(0, elapsedNanos - RECENT_TICK_COUNT * TICK_NANOS);
  }

  /** Includes a stall whose overdue tick has not run yet. */
  public synchronized int countLongStalls() {
    if (nanoClock.getAsLong() - tickNanos[0] >= MIN_LONG_STALL_NANOS) {
      recordTick();
    }
    return longStallCount;
  }

  /** Returns whether a long stall ended within the last {@code periodNanos}. */
  public synchronized boolean hasLongStallWithin(long periodNanos) {
    return countLongStalls() > 0 && nanoClock.getAsLong() - longStallEndNanos <= periodNanos;
  }
}
