package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions of other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
    return true;
  }

  /** Throws {@link IllegalStateException} unless {@code condition} becomes true in time. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    checkState(
        pollUntil(timeout, condition),
        "timed out after %s s waiting until %s",
        timeout.toSeconds(),
        description);
  }
}
