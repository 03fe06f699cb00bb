package io.lodestar.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.report.RunRecord.InjectedFault;
import io.lodestar.bench.report.RunRecord.ServerUsage;
import io.lodestar.bench.report.RunRecord.TimelinePoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The result of a run as one JSON object. {@code docs/benchmark.md} describes its fields. */
public final class Report {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final RunRecord run;
  private final ObjectNode root = MAPPER.createObjectNode();

  public Report(RunRecord run) {
    this.run = run;
    Measurements total = new Measurements();
    run.intervals().forEach(total::addMeasurements);
    var limits = new LimitEvaluator(run.workload(), run.intervals(), total);
    boolean saturated = !limits.getSaturationSigns().isEmpty();
    double writeRate = total.toRate((double) total.getWriteCount());
    root.put("name", run.workload().name());
    root.put("limits_met", isCorrect() && limits.getMissedLimits().isEmpty() && !saturated);
    root.put("generator_saturated", saturated);
    root.put("failure", run.failure());
    root.put("checked", run.checked());
    root.put("violation_count", run.violations().countViolations());
    root.put("unchecked_result_count", run.violations().uncheckedCount());
    root.put("server_cores", run.serverCores() == 0 ? null : Integer.valueOf(run.serverCores()));
    root.put(
        "writes_per_second_per_core",
        run.serverCores() == 0
            ? null
            : Long.valueOf(isCorrect() ? Math.round(writeRate / run.serverCores()) : 0));
    putMeasurements(root, total);
    putDetails(total);
    putServerUse(writeRate);
    root.put("max_stall_ms", findMaxLatencyMillis(0, Double.MAX_VALUE));
    root.put("preload_rows_per_second", Math.round(run.preloadRowsPerSecond()));
    root.put("process_count", run.processCount());
    root.put("seed", run.seed());
    root.put("format_version", FORMAT_VERSION);
    root.set("missed_limits", MAPPER.valueToTree(limits.getMissedLimits()));
    root.set("saturation_signs", MAPPER.valueToTree(limits.getSaturationSigns()));
    root.set("violations", MAPPER.valueToTree(run.violations().examples()));
    root.set("violation_counts", MAPPER.valueToTree(run.violations().counts()));
    root.set("errors", MAPPER.valueToTree(run.errors()));
    root.set("counts", MAPPER.valueToTree(total.getCounters()));
    putFaults();
    ArrayNode intervals = root.putArray("intervals");
    run.intervals().forEach(interval -> putMeasurements(intervals.addObject(), interval));
    ArrayNode timeline = root.putArray("timeline");
    for (TimelinePoint point : run.timeline()) {
      ObjectNode object = timeline.addObject().put("second", point.second());
      putMeasurements(object, point.measurements());
      object.put("used_disk_bytes", point.usedDiskBytes());
      object.set("servers", MAPPER.valueToTree(point.servers()));
    }
    root.set("workload", run.workloadTree());
  }

  /** Returns whether the run completed without a violation, whatever its latencies. */
  public boolean isCorrect() {
    return run.failure() == null && run.violations().countViolations() == 0;
  }

  /** Returns one line for each fault, missed limit, violation and failure. */
  public List<String> listFindings() {
    List<String> lines = new ArrayList<>();
    for (JsonNode fault : root.path("faults")) {
      lines.add(
          "%s at %.0f s: stall %.0f ms, and %.0f ms when undone"
              .formatted(
                  fault.path("action").asText(),
                  fault.path("start_second").asDouble(),
                  fault.path("stall_ms").asDouble(),
                  fault.path("undo_stall_ms").asDouble()));
    }
    root.path("saturation_signs")
        .forEach(sign -> lines.add("generator saturated: " + sign.asText()));
    root.path("missed_limits").forEach(limit -> lines.add("limit missed: " + limit.asText()));
    run.violations().examples().forEach(violation -> lines.add("violation of " + violation));
    if (run.failure() != null) {
      lines.add("the run failed: " + run.failure());
    }
    return lines;
  }

  public ObjectNode toJson() {
    return root;
  }

