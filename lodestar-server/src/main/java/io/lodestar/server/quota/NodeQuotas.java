package io.lodestar.server.quota;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.Quota;
import io.lodestar.core.admin.QuotaRpcs.Usage;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.security.Caller;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's shares of the callers' quotas. Any thread may read them, and the control loop changes
 * them. Nodes have no quota, since their HTTP clients act for all callers.
 */
public final class NodeQuotas {
  private record Limits(Quota quota, Map<RequestKind, RateLimiter> limiters) {}

  private volatile Map<String, Limits> limitsByCaller = Map.of();

  public @Nullable RateLimiter findLimiter(Caller caller, RequestKind kind) {
    Limits limits = findLimits(caller);
    return limits == null ? null : limits.limiters().get(kind);
  }

  /** Returns the priority of a request for which {@code caller} has declared {@code declared}. */
  public Priority limitPriority(Caller caller, Priority declared) {
    Limits limits = findLimits(caller);
    return limits != null && limits.quota().priority() == Priority.LOW ? Priority.LOW : declared;
  }

  /** A new or changed quota starts with an equal share for each of {@code nodeCount} nodes. */
  public void updateQuotas(List<Quota> quotas, int nodeCount, long nowNanos) {
    Map<String, Limits> updated = new LinkedHashMap<>();
    for (Quota quota : quotas) {
      Limits limits = limitsByCaller.get(quota.callerName());
      updated.put(
          quota.callerName(),
          limits != null && limits.quota().equals(quota)
              ? limits
              : createLimits(quota, nodeCount, nowNanos));
    }
    limitsByCaller = updated;
  }

  /** Returns the use of each rate since the previous call. */
  public List<Usage> sampleUsages(long nowNanos) {
    List<Usage> usages = new ArrayList<>();
    limitsByCaller.forEach(
        (name, limits) ->
            limits
                .limiters()
                .forEach(
                    (kind, limiter) ->
                        usages.add(
                            new Usage(
                                name, kind, limiter.sampleRate(nowNanos), limiter.getRate()))));
    return usages;
  }

  /** Gives this node {@code fraction} of the rate of {@code usage}, if that is still limited. */
  public void setShare(Usage usage, double fraction, long nowNanos) {
    Limits limits = limitsByCaller.get(usage.callerName());
    Long rate = limits == null ? null : limits.quota().getRate(usage.kind());
    if (limits != null && rate != null) {
      requireNonNull(limits.limiters().get(usage.kind())).setRate(rate * fraction, nowNanos);
    }
  }

  private @Nullable Limits findLimits(Caller caller) {
    Map<String, Limits> current = limitsByCaller;
    return current.isEmpty() || caller.isNode() ? null : current.get(caller.name());
  }

  private static Limits createLimits(Quota quota, int nodeCount, long nowNanos) {
    Map<RequestKind, RateLimiter> limiters = new EnumMap<>(RequestKind.class);
    for (RequestKind kind : RequestKind.values()) {
      Long rate = quota.getRate(kind);
      if (rate != null) {
        limiters.put(kind, new RateLimiter((double) rate / nodeCount, nowNanos));
      }
    }
    return new Limits(quota, limiters);
  }
}
