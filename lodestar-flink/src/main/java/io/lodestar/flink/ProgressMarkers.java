package io.lodestar.flink;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A progress marker tells a sink that it has received the results of every change that the sources
 * emitted before a given time.
 *
 * <p>It travels as a watermark, the only signal that neither overtakes an asynchronous lookup nor
 * passes a shuffle before all inputs have delivered it. Its value is far below any event time, so
 * it fires no timer and makes no record late.
 */
public final class ProgressMarkers {
  private static final long MAX_WATERMARK = Long.MIN_VALUE / 2;

  private ProgressMarkers() {}

  public static long toWatermark(long epochMillis) {
    return Long.MIN_VALUE + epochMillis;
  }

  public static long toEpochMillis(long watermark) {
    return watermark - Long.MIN_VALUE;
  }

  public static boolean isMarker(long watermark) {
    return watermark > Long.MIN_VALUE && watermark <= MAX_WATERMARK;
  }

  /** Returns a clock of epoch milliseconds that ignores later steps of the system clock. */
  public static LongSupplier createClock() {
    long startMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    return () -> startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
