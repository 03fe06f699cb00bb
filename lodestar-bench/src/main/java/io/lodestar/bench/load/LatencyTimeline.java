package io.lodestar.bench.load;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The highest latency per step of scheduled send time, from which stalls are derived. Thread-safe.
 */
public final class LatencyTimeline {
  public static final long STEP_NANOS = 100_000_000;

  private final AtomicLongArray maxLatencyMicros;
  private volatile long startNanos = Long.MAX_VALUE;

  LatencyTimeline(Duration duration) {
    maxLatencyMicros = new AtomicLongArray(Math.toIntExact(duration.toNanos() / STEP_NANOS));
  }

  void start(long startNanos) {
    this.startNanos = startNanos;
  }

  void recordLatency(long scheduledNanos, long latencyMicros) {
    long step = Math.floorDiv(scheduledNanos - startNanos, STEP_NANOS);
    if (step >= 0
        && step < maxLatencyMicros.length()
        && latencyMicros > maxLatencyMicros.get((int) step)) {
      maxLatencyMicros.accumulateAndGet((int) step, latencyMicros, Math::max);
    }
  }

  long[] copyLatencies() {
    return IntStream.range(0, maxLatencyMicros.length()).mapToLong(maxLatencyMicros::get).toArray();
  }
}
