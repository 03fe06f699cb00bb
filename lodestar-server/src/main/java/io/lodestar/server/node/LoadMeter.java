package io.lodestar.server.node;

import io.lodestar.server.placement.BucketLoad;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Measures one bucket while this node leads it. The result changes only in large steps, because
 * each change is sent to the controller and may move replicas or leaders.
 */
final class LoadMeter {
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The rate is the lowest of this many windows, so a key that is hot briefly moves nothing. */
  private static final int WINDOW_COUNT = 5;

  private final long[] rates = new long[WINDOW_COUNT];
  private int windowIndex;
  private long windowStartNanos;
  private long windowStartCount;
  private BucketLoad load = BucketLoad.UNKNOWN;

  LoadMeter(long nowNanos, long requestCount) {
    windowStartNanos = nowNanos;
    windowStartCount = requestCount;
    Arrays.fill(rates, BucketLoad.UNKNOWN_RATE);
  }

  /** Returns the load, given the bucket's current counters. */
  BucketLoad measureLoad(long nowNanos, long requestCount, long sizeBytes) {
    long rate = load.requestsPerSecond();
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      rates[windowIndex] =
          (requestCount - windowStartCount) / TimeUnit.NANOSECONDS.toSeconds(elapsedNanos);
      windowIndex = (windowIndex + 1) % WINDOW_COUNT;
      windowStartNanos = nowNanos;
      windowStartCount = requestCount;
      long sustainedRate = Arrays.stream(rates).min().orElseThrow();
      rate =
          rate == BucketLoad.UNKNOWN_RATE
              ? sustainedRate
              : applyHysteresis(rate, sustainedRate, 20);
    }
    long reportedBytes =
        sizeBytes == BucketLoad.UNKNOWN_SIZE
            ? load.sizeBytes()
            : applyHysteresis(Math.max(0, load.sizeBytes()), sizeBytes, 4 << 20);
    if (rate != load.requestsPerSecond() || reportedBytes != load.sizeBytes()) {
      load = new BucketLoad(reportedBytes, rate);
    }
    return load;
  }

  private static long applyHysteresis(long reported, long measured, long minChange) {
    return Math.abs(measured - reported)
            > Math.max(minChange, (long) ((double) reported * BucketLoad.TOLERANCE))
        ? measured
        : reported;
  }
}
