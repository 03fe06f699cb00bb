package io.lodestar.storage.index.runs;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the pauses between the steps of merges. Buckets need merges after the same flush, on all
 * replicas, and reads would queue behind that burst. Thread-safe. See journal/index-latency.md.
 */
final class MergePacer {
  /** The pending merges run at the rate that would finish them in this many flush intervals. */
  private static final int HORIZON_FLUSH_COUNT = 4;

  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double MIN_BYTES_PER_NANO = 0.004;

  /** The shortest full pause, as a multiple of the step's duration. */
  private static final double MIN_PAUSE_RATIO = 3;

  /** Pauses are this much longer while reads wait for the device. */
  private static final double READ_BACKLOG_FACTOR = 5;

  private static final long READ_BACKLOG_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Pauses shorten from the first of these run counts of a bucket, and end at the second. */
  private static final int MAX_FULLY_PACED_RUN_COUNT = 24;

  private static final int MIN_UNPACED_RUN_COUNT = 48;

  private volatile long lastFlushNanos;
  private volatile long flushIntervalNanos;
  private volatile long readBacklogEndNanos;

  MergePacer(long nowNanos) {
    lastFlushNanos = nowNanos;
    readBacklogEndNanos = nowNanos;
  }

  /** Calls must not overlap. */
  void recordFlush(long nowNanos) {
    long intervalNanos = Math.min(nowNanos - lastFlushNanos, MAX_FLUSH_INTERVAL_NANOS);
    flushIntervalNanos = (flushIntervalNanos + intervalNanos) / 2;
    lastFlushNanos = nowNanos;
  }

  void recordReadBacklog(long nowNanos) {
    readBacklogEndNanos = nowNanos + READ_BACKLOG_EXPIRY_NANOS;
  }

  /**
   * Returns the pause after a step.
   *
   * @param pendingLength the input length of the merges that are due, the current ones included
   * @param maxRunCount the largest number of runs in one bucket
   */
  long computePauseNanos(
      long stepLength, long stepNanos, long pendingLength, int maxRunCount, long nowNanos) {
    double bytesPerNano =
        Math.max(
            MIN_BYTES_PER_NANO,
            (double) pendingLength / (HORIZON_FLUSH_COUNT * flushIntervalNanos + 1));
    double pauseNanos =
        Math.max(MIN_PAUSE_RATIO * (double) stepNanos, stepLength / bytesPerNano - stepNanos);
    if (nowNanos - readBacklogEndNanos < 0) {
      pauseNanos *= READ_BACKLOG_FACTOR;
    }
    double share =
        (double) (MIN_UNPACED_RUN_COUNT - maxRunCount)
            / (MIN_UNPACED_RUN_COUNT - MAX_FULLY_PACED_RUN_COUNT);
    return (long) (Math.clamp(share, 0, 1) * pauseNanos);
  }
}
