package io.lodestar.server.quota;

import io.lodestar.core.admin.QuotaRpcs.Usage;
import io.lodestar.core.admin.QuotaRpcs.UsageReport;
import io.lodestar.core.protocol.RequestKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Divides each quota among the nodes by their demand, on the controller's leader. */
public final class ShareAllocator {
  /** A node that is silent for this long no longer has a share. */
  public static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A node that uses this much of its share could use any amount. */
  private static final double SATURATION = 0.9;

  /** Another demands this multiple of its use, which keeps it below {@link #SATURATION}. */
  private static final double HEADROOM = 1.2;

  /** An idle node keeps this much of an equal share, for the time until its next report. */
  private static final double MIN_SHARE = 0.1;

  private record Key(String callerName, RequestKind kind) {}

  private record Report(Map<Key, Usage> usages, long receivedNanos) {}

  private final long startNanos;
  private final Map<Integer, Report> reports = new HashMap<>();

  public ShareAllocator(long startNanos) {
    this.startNanos = startNanos;
  }

  public void recordReport(UsageReport report, long nowNanos) {
    Map<Key, Usage> usages = new HashMap<>();
    report.usages().forEach(usage -> usages.put(new Key(usage.callerName(), usage.kind()), usage));
    reports.put(report.nodeId(), new Report(usages, nowNanos));
  }

  /**
   * Returns the part of a quota of {@code rate} for {@code nodeId}, by max-min fairness among
   * {@code nodeIds}. What none demands is divided equally.
   */
  public double computeFraction(
      Usage usage, long rate, int nodeId, List<Integer> nodeIds, long nowNanos) {
    var key = new Key(usage.callerName(), usage.kind());
    double minDemand = MIN_SHARE * rate / nodeIds.size();
    double[] demands =
        nodeIds.stream()
            .filter(id -> id == nodeId || !isSilent(id, nowNanos))
            .mapToDouble(id -> Math.max(minDemand, estimateDemand(id, key)))
            .sorted()
            .toArray();
    double ownDemand = Math.max(minDemand, estimateDemand(nodeId, key));
    double remainingRate = rate;
    for (int i = 0; i < demands.length; i++) {
      double equalShare = remainingRate / (demands.length - i);
      if (demands[i] > equalShare) {
        return Math.min(ownDemand, equalShare) / rate;
      }
      remainingRate -= demands[i];
    }
    return (ownDemand + remainingRate / demands.length) / rate;
  }

  /** Returns the requests per second of all nodes that have reported lately. */
  public double sumRates(String callerName, RequestKind kind, long nowNanos) {
    return reports.entrySet().stream()
        .filter(entry -> !isSilent(entry.getKey(), nowNanos))
        .map(entry -> entry.getValue().usages().get(new Key(callerName, kind)))
        .mapToDouble(usage -> usage == null ? 0 : usage.rate())
        .sum();
  }

  private boolean isSilent(int nodeId, long nowNanos) {
    Report report = reports.get(nodeId);
    return nowNanos - (report == null ? startNanos : report.receivedNanos()) > REPORT_TIMEOUT_NANOS;
  }

  /** A node that has not reported a quota yet may be using its equal share. */
  private double estimateDemand(int nodeId, Key key) {
    Report report = reports.get(nodeId);
    Usage usage = report == null ? null : report.usages().get(key);
    return usage == null || usage.rate() >= SATURATION * usage.share()
        ? Double.POSITIVE_INFINITY
        : HEADROOM * usage.rate();
  }
}
