package io.lodestar.server.bucket;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds a leader's unapplied entries to what it applies in 200 ms. An evaluated write can no
 * longer expire, so it must not wait long. The rate is the size of a backlog over the time that it
 * took to drain, so a leader without a backlog measures nothing. See journal/deadlines.md.
 */
final class BacklogLimit {
  static final long MIN_BYTES = 256 << 10;
  static final long MAX_BYTES = 4 << 20;

  private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LongSupplier clock;
  private long backlogBytes;
  private long limitBytes = MAX_BYTES;

  /** The backlog that is being timed, or 0, and what is left of it. */
  private long timedBytes;

  private long remainingBytes;
  private long startNanos;

  BacklogLimit(LongSupplier clock) {
    this.clock = clock;
  }

  boolean isExceeded() {
    return backlogBytes > limitBytes;
  }

  /** Records the backlog after a proposal or an applied entry, and returns its growth. */
  @CanIgnoreReturnValue
  long updateBacklog(long byteCount) {
    long growthBytes = byteCount - backlogBytes;
    backlogBytes = byteCount;
    if (timedBytes > 0 && growthBytes < 0) {
      remainingBytes += growthBytes;
      if (remainingBytes <= 0) {
        long elapsedNanos = Math.max(1, clock.getAsLong() - startNanos);
        limitBytes = Math.clamp(timedBytes * TARGET_NANOS / elapsedNanos, MIN_BYTES, MAX_BYTES);
        timedBytes = 0;
      }
    }
    if (timedBytes == 0 && backlogBytes > MIN_BYTES) {
      timedBytes = backlogBytes;
      remainingBytes = backlogBytes;
      startNanos = clock.getAsLong();
    }
    return growthBytes;
  }
}
