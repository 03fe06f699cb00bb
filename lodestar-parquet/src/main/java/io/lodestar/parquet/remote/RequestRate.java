package io.lodestar.parquet.remote;

import java.util.concurrent.TimeUnit;

/**
 * The rate at which one process may send requests to a blob store: unlimited until the store
 * throttles one, then lower with each refusal and higher with each answer. Not thread-safe.
 *
 * <p>If the store refuses a fraction {@code p} of the requests, the rate settles at {@code 5 *
 * weight * (1 - p) / p} per second. Processes therefore share a store's limit by their weights. See
 * journal/blob-store-throttling.md.
 */
final class RequestRate {
  static final double MIN_PER_SECOND = 1;

  private static final double DECREASE_FACTOR = 0.8;

  /** The rate from which the limit is lifted. */
  private static final double MAX_PER_SECOND = 100_000;

  /** What a process that was almost idle is assumed to have sent. */
  private static final int MIN_MEASURED_COUNT = 20;

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int weight;
  private double perSecond = Double.POSITIVE_INFINITY;
  private long lastStartNanos;
  private double jitterFactor = 1;
  private long startCount;

  /** The requests up to this number were sent at a higher rate, whose refusal has been counted. */
  private long startCountAtDecrease;

  private long secondStartNanos;
  private int countInSecond;
  private int countInPreviousSecond;

  /** Each answer raises the rate by {@code weight} requests per second. */
  RequestRate(int weight, long nowNanos) {
    this.weight = weight;
    secondStartNanos = nowNanos;
    lastStartNanos = nowNanos;
  }

  double getPerSecond() {
    return perSecond;
  }

  /** Returns the time until the next request may start, which is not positive if it may now. */
  long getDelayNanos(long nowNanos) {
    return (long) (jitterFactor * SECOND_NANOS / perSecond) - (nowNanos - lastStartNanos);
  }

  /**
   * Returns the number of the request, for {@link #recordThrottling}.
   *
   * @param random from 0 to 1; it keeps processes from sending in lockstep
   */
  long recordStart(long nowNanos, double random) {
    long elapsedNanos = nowNanos - secondStartNanos;
    if (elapsedNanos >= SECOND_NANOS) {
      countInPreviousSecond = elapsedNanos < 2 * SECOND_NANOS ? countInSecond : 0;
      countInSecond = 0;
      secondStartNanos = nowNanos;
    }
    countInSecond++;
    lastStartNanos = nowNanos;
    jitterFactor = 0.5 + random;
    return ++startCount;
  }

  void recordAnswer() {
    perSecond = perSecond < MAX_PER_SECOND ? perSecond + weight : Double.POSITIVE_INFINITY;
  }

  void recordThrottling(long requestNumber) {
    if (requestNumber > startCountAtDecrease) {
      startCountAtDecrease = startCount;
      // A limit that the process did not reach says nothing about the store.
      int measuredCount =
          Math.max(MIN_MEASURED_COUNT, Math.max(countInSecond, countInPreviousSecond));
      perSecond = Math.max(MIN_PER_SECOND, DECREASE_FACTOR * Math.min(perSecond, measuredCount));
    }
  }
}
