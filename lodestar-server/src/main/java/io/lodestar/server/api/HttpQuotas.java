package io.lodestar.server.api;

import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import io.lodestar.server.quota.NodeQuotas;
import io.lodestar.server.quota.RateLimiter;
import java.util.concurrent.TimeUnit;

/** Applies quotas to HTTP requests, which reach the shards with the node's credentials. */
final class HttpQuotas {
  /**
   * A request may be this far ahead of the rate, and so overtake the same caller's connections that
   * wait for credit. It never waits, since it would hold one of the slots of all callers.
   */
  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeQuotas quotas;

  HttpQuotas(NodeQuotas quotas) {
    this.quotas = quotas;
  }

  Priority limitPriority(HttpCall call, Priority declared) {
    return quotas.limitPriority(call.getCaller(), declared);
  }

  /** Returns whether a lookup needs neither {@link #chargeRequests} nor a lower priority. */
  boolean isLookupUnlimited(HttpCall call) {
    return quotas.findLimiter(call.getCaller(), RequestKind.LOOKUP) == null
        && limitPriority(call, Priority.NORMAL) == Priority.NORMAL;
  }

  /** Charges {@code count} writes or lookups, or throws with status 429. */
  void chargeRequests(HttpCall call, RequestKind kind, int count) {
    RateLimiter limiter = quotas.findLimiter(call.getCaller(), kind);
    if (limiter == null) {
      return;
    }
    long nowNanos = System.nanoTime();
    long delayNanos = limiter.getNextDelayNanos(nowNanos);
    if (delayNanos > MAX_DEBT_NANOS) {
      call.setHeader("Retry-After", String.valueOf(Math.ceilDiv(delayNanos, 1_000_000_000)));
      throw new HttpException(
          429,
          "caller '%s' has exceeded its quota of %s per second"
              .formatted(
                  call.getCaller().name(), kind == RequestKind.WRITE ? "writes" : "lookups"));
    }
    var _ = limiter.reserve(count, nowNanos);
  }
}
