package io.lodestar.bench.report;

import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Limits;
import io.lodestar.bench.workload.Workload.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the limits that a run missed, and the signs that its generator was the bottleneck. */
final class LimitEvaluator {
  private static final double MAX_PROCESS_CPU_RATIO = 0.9;
  private static final double MAX_THREAD_CPU_RATIO = 0.95;

  private final List<String> missedLimits = new ArrayList<>();
  private final List<String> saturationSigns = new ArrayList<>();

  LimitEvaluator(Workload workload, List<Measurements> intervals, Measurements total) {
    for (int i = 0; i < intervals.size(); i++) {
      evaluateInterval("interval " + (i + 1) + ": ", workload.limits(), intervals.get(i));
    }
    boolean replaysAtWriteRate =
        workload.readers().stream()
            .anyMatch(
                group -> group.count() > 0 && group.start() == Start.HISTORY && group.speed() >= 1);
    double writeRate = total.toRate((double) total.getWriteCount());
    if (replaysAtWriteRate && total.getSlowestHistoryReadRate() < writeRate) {
      missedLimits.add(
          "the slowest reader of cold history read %.0f changes/s, below the write rate of %.0f/s"
              .formatted(total.getSlowestHistoryReadRate(), writeRate));
    }
  }

  private void evaluateInterval(String prefix, Limits limits, Measurements interval) {
    double lookupP99 = interval.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99);
    double lookupP999 = interval.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99.9);
    double writeP99 = interval.getPercentileMillis(Metrics.WRITE_LATENCY, 99);
    double deliveryP99 = interval.getSlowestDeliveryMillis(99);
    double historyLag = 1000 * interval.getHistoryLagSeconds();
    compareLatency(missedLimits, prefix + "lookup p99", lookupP99, limits.lookupP99());
    compareLatency(missedLimits, prefix + "lookup p99.9", lookupP999, limits.lookupP999());
    compareLatency(missedLimits, prefix + "write p99", writeP99, limits.writeP99());
    compareLatency(missedLimits, prefix + "delivery p99", deliveryP99, limits.deliveryP99());
    compareLatency(missedLimits, prefix + "history lag", historyLag, limits.historyLag());
    compareRatio(
        missedLimits, prefix + "failed requests", interval.getFailedRatio(), limits.failedRatio());
    if (interval.getWriteCount() + interval.getLookupCount() == 0) {
      missedLimits.add(prefix + "no request completed");
    }
    double dispatchLag = interval.getPercentileMillis(Metrics.DISPATCH_LAG, 99);
    compareLatency(
        saturationSigns, prefix + "dispatch lag p99", dispatchLag, limits.dispatchLagP99());
    compareRatio(
        saturationSigns,
        prefix + "CPU use of a generator process",
        interval.getGeneratorCpuRatio(),
        MAX_PROCESS_CPU_RATIO);
    compareRatio(
        saturationSigns,
        prefix + "CPU use of a generator thread",
        interval.getBusiestThreadCpuRatio(),
        MAX_THREAD_CPU_RATIO);
  }

  private static void compareLatency(
      List<String> findings, String name, double millis, @Nullable Duration limit) {
    if (limit != null && millis > limit.toNanos() / 1e6) {
      findings.add("%s of %.1f ms exceeds %.1f ms".formatted(name, millis, limit.toNanos() / 1e6));
    }
  }

  private static void compareRatio(List<String> findings, String name, double ratio, double limit) {
    if (ratio > limit) {
      findings.add("%s of %.3f%% exceeds %.3f%%".formatted(name, 100 * ratio, 100 * limit));
    }
  }

  List<String> getMissedLimits() {
    return missedLimits;
  }

  List<String> getSaturationSigns() {
    return saturationSigns;
  }
}
