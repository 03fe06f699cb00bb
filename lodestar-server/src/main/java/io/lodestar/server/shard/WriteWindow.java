package io.lodestar.server.shard;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The limit on the bytes between evaluation and result. A light connection waits behind all of
 * them, so beside one the limit converges on the service rate times a target latency. See
 * journal/admission.md.
 */
final class WriteWindow {
  /** Enough for a shard's highest rate on a slow disk or network. */
  static final long MAX_BYTES = 6 << 20;

  /** The window narrows to this once a light connection finds as much ahead of it. */
  static final long NARROW_BYTES = 1 << 20;

  static final long MIN_BYTES = 256 << 10;

  private static final long MIN_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A write takes about four round trips without any queue, with the pause between rounds. */
  private static final int TARGET_ROUND_TRIP_COUNT = 6;

  /** The limits of one adjustment, so that a single slow bucket or fsync changes little. */
  private static final double MIN_FACTOR = 0.85;

  private static final double MAX_FACTOR = 1.1;

  private static final long NARROW_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier roundTripNanos;
  private long limitBytes = MAX_BYTES;
  private boolean narrowed;
  private long lastLightFrameNanos;

  WriteWindow(LongSupplier roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** Reports the frame of a light connection, which has found {@code usedBytes} ahead of it. */
  void recordLightFrame(long usedBytes, long nowNanos) {
    if (usedBytes >= Math.min(limitBytes, NARROW_BYTES)) {
      limitBytes = narrowed ? limitBytes : NARROW_BYTES;
      narrowed = true;
      lastLightFrameNanos = nowNanos;
    }
  }

  /** Reports the time from the evaluation of one request batch to its result. */
  void recordLatency(long latencyNanos, long nowNanos) {
    narrowed &= nowNanos - lastLightFrameNanos <= NARROW_DURATION_NANOS;
    if (!narrowed) {
      limitBytes = MAX_BYTES;
      return;
    }
    long targetNanos =
        Math.max(MIN_TARGET_NANOS, TARGET_ROUND_TRIP_COUNT * roundTripNanos.getAsLong());
    double factor =
        Math.clamp((double) targetNanos / (double) latencyNanos, MIN_FACTOR, MAX_FACTOR);
    limitBytes = Math.clamp((long) (factor * (double) limitBytes), MIN_BYTES, MAX_BYTES);
  }
}
