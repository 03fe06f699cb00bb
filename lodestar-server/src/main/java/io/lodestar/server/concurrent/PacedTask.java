package io.lodestar.server.concurrent;

import io.lodestar.core.runtime.EventLoop;

/**
 * Runs a task on request: at once after an idle period, and otherwise at a bounded average rate, so
 * that batches grow with load and an idle shard adds no wait.
 */
public final class PacedTask {
  private final EventLoop loop;
  private final long intervalNanos;
  private final long burstNanos;
  private final Runnable runner;
  private boolean scheduled;

  /** When the next run would be due if no burst were allowed. */
  private long dueNanos;

  public PacedTask(EventLoop loop, long intervalNanos, int burstCount, Runnable task) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    burstNanos = (burstCount - 1) * intervalNanos;
    dueNanos = loop.getNanoTime();
    runner =
        () -> {
          scheduled = false;
          task.run();
        };
  }

  public void request() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long now = loop.getNanoTime();
    long backlogNanos = Math.max(0, dueNanos - now);
    dueNanos = now + backlogNanos + intervalNanos;
    if (backlogNanos <= burstNanos) {
      loop.execute(runner);
    } else {
      loop.schedule(backlogNanos - burstNanos, runner);
    }
  }
}
