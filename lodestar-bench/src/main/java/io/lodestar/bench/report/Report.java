package io.lodestar.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.bench.load.LatencyTimeline;
import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.report.RunRecord.InjectedFault;
import io.lodestar.bench.report.RunRecord.ServerUsage;
import io.lodestar.bench.report.RunRecord.TimelinePoint;
import io.lodestar.bench.report.RunRecord.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run as one JSON object. {@code docs/reference/benchmark.md} describes its fields.
 */
public final class Report {
  private static final int FORMAT_VERSION = 2;
  private static final int STALL_PROFILE_STEP_COUNT = 50;

  /** A reader with at most this delivery latency is current. */
  private static final long CURRENT_DELIVERY_MICROS = 100_000;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final RunRecord run;
  private final LimitEvaluator limits;
  private final ObjectNode root = MAPPER.createObjectNode();

  public Report(RunRecord run) {
    this.run = run;
    Measurements total = new Measurements();
    run.intervals().forEach(total::addMeasurements);
    limits = new LimitEvaluator(run.workload(), run.intervals(), run.windows(), total);
    for (InjectedFault fault : run.faults()) {
      limits.evaluateStall(fault.fault(), findStallMillis(fault.startSecond(), fault.undoSecond()));
      limits.evaluateCatchUp(fault.fault(), (double) findCatchUpMillis(fault.undoSecond()));
    }
    double requestStallMillis = findMaxLatencyMillis(run.maxRequestMicros(), 0, Double.MAX_VALUE);
    limits.evaluateRequestStall(requestStallMillis);
    boolean saturated = !limits.getSaturationSigns().isEmpty();
    double writeRate = total.toRate((double) total.getWriteCount());
    root.put("name", run.workload().name());
    root.put("limits_met", areLimitsMet());
    root.put("generator_saturated", saturated);
    root.put("host_too_noisy", limits.isHostTooNoisy());
    root.put("failure", run.failure());
    root.put("checked", run.checked());
    root.put("compared_replica_count", run.comparedReplicaCount());
    root.put("violation_count", run.violations().countViolations());
    root.put("unchecked_result_count", run.violations().uncheckedCount());
    root.put("server_cores", run.serverCores() == 0 ? null : Integer.valueOf(run.serverCores()));
    root.put(
        "writes_per_second_per_core",
        run.serverCores() == 0 || (isCorrect() && !areLimitsMet())
            ? null
            : Long.valueOf(isCorrect() ? Math.round(writeRate / run.serverCores()) : 0));
    putMeasurements(root, total);
    putDetails(total);
    putServerCounts(root, total);
    TimeBreakdown.putStages(root, total);
    TimeBreakdown.putUsage(root, total);
    putCountedIntervals();
    putServerMemory();
    root.put("max_stall_ms", findStallMillis(0, Double.MAX_VALUE));
    root.put("max_request_stall_ms", requestStallMillis);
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
    putSteps();
    root.set("phases", MAPPER.valueToTree(run.phases()));
    putMaximaBySecond("request_stall_ms_by_second", run.maxRequestMicros());
    putMaximaBySecond("reader_stall_ms_by_second", run.maxDeliveryMicros());
    ArrayNode intervals = root.putArray("intervals");
    for (Measurements interval : run.intervals()) {
      ObjectNode object = intervals.addObject().put("counted", limits.isCounted(interval));
      putMeasurements(object, interval);
      putServerCounts(object, interval);
      TimeBreakdown.putStages(object, interval);
    }
    ArrayNode windows = root.putArray("windows");
    for (Window window : run.windows()) {
      putMeasurements(
          windows
              .addObject()
              .put("start_second", window.startSecond())
              .put("end_second", window.endSecond())
              .put("counted", limits.isCounted(window.measurements())),
          window.measurements());
    }
    ArrayNode timeline = root.putArray("timeline");
    for (TimelinePoint point : run.timeline()) {
      ObjectNode object = timeline.addObject().put("second", point.second());
      putMeasurements(object, point.measurements());
      TimeBreakdown.putStages(object, point.measurements());
      object.put("used_disk_bytes", point.usedDiskBytes());
      object.set("servers", MAPPER.valueToTree(point.servers()));
    }
    root.set("workload", run.workloadTree());
  }

  /** Returns whether the run completed without a violation, whatever its latencies. */
  public boolean isCorrect() {
    return run.failure() == null && run.violations().countViolations() == 0;
  }

