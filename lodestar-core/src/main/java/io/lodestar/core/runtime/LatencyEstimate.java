package io.lodestar.core.runtime;

/**
 * The typical duration of a round trip. It follows a fall quickly and a rise slowly, so one stall
 * barely moves it.
 */
public final class LatencyEstimate {
  private static final long MAX_SAMPLE_NANOS = 50_000_000;

  private long nanos;

  public void addSample(long sampleNanos) {
    long difference = Math.min(sampleNanos, MAX_SAMPLE_NANOS) - nanos;
    nanos += difference / (difference < 0 ? 8 : 32);
  }

  /** Returns 0 before the first sample. */
  public long getNanos() {
    return nanos;
  }
}
