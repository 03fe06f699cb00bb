package io.lodestar.core.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * Tells the time that a thread has spent on or waiting for a core from the time that it has spent
 * blocked. Thread-safe.
 */
public final class CpuDemandMeter {
  private final Environment environment;

  @SuppressWarnings("ThreadLocalUsage") // Each meter has its own intervals.
  private final ThreadLocal<long[]> previousNanos = ThreadLocal.withInitial(() -> new long[1]);

  public CpuDemandMeter(Environment environment) {
    this.environment = environment;
  }

  /** Returns the calling thread's demand since its previous call of this meter. */
  @CanIgnoreReturnValue
  public long takeNanos() {
    long totalNanos = environment.getCpuDemandNanos();
    if (totalNanos == 0) {
      return 0;
    }
    long[] previous = previousNanos.get();
    long demandNanos = totalNanos - previous[0];
    previous[0] = totalNanos;
    return demandNanos;
  }
}
