package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Runs a shard's bulk work in one slice per loop iteration. A lookup that misses the cache passes
 * through three iterations of shard loops, so its latency then follows the length of a slice
 * instead of the shard's backlog. Tasks with work run round-robin. See journal/loop-slices.md.
 */
public final class SliceScheduler {
  /** Polling the sockets between two slices costs about 2% of this. */
  private static final long MIN_SLICE_NANOS = 80_000;

  /** Up to this, a slice is as long as the rest of its iteration, so sockets cannot starve it. */
  private static final long MAX_SLICE_NANOS = 300_000;

  /** Work that is done in short steps. */
  public final class Task {
    private final BooleanSupplier step;
    private final long maxDeferralNanos;
    private boolean queued;
    private long requestNanos;

    private Task(BooleanSupplier step, long maxDeferralNanos) {
      this.step = step;
      this.maxDeferralNanos = maxDeferralNanos;
    }

    /** Runs steps, after this call has returned, until one returns false. */
    public void request() {
      if (!queued) {
        requestNanos = maxDeferralNanos == 0 ? 0 : loop.getNanoTime();
        enqueue();
      }
    }

    /** Like {@link #request}, but runs the first slice in this call. */
    void runSlice() {
      runSteps(loop.getNanoTime() + MIN_SLICE_NANOS);
    }

    private void enqueue() {
      if (!queued) {
        queued = true;
        tasks.add(this);
        scheduleSlice();
      }
    }

    private void runSteps(long endNanos) {
      while (step.getAsBoolean()) {
        if (hasEnded(endNanos)) {
          enqueue();
          return;
        }
      }
    }

    private boolean isDeferred() {
      return maxDeferralNanos > 0 && loop.getNanoTime() - requestNanos < maxDeferralNanos;
    }
  }

  private final EventLoop loop;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final Runnable runner = this::runSlice;
  private boolean scheduled;
  private long scheduleNanos;

  public SliceScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code step} does one short piece of work, and returns whether more is left. */
  public Task newTask(BooleanSupplier step) {
    return newTask(step, 0);
  }

  /** Returns a task that yields to all others for {@code maxDeferralNanos} after its request. */
  Task newTask(BooleanSupplier step, long maxDeferralNanos) {
    return new Task(step, maxDeferralNanos);
  }

  private void scheduleSlice() {
    if (!scheduled) {
      scheduled = true;
      scheduleNanos = loop.getNanoTime();
      loop.execute(runner);
    }
  }

  private void runSlice() {
    long nowNanos = loop.getNanoTime();
    long endNanos =
        nowNanos + Math.clamp(nowNanos - scheduleNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
    do {
      Task task = tasks.remove();
      if (!tasks.isEmpty() && task.isDeferred()) {
        tasks.add(task);
        task = tasks.remove();
      }
      task.queued = false;
      task.runSteps(endNanos);
    } while (!tasks.isEmpty() && !hasEnded(endNanos));

    scheduled = false;
    if (!tasks.isEmpty()) {
      scheduleSlice();
    }
  }

  private boolean hasEnded(long endNanos) {
    return loop.getNanoTime() - endNanos >= 0;
  }
}
