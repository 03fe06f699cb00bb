package io.lodestar.bench.load;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Waits for work whose duration is unknown, for as long as it advances. */
public final class ProgressWaiter {
  private ProgressWaiter() {}

  /** Returns false if {@code remainingWork} does not fall for {@code timeout}. */
  public static boolean waitUntilZero(LongSupplier remainingWork, Duration timeout)
      throws InterruptedException {
    long least = Long.MAX_VALUE;
    long deadlineNanos = 0;
    while (true) {
      long remaining = remainingWork.getAsLong();
      if (remaining <= 0) {
        return true;
      }
      if (remaining < least) {
        least = remaining;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(20);
    }
  }
}
