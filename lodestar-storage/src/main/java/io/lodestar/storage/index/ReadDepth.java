package io.lodestar.storage.index;

import java.util.concurrent.TimeUnit;

/**
 * The number of reads that each shard of a node may have in flight. While reads queue in the
 * shards, it grows as long as their latency stays near that at the minimum depth. So a device or a
 * loop of high latency gets more reads, and a saturated device gets no longer queue ahead of
 * lookups and WAL syncs. The shards share it, because each alone would gain from a longer queue at
 * the others' expense. Thread-safe. See journal/read-depth.md.
 */
final class ReadDepth {
  /**
   * What one shard has observed since its last sample.
   *
   * @param inFlightNanos the sum of the times that reads were in flight
   * @param waitingNanos the sum of the times that reads waited for the depth
   * @param refusedCount the reads that the kernel refused, as when the device's queue is full
   */
  record Sample(long inFlightNanos, long waitingNanos, long completedCount, long refusedCount) {
    static final Sample EMPTY = new Sample(0, 0, 0, 0);

    Sample add(Sample other) {
      return new Sample(
          inFlightNanos + other.inFlightNanos,
          waitingNanos + other.waitingNanos,
          completedCount + other.completedCount,
          refusedCount + other.refusedCount);
    }
  }

  /** Short against {@link #INTERVAL_NANOS}, so that few reads count for the wrong depth. */
  static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A shorter mean wait comes from bursts, which more depth would only move into the device. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final double GROWTH_FACTOR = 1.25;
  private static final double SHRINK_FACTOR = 0.7;

  /**
   * The fraction by which the latency may rise at an infinite depth; half of it at twice the
   * minimum.
   */
  private static final double MAX_LATENCY_INCREASE = 0.5;

  private static final double MAX_REFUSED_FRACTION = 0.01;

  /** One of this many intervals has the minimum depth, to measure the baseline again. */
  private static final int INTERVALS_PER_BASELINE = 16;

  /** After a return to the minimum, so that a saturated device rarely has a longer queue. */
  private static final int PAUSE_INTERVAL_COUNT = 8;

  private final int minDepth;
  private final int maxDepth;
  private volatile int depth;

  /** Equals {@link #depth}, except while the baseline is measured. */
  private int targetDepth;

  private Sample total = Sample.EMPTY;
  private long intervalStartNanos;
  private int intervalCount;
  private int remainingPauseCount;
  private double baselineNanos;

  ReadDepth(int minDepth, int maxDepth) {
    this.minDepth = minDepth;
    this.maxDepth = maxDepth;
    depth = minDepth;
    targetDepth = minDepth;
  }

  int getMinDepth() {
    return minDepth;
  }

  int getMaxDepth() {
    return maxDepth;
  }

  int getDepth() {
    return depth;
  }

  synchronized void addSample(Sample sample, long nowNanos) {
    if (total.completedCount() == 0) {
      intervalStartNanos = nowNanos;
    }
    total = total.add(sample);
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      endInterval();
      total = Sample.EMPTY;
    }
  }

  private void endInterval() {
    // Little's law gives the mean latency without a timestamp per read.
    double latencyNanos = (double) total.inFlightNanos() / (double) total.completedCount();
    if (depth == minDepth) {
      baselineNanos = latencyNanos;
      intervalCount = 0;
    }
    double maxLatencyNanos =
        baselineNanos * (1 + MAX_LATENCY_INCREASE * (1 - (double) minDepth / depth));
    boolean shouldGrow =
        total.waitingNanos() > MAX_WAIT_NANOS * total.completedCount()
            && latencyNanos <= maxLatencyNanos
            && (double) total.refusedCount()
                <= MAX_REFUSED_FRACTION * (double) total.completedCount();
    if (remainingPauseCount > 0) {
      remainingPauseCount--;
    } else if (depth == targetDepth) {
      targetDepth =
          Math.clamp(
              Math.round(depth * (shouldGrow ? GROWTH_FACTOR : SHRINK_FACTOR)), minDepth, maxDepth);
      remainingPauseCount = targetDepth == minDepth && depth > minDepth ? PAUSE_INTERVAL_COUNT : 0;
    }
    depth = ++intervalCount == INTERVALS_PER_BASELINE ? minDepth : targetDepth;
  }
}
