package io.lodestar.server.bucket;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * When this process applied the entries that used idempotency keys, to about a second. It uses the
 * monotonic clock, so that a wall clock that jumps expires nothing.
 */
final class KeyAges {
  private static final int RESOLUTION_BITS = 30;

  /**
   * The uses up to {@code lastIndex} happened by {@code nanos}, with stamps up to {@code stamp}.
   */
  record Sample(long lastIndex, long nanos, long stamp) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);
  private long maxStamp;

  KeyAges(long maxStamp) {
    this.maxStamp = maxStamp;
  }

  long getMaxStamp() {
    return maxStamp;
  }

  @Nullable Sample getOldest() {
    return samples.peekFirst();
  }

  void recordUse(long index, long stamp, long nowNanos) {
    maxStamp = Math.max(maxStamp, stamp);
    long sampleStamp = stamp;
    Sample last = samples.peekLast();
    if (last != null && last.nanos() >> RESOLUTION_BITS == nowNanos >> RESOLUTION_BITS) {
      sampleStamp = Math.max(stamp, samples.removeLast().stamp());
    }
    samples.addLast(new Sample(index, nowNanos, sampleStamp));
  }

  /** Makes all keys of {@code keys} count as used now. */
  void restart(KeyTable keys, long nowNanos) {
    samples.clear();
    if (!keys.isEmpty()) {
      recordUse(keys.getLastIndex(), maxStamp, nowNanos);
    }
  }

  void removeExpired(long lastIndex) {
    while (!samples.isEmpty() && samples.getFirst().lastIndex() <= lastIndex) {
      samples.removeFirst();
    }
  }
}