  private static void putMeasurements(ObjectNode object, Measurements period) {
    object.put("writes_per_second", Math.round(period.toRate((double) period.getWriteCount())));
    object.put("lookups_per_second", Math.round(period.toRate((double) period.getLookupCount())));
    object.put("write_p50_ms", period.getPercentileMillis(Metrics.WRITE_LATENCY, 50));
    object.put("write_p99_ms", period.getPercentileMillis(Metrics.WRITE_LATENCY, 99));
    object.put("write_p999_ms", period.getPercentileMillis(Metrics.WRITE_LATENCY, 99.9));
    object.put("lookup_p50_ms", period.getPercentileMillis(Metrics.LOOKUP_LATENCY, 50));
    object.put("lookup_p99_ms", period.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99));
    object.put("lookup_p999_ms", period.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99.9));
    object.put("delivery_p50_ms", period.getSlowestDeliveryMillis(50));
    object.put("delivery_p99_ms", period.getSlowestDeliveryMillis(99));
    object.put("history_lag_seconds", round(period.getHistoryLagSeconds()));
    object.put("failed_request_count", period.getFailureCount());
    object.put("dispatch_lag_p99_ms", period.getPercentileMillis(Metrics.DISPATCH_LAG, 99));
    object.put("generator_cpu_ratio", round(period.getGeneratorCpuRatio()));
    object.put("busiest_generator_thread_cpu_ratio", round(period.getBusiestThreadCpuRatio()));
  }

  private void putDetails(Measurements total) {
    root.put("duration_seconds", round(total.getSeconds()));
    root.put("failed_ratio", total.getFailedRatio());
    root.put(
        "live_changes_per_second",
        Math.round(total.toRate((double) total.getCount(Metrics.LIVE_CHANGES))));
    root.put(
        "slowest_cold_reader_changes_per_second", Math.round(total.getSlowestHistoryReadRate()));
    root.put("history_query_count", total.getRecordedCount(Metrics.HISTORY_QUERY_LATENCY));
    root.put("history_query_max_ms", total.getPercentileMillis(Metrics.HISTORY_QUERY_LATENCY, 100));
  }

  private void putServerUse(double writeRate) {
    List<TimelinePoint> points =
        run.timeline().stream().filter(p -> p.second() > 0 && !p.servers().isEmpty()).toList();
    if (points.isEmpty()) {
      return;
    }
    double cpuSeconds = 0;
    double seconds = 0;
    for (TimelinePoint point : points) {
      double cores = point.servers().stream().mapToDouble(ServerUsage::cpuCores).sum();
      cpuSeconds += cores * point.measurements().getSeconds();
      seconds += point.measurements().getSeconds();
    }
    root.put("server_cpu_cores_used", round(cpuSeconds / seconds));
    if (writeRate > 0) {
      root.put("server_cpu_micros_per_write", round(1e6 * cpuSeconds / seconds / writeRate));
    }
    root.put(
        "server_max_resident_bytes",
        points.stream()
            .flatMap(point -> point.servers().stream())
            .mapToLong(ServerUsage::residentBytes)
            .max()
            .orElse(0));
  }

  private void putFaults() {
    ArrayNode faults = root.putArray("faults");
    for (InjectedFault fault : run.faults()) {
      double nextStartSecond =
          run.faults().stream()
              .mapToDouble(InjectedFault::startSecond)
              .filter(second -> second > fault.undoSecond())
              .min()
              .orElse(Double.MAX_VALUE);
      faults
          .addObject()
          .put("action", fault.action().name().toLowerCase(Locale.ROOT))
          .put("node", fault.node())
          .put("start_second", round(fault.startSecond()))
          .put("undo_second", round(fault.undoSecond()))
          .put("stall_ms", findMaxLatencyMillis(fault.startSecond(), fault.undoSecond()))
          .put("undo_stall_ms", findMaxLatencyMillis(fault.undoSecond(), nextStartSecond));
    }
  }

  /** Returns the latency of the slowest request that was scheduled in the period. */
  private double findMaxLatencyMillis(double startSecond, double endSecond) {
    long[] latencies = run.maxLatencyMicros();
    // Requests that were in flight at the start stall too, so the bounds move back by one step.
    int endStep = Math.min(latencies.length, toStep(endSecond) - 1);
    int startStep = Math.max(toStep(0), toStep(startSecond) - 1);
    return IntStream.range(startStep, endStep).mapToLong(step -> latencies[step]).max().orElse(0)
        / 1000.0;
  }

  private int toStep(double second) {
    return (int) ((second * 1e9 + run.workload().warmup().toNanos()) / Metrics.TIMELINE_STEP_NANOS);
  }

  private static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
