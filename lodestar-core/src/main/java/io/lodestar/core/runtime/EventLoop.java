package io.lodestar.core.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread that runs tasks in submission order. Only {@link #execute} and the clocks may be
 * called from other threads. A task that the loop submits to itself runs after the frames that have
 * already arrived, which makes it the way to batch work.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, if it has not run yet. */
    void cancel();
  }

  /**
   * Like {@link #execute}, but if it can, the loop runs {@code task} before it next reads or writes
   * its sockets. Called on the loop, for a short task that completes a frame.
   */
  default void executeBeforeFlush(Runnable task) {
    execute(task);
  }

  /**
   * Like {@link #execute}, but a sleeping loop may run {@code task} only when something else wakes
   * it. A wake-up costs the caller about 10 microseconds. Thread-safe.
   */
  default void executeWithoutWakeUp(Runnable task) {
    execute(task);
  }

  /**
   * Returns a Linux {@code eventfd} after whose signals the loop runs {@code onSignal}, or -1 if
   * the loop cannot watch one. It stays open until the loop ends. Thread-safe.
   */
  default int openEventDescriptor(Runnable onSignal) {
    return -1;
  }

  /** Runs {@code task} once on this loop after {@code delayNanos}. */
  Timer schedule(long delayNanos, Runnable task);

  /** Returns a monotonic time for timeouts. */
  long getNanoTime();

  /** Returns the wall-clock time in microseconds since the epoch. It can jump either way. */
  long getCurrentTimeMicros();

  RandomGenerator getRandom();
}
