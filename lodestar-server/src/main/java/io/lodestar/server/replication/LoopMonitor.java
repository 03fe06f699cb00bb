package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Detects a hung loop among those that carry a shard's requests. Heartbeats do not pass through
 * them, so the shard would otherwise keep leading buckets that no client can reach.
 */
final class LoopMonitor {
  private static final int PROBE_INTERVAL_TICKS = 5;

  private final List<EventLoop> loops;
  private final int stallTicks;
  private final AtomicInteger unansweredCount = new AtomicInteger();
  private int ticksSinceProbe;

  LoopMonitor(List<EventLoop> loops, int stallTicks) {
    this.loops = loops;
    this.stallTicks = stallTicks;
  }

  boolean isStalled() {
    return ticksSinceProbe > stallTicks;
  }

  /** Returns true if {@link #isStalled} has changed. */
  boolean tick() {
    boolean wasStalled = isStalled();
    if (++ticksSinceProbe >= PROBE_INTERVAL_TICKS && unansweredCount.get() == 0) {
      ticksSinceProbe = 0;
      unansweredCount.set(loops.size());
      loops.forEach(loop -> loop.execute(unansweredCount::decrementAndGet));
    }
    return wasStalled != isStalled();
  }
}