  /** Returns whether the run was correct, fully checked, valid and within all of its limits. */
  public boolean areLimitsMet() {
    return isCorrect()
        && run.checked()
        && run.violations().uncheckedCount() == 0
        && limits.getMissedLimits().isEmpty()
        && limits.getSaturationSigns().isEmpty()
        && !limits.isHostTooNoisy();
  }

  /** Returns one line for each fault, missed limit, violation and failure. */
  public List<String> listFindings() {
    List<String> lines = new ArrayList<>();
    for (JsonNode fault : root.path("faults")) {
      lines.add(
          "%s at %.0f s: requests stalled %.0f ms and readers %.0f ms; %.0f ms when undone"
              .formatted(
                  fault.path("action").asText(),
                  fault.path("start_second").asDouble(),
                  fault.path("request_stall_ms").asDouble(),
                  fault.path("reader_stall_ms").asDouble(),
                  fault.path("undo_stall_ms").asDouble()));
      if (fault.has("index_bytes")) {
        double megabytes = fault.path("index_bytes").asDouble() / 1e6;
        double seconds = fault.path("index_rebuild_seconds").asDouble();
        lines.add(
            "the node rebuilt %.0f MB of indexes in %.1f s: %.0f MB/s"
                .formatted(megabytes, seconds, megabytes / seconds));
      }
    }
    root.path("saturation_signs")
        .forEach(sign -> lines.add("generator saturated: " + sign.asText()));
    root.path("missed_limits").forEach(limit -> lines.add("limit missed: " + limit.asText()));
    if (limits.isHostTooNoisy()) {
      lines.add("host too noisy: it stole CPU time in too many periods to evaluate the latencies");
    }
    if (!run.checked()) {
      lines.add("unchecked: checks are disabled, or the store reports no versions");
    } else if (run.violations().uncheckedCount() > 0) {
      lines.add(
          "unchecked: %d results outgrew the checkers' memory"
              .formatted(run.violations().uncheckedCount()));
    }
    run.violations().examples().forEach(violation -> lines.add("violation of " + violation));
    if (run.failure() != null) {
      lines.add("the run failed: " + run.failure());
    }
    return lines;
  }

  /** Returns the lines of tables that show where the time of requests and nodes went. */
  public List<String> formatTimeTables() {
    return TimeBreakdown.formatTables(root);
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
    object.set(
        "delivery_p99_ms_by_reader", MAPPER.valueToTree(period.getDeliveryMillisByReader(99)));
    object.put("history_lag_seconds", round(period.getHistoryLagSeconds()));
    object.put("failed_request_count", period.getFailureCount());
    object.put("dispatch_lag_p99_ms", period.getPercentileMillis(Metrics.DISPATCH_LAG, 99));
    object.put("generator_cpu_ratio", round(period.getGeneratorCpuRatio()));
    object.put("busiest_generator_thread_cpu_ratio", round(period.getBusiestThreadCpuRatio()));
    ObjectNode coreSets = object.putObject("generator_core_set_cpu_ratios");
    period.getCoreSetCpuRatios().forEach((name, ratio) -> coreSets.put(name, round(ratio)));
    object.put("stolen_cpu_percent", round(100 * period.getStolenRatio()));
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

  private static void putServerCounts(ObjectNode object, Measurements period) {
    period
        .getServerCounts()
        .forEach(
            (counter, count) -> {
              Double perWrite =
                  period.getWriteCount() == 0 ? null : (double) count / period.getWriteCount();
              switch (counter) {
                case CPU_NANOS -> {
                  object.put("server_cpu_cores_used", round(period.toRate(count / 1e9)));
                  putRounded(
                      object,
                      "server_cpu_micros_per_write",
                      perWrite == null ? null : perWrite / 1000);
                }
                case DISK_READ_BYTES ->
                    putRounded(object, "server_disk_read_bytes_per_write", perWrite);
                case DISK_WRITTEN_BYTES ->
                    putRounded(object, "server_disk_written_bytes_per_write", perWrite);
                case ALLOCATED_BYTES ->
                    putRounded(object, "server_allocated_bytes_per_write", perWrite);
                case PACKETS -> putRounded(object, "packets_per_write", perWrite);
                case NETWORK_BYTES -> putRounded(object, "network_bytes_per_write", perWrite);
                case COMPACTED_FILES -> object.put("compacted_file_count", count);
                case BASES -> object.put("base_count", count);
                case INDEX_MERGED_BYTES -> object.put("index_merged_bytes", count);
              }
            });
  }

  private static void putRounded(ObjectNode object, String name, @Nullable Double value) {
    if (value != null) {
      object.put(name, Math.round(value * 1000) / 1000.0);
    }
  }

  private void putCountedIntervals() {
    List<Measurements> counted = run.intervals().stream().filter(limits::isCounted).toList();
    root.put("counted_interval_count", counted.size());
    root.put(
        "includes_maintenance",
        Stream.of(
                ServerCounter.COMPACTED_FILES,
                ServerCounter.BASES,
                ServerCounter.INDEX_MERGED_BYTES)
            .allMatch(
                counter ->
                    counted.stream()
                        .anyMatch(
                            interval -> interval.getServerCounts().getOrDefault(counter, 0L) > 0)));
  }

  private void putServerMemory() {
    run.timeline().stream()
        .filter(point -> point.second() > 0)
        .flatMap(point -> point.servers().stream())
        .mapToLong(ServerUsage::residentBytes)
        .max()
        .ifPresent(bytes -> root.put("server_max_resident_bytes", bytes));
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
      ObjectNode object = faults.addObject();
      object
          .put("action", fault.fault().action().name().toLowerCase(Locale.ROOT))
          .put("node", fault.node())
          .put("start_second", round(fault.startSecond()))
          .put("undo_second", round(fault.undoSecond()))
          .put("stall_ms", findStallMillis(fault.startSecond(), fault.undoSecond()))
          .put(
              "request_stall_ms",
              findMaxLatencyMillis(run.maxRequestMicros(), fault.startSecond(), fault.undoSecond()))
          .put(
              "reader_stall_ms",
              findMaxLatencyMillis(
                  run.maxDeliveryMicros(), fault.startSecond(), fault.undoSecond()))
          .put("undo_stall_ms", findStallMillis(fault.undoSecond(), nextStartSecond))
          .put("reader_catch_up_ms", findCatchUpMillis(fault.undoSecond()));
      RunRecord.IndexRebuild rebuild = fault.indexRebuild();
      if (rebuild != null) {
        object
            .put("index_bytes", rebuild.byteCount())
            .put("index_rebuild_seconds", round(rebuild.seconds()));
      }
      ArrayNode profile = object.putArray("request_stall_profile_ms");
      Arrays.stream(run.maxRequestMicros())
          .skip(Math.max(0, toStep(fault.startSecond()) - 1))
          .limit(STALL_PROFILE_STEP_COUNT)
          .forEach(micros -> profile.add(micros / 1000));
    }
  }

