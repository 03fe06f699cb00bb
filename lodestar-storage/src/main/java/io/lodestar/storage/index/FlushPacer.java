package io.lodestar.storage.index;

import java.util.concurrent.TimeUnit;

/**
 * Spreads a flush over the time in which the next write buffer fills. At full speed it would take
 * the device from reads for a second, and on all replicas at once. See journal/index-latency.md.
 */
final class FlushPacer {
  /** A flush ends within this share of the last interval, and of the next write buffer. */
  private static final double TARGET_SHARE = 0.75;

  private static final double MIN_BYTES_PER_NANO = 0.008;

  /** A flush that is in progress pins the WAL, and a restart replays its rows. */
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final long writeBufferBytes;
  private long startNanos;
  private long durationNanos;

  FlushPacer(long writeBufferBytes, long nowNanos) {
    this.writeBufferBytes = writeBufferBytes;
    startNanos = nowNanos;
  }

  void startFlush(long dirtyBytes, long nowNanos) {
    double maxNanos =
        Math.min((double) MAX_DURATION_NANOS, (double) dirtyBytes / MIN_BYTES_PER_NANO);
    durationNanos = (long) Math.min(maxNanos, TARGET_SHARE * (double) (nowNanos - startNanos));
    startNanos = nowNanos;
  }

  /**
   * Returns the pause before the next step, which is not positive if the flush is behind.
   *
   * @param progress the share of the flush that is written, from 0 to 1
   * @param activeDirtyBytes the content of the next write buffer
   */
  long computePauseNanos(double progress, long activeDirtyBytes, long nowNanos) {
    return activeDirtyBytes >= progress * TARGET_SHARE * (double) writeBufferBytes
        ? 0
        : startNanos + (long) (progress * (double) durationNanos) - nowNanos;
  }
}
