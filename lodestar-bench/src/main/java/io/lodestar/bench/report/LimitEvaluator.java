package io.lodestar.bench.report;

import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.report.RunRecord.Window;
import io.lodestar.bench.workload.Fault;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Limits;
import io.lodestar.bench.workload.Workload.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the limits that a run missed, and the signs that its measurement is invalid. */
final class LimitEvaluator {
  private static final double MAX_CORE_SET_CPU_RATIO = 0.9;
  private static final double MAX_THREAD_CPU_RATIO = 0.95;
  private static final int MIN_COUNTED_PERCENT = 80;

  private final Limits limits;
  private final List<String> missedLimits = new ArrayList<>();
  private final List<String> saturationSigns = new ArrayList<>();
  private final boolean hostTooNoisy;

  LimitEvaluator(
      Workload workload, List<Measurements> intervals, List<Window> windows, Measurements total) {
    limits = workload.limits();
    boolean usesWindows = limits.recoveryTime() != null;
    for (int i = 0; i < intervals.size(); i++) {
      String prefix = "interval " + (i + 1) + ": ";
      evaluateInterval(prefix, intervals.get(i));
      if (!usesWindows) {
        evaluateLatencies(prefix, intervals.get(i));
      }
    }
    for (Window window : windows) {
      String prefix = "seconds %d to %d: ".formatted(window.startSecond(), window.endSecond());
      evaluateCompletions(prefix, window.measurements());
      evaluateLatencies(prefix, window.measurements());
    }
    List<Measurements> periods =
        usesWindows ? windows.stream().map(Window::measurements).toList() : intervals;
    hostTooNoisy =
        limits.hasLatencyLimit()
            && 100 * periods.stream().filter(this::isCounted).count()
                < (long) MIN_COUNTED_PERCENT * periods.size();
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

  /** Returns false if the host stole so much CPU time that the latencies neither pass nor fail. */
  boolean isCounted(Measurements period) {
    return period.getStolenRatio() <= limits.stolenRatio();
  }

  /** Returns whether too few periods count to evaluate the latency limits. */
  boolean isHostTooNoisy() {
    return hostTooNoisy;
  }

  private void evaluateLatencies(String prefix, Measurements period) {
    if (!isCounted(period)) {
      return;
    }
    double lookupP99 = period.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99);
    double lookupP999 = period.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99.9);
    double writeP99 = period.getPercentileMillis(Metrics.WRITE_LATENCY, 99);
    double deliveryP99 = period.getSlowestDeliveryMillis(99);
    compareLatency(missedLimits, prefix + "lookup p99", lookupP99, limits.lookupP99());
    compareLatency(missedLimits, prefix + "lookup p99.9", lookupP999, limits.lookupP999());
    compareLatency(missedLimits, prefix + "write p99", writeP99, limits.writeP99());
    compareLatency(missedLimits, prefix + "delivery p99", deliveryP99, limits.deliveryP99());
  }

  private void evaluateCompletions(String prefix, Measurements period) {
    compareRatio(
        missedLimits, prefix + "failed requests", period.getFailedRatio(), limits.failedRatio());
    if (period.getWriteCount() + period.getLookupCount() == 0) {
      missedLimits.add(prefix + "no request completed");
    }
  }

  private void evaluateInterval(String prefix, Measurements interval) {
    double historyLag = 1000 * interval.getHistoryLagSeconds();
    compareLatency(missedLimits, prefix + "history lag", historyLag, limits.historyLag());
    evaluateCompletions(prefix, interval);
    if (isCounted(interval)) {
      double dispatchLag = interval.getPercentileMillis(Metrics.DISPATCH_LAG, 99);
      compareLatency(
          saturationSigns, prefix + "dispatch lag p99", dispatchLag, limits.dispatchLagP99());
    }
    compareRatio(
        saturationSigns,
        prefix + "CPU use of a generator process",
        interval.getGeneratorCpuRatio(),
        MAX_CORE_SET_CPU_RATIO);
    interval
        .getCoreSetCpuRatios()
        .forEach(
            (name, ratio) ->
                compareRatio(
                    saturationSigns,
                    prefix + "CPU use of the cores of the " + name,
                    ratio,
                    MAX_CORE_SET_CPU_RATIO));
    compareRatio(
        saturationSigns,
        prefix + "CPU use of a generator thread",
        interval.getBusiestThreadCpuRatio(),
        MAX_THREAD_CPU_RATIO);
  }

  void evaluateStall(Fault fault, double stallMillis) {
    String name = "the fault at %d s: stall".formatted(fault.at().toSeconds());
    compareLatency(missedLimits, name, stallMillis, fault.maxStall());
  }

  void evaluateCatchUp(Fault fault, double catchUpMillis) {
    String name = "the fault at %d s: catch-up".formatted(fault.at().toSeconds());
    compareLatency(missedLimits, name, catchUpMillis, fault.maxCatchUp());
  }

  void evaluateRequestStall(double stallMillis) {
    compareLatency(missedLimits, "request stall", stallMillis, limits.requestStall());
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
