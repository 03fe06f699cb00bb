package io.lodestar.core.runtime;

import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/** The source of every thread, clock, random number and connection of one process. */
public interface Environment {
  /** Starts an event loop that runs until the environment is closed. */
  EventLoop newEventLoop(String name);

  /**
   * Returns an executor for blocking I/O and long computations. A task must be finite and must not
   * wait for another task, because the simulator runs them one at a time. With a {@code
   * threadCount} of 1, tasks run in submission order.
   */
  Executor newBlockingExecutor(String name, int threadCount);

  /** Like {@link #newBlockingExecutor}, for bulk work that should yield the CPU to requests. */
  default Executor newBackgroundExecutor(String name, int threadCount) {
    return newBlockingExecutor(name, threadCount);
  }

  /**
   * Like {@link #newBackgroundExecutor(String, int)}, but a task's share of the CPU rises with the
   * value of {@code backlog} at its submission, from 0 to 1. Tasks that are submitted at different
   * backlogs may overtake each other, and may exceed {@code threadCount}.
   */
  default Executor newBackgroundExecutor(String name, int threadCount, DoubleSupplier backlog) {
    return newBackgroundExecutor(name, threadCount);
  }

  /** Like {@link #newBlockingExecutor}, for dozens of threads that together must yield the CPU. */
  default Executor newLowestPriorityExecutor(String name, int threadCount) {
    return newBlockingExecutor(name, threadCount);
  }

  Network getNetwork();

  /** Returns how long the calling thread has run or waited for a core, or 0 if that is unknown. */
  default long getCpuDemandNanos() {
    return 0;
  }

  /** Returns whether the current thread may wait for an event loop, which no event loop may. */
  default boolean isBlockingAllowed() {
    return false;
  }

  /** Stops the process at once, without flushing anything, after a failure that voids its state. */
  void halt(String reason, Throwable cause);
}
