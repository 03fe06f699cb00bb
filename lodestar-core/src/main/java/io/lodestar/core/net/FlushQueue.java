package io.lodestar.core.net;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The connections of one event loop that have frames to send, oldest first. With a rate limit they
 * take turns, so the packet rate stays the same however many connections are busy, and each packet
 * carries more frames instead. Below the limit nothing waits.
 */
final class FlushQueue {
  /** A timer releases the flushes of this period together, since each wake-up has a cost too. */
  private static final long RELEASE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** After an idle period, the flushes of this period may go out at once. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final long intervalNanos;
  private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();

  /** The earliest time of the next flush. */
  private long dueNanos;

  private boolean backlogged;
  private boolean throttled;

  /** A {@code maxFlushesPerSecond} of 0 sets no limit. */
  FlushQueue(EventLoop loop, int maxFlushesPerSecond) {
    this.loop = loop;
    intervalNanos =
        maxFlushesPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(1) / maxFlushesPerSecond;
    dueNanos = loop.getNanoTime();
  }

  void add(Runnable flush) {
    flushes.add(flush);
  }

  boolean hasDueFlushes() {
    return !throttled && !flushes.isEmpty();
  }

  /** Runs the flushes that were queued before the call, as far as the limit allows. */
  void runDueFlushes() {
    if (!hasDueFlushes()) {
      return;
    }
    int flushCount = intervalNanos == 0 ? flushes.size() : acquireFlushes();
    for (; flushCount > 0; flushCount--) {
      flushes.remove().run();
    }
  }

  private int acquireFlushes() {
    long nowNanos = loop.getNanoTime();
    // All the time for which flushes have waited counts, or a slow loop would fall below the rate.
    long creditNanos =
        backlogged ? nowNanos - dueNanos : Math.min(nowNanos - dueNanos, BURST_NANOS);
    int flushCount = (int) Math.min(flushes.size(), Math.floorDiv(creditNanos, intervalNanos) + 1);
    dueNanos = nowNanos - creditNanos + flushCount * intervalNanos;
    backlogged = flushCount < flushes.size();
    if (backlogged) {
      throttled = true;
      loop.schedule(Math.max(dueNanos - nowNanos, RELEASE_PERIOD_NANOS), () -> throttled = false);
    }
    return flushCount;
  }
}
