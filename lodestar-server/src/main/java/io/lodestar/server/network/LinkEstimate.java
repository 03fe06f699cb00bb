package io.lodestar.server.network;

import java.util.concurrent.TimeUnit;

/**
 * What a node's link has carried recently, and from that the size of its {@link SendWindow}. The
 * rate and the round trip are the best of the current period and the one before it.
 */
final class LinkEstimate {
  // A step of the queue is 0.5 ms and a 16th of the round trip, and at least 8 KiB.
  private static final long STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final int STEPS_PER_ROUND_TRIP = 16;
  private static final long MIN_STEP_BYTES = 8 << 10;

  /** A shorter sample would measure the burst that a token bucket allows, and not its rate. */
  private static final long MIN_RATE_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A measurement of the round trip idles the link for two, and may be needed twice a period. */
  private static final int ROUND_TRIPS_PER_PERIOD = 64;

  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long WAIT_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private double bytesPerNano;
  private long roundTripNanos;

  private long periodStartNanos;
  private double periodBytesPerNano;
  private long periodRoundTripNanos = Long.MAX_VALUE;

  private long sampleStartNanos;
  private long sampleByteCount;

  /**
   * The mean length of the waits, by time, counting those as 0 after which the link still had
   * bytes. The others come from a lack of CPU time on either side, and the window covers them.
   */
  private double idleWaitNanos;

  long getWindowBytes(TrafficClass trafficClass) {
    return Math.max(
        trafficClass.queueStepCount * MIN_STEP_BYTES,
        (long) (bytesPerNano * ((double) getWindowNanos(trafficClass) + idleWaitNanos)));
  }

  /** Returns the round trip behind the longest queue that {@code trafficClass} may cause. */
  long getWindowNanos(TrafficClass trafficClass) {
    return roundTripNanos
        + trafficClass.queueStepCount * (STEP_NANOS + roundTripNanos / STEPS_PER_ROUND_TRIP);
  }

  long getPeriodNanos() {
    return Math.clamp(ROUND_TRIPS_PER_PERIOD * roundTripNanos, MIN_PERIOD_NANOS, MAX_PERIOD_NANOS);
  }

  long estimateTransmissionNanos(long byteCount) {
    return (long) ((double) byteCount / bytesPerNano);
  }

  void addRoundTrip(long nanos) {
    periodRoundTripNanos = Math.min(periodRoundTripNanos, nanos);
    roundTripNanos = Math.min(roundTripNanos, nanos);
  }

  /** Records how long the window has kept a flow waiting for an acknowledgment. */
  void addWait(long nanos, boolean wasLinkIdle) {
    double waitNanos = (double) Math.min(nanos, MAX_WAIT_NANOS);
    idleWaitNanos +=
        ((wasLinkIdle ? waitNanos : 0) - idleWaitNanos) * waitNanos / WAIT_MEMORY_NANOS;
  }

  void addDeparture(long byteCount, long nowNanos) {
    sampleByteCount += byteCount;
    long elapsedNanos = Math.abs(nowNanos - sampleStartNanos);
    long sampleNanos = Math.max(MIN_RATE_SAMPLE_NANOS, getWindowNanos(TrafficClass.LIVE_STREAM));
    double sample = (double) sampleByteCount / (double) Math.max(elapsedNanos, sampleNanos);
    periodBytesPerNano = Math.max(periodBytesPerNano, sample);
    bytesPerNano = Math.max(bytesPerNano, sample);
    if (elapsedNanos >= sampleNanos) {
      sampleStartNanos = nowNanos;
      sampleByteCount = 0;
    }
    if (periodRoundTripNanos != Long.MAX_VALUE
        && Math.abs(nowNanos - periodStartNanos) > getPeriodNanos()) {
      periodStartNanos = nowNanos;
      roundTripNanos = periodRoundTripNanos;
      bytesPerNano = periodBytesPerNano;
      periodRoundTripNanos = Long.MAX_VALUE;
      periodBytesPerNano = 0;
    }
  }
}