  private void putSteps() {
    ArrayNode steps = root.putArray("steps");
    for (RunRecord.Step step : run.steps()) {
      ObjectNode object = steps.addObject().put("rate", step.writeRate());
      putMeasurements(object, step.measurements());
      object.put("request_backlog_seconds", round(step.requestBacklogSeconds()));
      object.put("reader_backlog_seconds", round(step.readerBacklogSeconds()));
      TimeBreakdown.putStages(object, step.measurements());
    }
  }

  private void putMaximaBySecond(String name, long[] latencies) {
    ArrayNode maxima = root.putArray(name);
    for (int second = 0; toStep(second + 1) <= latencies.length; second++) {
      maxima.add(
          Arrays.stream(latencies, toStep(second), toStep(second + 1)).max().orElse(0) / 1000);
    }
  }

  /**
   * Returns the time from {@code startSecond} to the first step whose changes reached all readers
   * on time, or else to the end of the run.
   */
  private long findCatchUpMillis(double startSecond) {
    long[] latencies = run.maxDeliveryMicros();
    long lateStepCount =
        IntStream.range(toStep(startSecond), latencies.length)
            .takeWhile(step -> latencies[step] == 0 || latencies[step] > CURRENT_DELIVERY_MICROS)
            .count();
    return lateStepCount * LatencyTimeline.STEP_NANOS / 1_000_000;
  }

  /** Returns the highest latency or delivery latency of the requests scheduled in the period. */
  private double findStallMillis(double startSecond, double endSecond) {
    return Math.max(
        findMaxLatencyMillis(run.maxRequestMicros(), startSecond, endSecond),
        findMaxLatencyMillis(run.maxDeliveryMicros(), startSecond, endSecond));
  }

  private double findMaxLatencyMillis(long[] latencies, double startSecond, double endSecond) {
    // Requests that were in flight at the start stall too, so the bounds move back by one step.
    int endStep = Math.min(latencies.length, toStep(endSecond) - 1);
    int startStep = Math.max(toStep(0), toStep(startSecond) - 1);
    return IntStream.range(startStep, endStep).mapToLong(step -> latencies[step]).max().orElse(0)
        / 1000.0;
  }

  private int toStep(double second) {
    return (int) ((second * 1e9 + run.workload().warmup().toNanos()) / LatencyTimeline.STEP_NANOS);
  }

  static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
