package io.lodestar.history.blob;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Rotates through the endpoints of one S3 service, and skips those that failed or were slow until a
 * probe succeeds. Only a selection starts probes, so an idle node sends none. Thread-safe.
 */
final class EndpointSelector {
  static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Health {
    boolean isSuspected;
    boolean isProbing;

    /** The time of the last failure, or of the start of the last probe. */
    long checkedAtNanos;
  }

  private final Health[] endpoints;
  private final long slowNanos;
  private final IntPredicate probe;
  private final Executor probeExecutor;
  private final LongSupplier nanoClock;
  private int lastIndex;

  /**
   * Creates a selector of the indexes below {@code endpointCount}.
   *
   * @param slowLatency the latency above which a probe counts as failed
   * @param probe blocks, and returns whether the endpoint with the given index answered
   */
  EndpointSelector(
      int endpointCount,
      int firstIndex,
      Duration slowLatency,
      IntPredicate probe,
      Executor probeExecutor,
      LongSupplier nanoClock) {
    this.probe = probe;
    this.probeExecutor = probeExecutor;
    this.nanoClock = nanoClock;
    slowNanos = slowLatency.toNanos();
    lastIndex = firstIndex + endpointCount - 1;
    endpoints = new Health[endpointCount];
    for (int index = 0; index < endpointCount; index++) {
      endpoints[index] = new Health();
      endpoints[index].checkedAtNanos = nanoClock.getAsLong() - PROBE_INTERVAL_NANOS;
    }
  }

  /** Returns the endpoint for a request whose failure is passed to {@link #recordFailure}. */
  int selectForRequest() {
    return selectEndpoint(/* probesAll= */ false);
  }

  /** Returns the endpoint for a client's URL. Clients report no failures, so this probes. */
  int selectForClient() {
    return selectEndpoint(/* probesAll= */ true);
  }

  synchronized void recordFailure(int index) {
    Health health = endpoints[index];
    health.isSuspected = true;
    if (!health.isProbing) {
      health.checkedAtNanos = nanoClock.getAsLong();
    }
  }

  /** If all endpoints are suspected, it rotates through all of them. */
  private synchronized int selectEndpoint(boolean probesAll) {
    if (endpoints.length == 1) {
      return 0;
    }
    long nowNanos = nanoClock.getAsLong();
    for (int step = 1; step <= endpoints.length; step++) {
      int index = (lastIndex + step) % endpoints.length;
      Health health = endpoints[index];
      long ageNanos = nowNanos - health.checkedAtNanos;
      if (health.isProbing) {
        health.isSuspected |= ageNanos > slowNanos;
      } else if ((probesAll || health.isSuspected) && ageNanos >= PROBE_INTERVAL_NANOS) {
        health.isProbing = true;
        health.checkedAtNanos = nowNanos;
        probeExecutor.execute(() -> finishProbe(health, probe.test(index)));
      }
      if (!health.isSuspected) {
        lastIndex = index;
        return index;
      }
    }
    lastIndex = (lastIndex + 1) % endpoints.length;
    return lastIndex;
  }

  private synchronized void finishProbe(Health health, boolean hasAnswered) {
    health.isProbing = false;
    health.isSuspected = !hasAnswered || nanoClock.getAsLong() - health.checkedAtNanos > slowNanos;
  }
}
