package io.lodestar.server.replication;

import java.util.Arrays;

/** The round trips of one link's heartbeats, as a mean for each of the latest windows. */
final class LinkDelay {
  private static final int PERIOD_COUNT = 3;
  private static final int WINDOWS_PER_PERIOD = 4;
  static final int WINDOW_COUNT = PERIOD_COUNT * WINDOWS_PER_PERIOD;

  /** The newest comes first. */
  private final long[] windowMeans = new long[WINDOW_COUNT];

  private long closedWindowCount;
  private long lastSampleNanos;
  private double weightedNanosSum;
  private double weightSum;

  LinkDelay(long nowNanos) {
    lastSampleNanos = nowNanos;
  }

  /**
   * Weights a sample by the time since the previous one. A stalled peer is sent few heartbeats, so
   * a plain mean or percentile would hide the stall.
   */
  void addSample(long nowNanos, long roundTripNanos) {
    double weight = (double) (nowNanos - lastSampleNanos);
    weightedNanosSum += weight * (double) roundTripNanos;
    weightSum += weight;
    lastSampleNanos = nowNanos;
  }

  void closeWindow() {
    closedWindowCount++;
    System.arraycopy(windowMeans, 0, windowMeans, 1, WINDOW_COUNT - 1);
    windowMeans[0] = weightSum == 0 ? 0 : (long) (weightedNanosSum / weightSum);
    weightedNanosSum = 0;
    weightSum = 0;
  }

  long getClosedWindowCount() {
    return closedWindowCount;
  }

  /** Returns the highest mean that {@code windowCount} of the windows have reached. */
  long getNanosReachedBy(int windowCount) {
    long[] sorted = windowMeans.clone();
    Arrays.sort(sorted);
    return sorted[WINDOW_COUNT - windowCount];
  }

  /** Returns the highest mean that recurs in every period, which a single burst does not raise. */
  long getRecurringNanos() {
    long recurringNanos = Long.MAX_VALUE;
    for (int start = 0; start < WINDOW_COUNT; start += WINDOWS_PER_PERIOD) {
      recurringNanos =
          Math.min(
              recurringNanos,
              Arrays.stream(windowMeans, start, start + WINDOWS_PER_PERIOD).max().orElseThrow());
    }
    return recurringNanos;
  }
}
