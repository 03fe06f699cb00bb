package io.lodestar.server.bucket.idempotency;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Decides when keys may be forgotten: once the cluster time is the retention after their creation,
 * and this process has had a key as new for as long by its monotonic clock. So no wall clock that
 * jumps ahead expires a key early. Nothing here is stored; a restart only delays the expiry.
 */
final class KeyRetention {
  private static final int INTERVALS_PER_RETENTION = 20;

  /** The keys that arrived by {@code endNanos} were created by {@code maxMillis}. */
  private record Sample(long endNanos, long maxMillis) {}

  private final long retentionNanos;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);

  /** The greatest creation time of the keys that arrived at least the retention ago. */
  private long agedMillis;

  KeyRetention(long retentionNanos) {
    this.retentionNanos = retentionNanos;
  }

  /** Returns the resolution of the ages, and so a useful interval between two expiries. */
  long getIntervalNanos() {
    return retentionNanos / INTERVALS_PER_RETENTION;
  }

  /** Records that the table now has keys up to {@code maxMillis}. */
  void recordKeys(long maxMillis, long nowNanos) {
    Sample last = samples.peekLast();
    if (last == null || nowNanos - last.endNanos() > 0) {
      removeAgedSamples(nowNanos);
      samples.addLast(new Sample(nowNanos + getIntervalNanos(), maxMillis));
    } else if (maxMillis > last.maxMillis()) {
      samples.addLast(new Sample(samples.removeLast().endNanos(), maxMillis));
    }
  }

  /** Returns the creation time up to which keys may be forgotten. */
  long computeExpiredMillis(long nowMillis, long nowNanos) {
    removeAgedSamples(nowNanos);
    return Math.min(agedMillis, nowMillis - TimeUnit.NANOSECONDS.toMillis(retentionNanos));
  }

  private void removeAgedSamples(long nowNanos) {
    while (!samples.isEmpty() && nowNanos - samples.getFirst().endNanos() >= retentionNanos) {
      agedMillis = samples.removeFirst().maxMillis();
    }
  }
}
