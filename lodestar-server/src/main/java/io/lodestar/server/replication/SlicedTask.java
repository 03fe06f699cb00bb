package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Runs bulk work in slices of one loop iteration each. A lookup passes through three iterations of
 * shard loops, so its latency then follows the length of a slice instead of the shard's backlog.
 * Tasks with work get equal shares of the loop. See journal/loop-slices.md.
 */
public final class SlicedTask {
  /** Polling the sockets between two slices costs about 2% of this. */
  private static final long SLICE_NANOS = 80_000;

  private final EventLoop loop;
  private final BooleanSupplier step;
  private final Runnable runner = this::runScheduledSlice;
  private boolean scheduled;

  /** {@code step} does one short piece of work, and returns whether more is left. */
  public SlicedTask(EventLoop loop, BooleanSupplier step) {
    this.loop = loop;
    this.step = step;
  }

  /** Runs steps, from a later task on, until one returns false. */
  public void request() {
    if (!scheduled) {
      scheduled = true;
      loop.execute(runner);
    }
  }

  private void runScheduledSlice() {
    scheduled = false;
    runSlice();
  }

  /** Like {@link #request}, but runs the first slice in this call. */
  void runSlice() {
    long startNanos = loop.getNanoTime();
    while (step.getAsBoolean()) {
      if (loop.getNanoTime() - startNanos >= SLICE_NANOS) {
        request();
        return;
      }
    }
  }
}
