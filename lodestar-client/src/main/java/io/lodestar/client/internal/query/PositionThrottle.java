package io.lodestar.client.internal.query;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits how often a {@link ResultSink} writes a position, which names every bucket. */
public final class PositionThrottle {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private @Nullable Supplier<String> unwrittenPosition;
  private long dueNanos = System.nanoTime();

  /**
   * Takes the argument of {@link ResultSink#checkpoint}. Returns its text if one is due, else null.
   */
  public @Nullable String offerPosition(Supplier<String> position) {
    unwrittenPosition = position;
    return System.nanoTime() - dueNanos >= 0 ? pollPosition() : null;
  }

  /**
   * Returns the last offered position unless it was returned before. Call it after the last change.
   */
  public @Nullable String pollPosition() {
    String text = unwrittenPosition == null ? null : unwrittenPosition.get();
    unwrittenPosition = null;
    dueNanos = System.nanoTime() + INTERVAL_NANOS;
    return text;
  }
}
