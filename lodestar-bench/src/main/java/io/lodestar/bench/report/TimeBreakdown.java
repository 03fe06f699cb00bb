package io.lodestar.bench.report;

import static io.lodestar.bench.report.Report.round;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.core.usage.MachineCounter;
import io.lodestar.core.usage.NodeUsage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Where the time of a period went: that of its requests, of the nodes' threads, and of cores. */
final class TimeBreakdown {
  private static final double TYPICAL_MIN_QUANTILE = 0.4;
  private static final double TYPICAL_MAX_QUANTILE = 0.6;
  private static final double SLOWEST_MIN_QUANTILE = 0.99;

  private TimeBreakdown() {}

  static void putStages(ObjectNode parent, Measurements period) {
    ObjectNode stages = parent.putObject("stages_ms");
    period
        .getStages()
        .forEach(
            (kind, histogram) -> {
              ObjectNode typical = stages.putObject("typical_" + kind);
              histogram
                  .computeMeanMillis(TYPICAL_MIN_QUANTILE, TYPICAL_MAX_QUANTILE)
                  .forEach((stage, millis) -> typical.put(stage.getLabel(), round(millis)));
              ObjectNode slowest = stages.putObject("slowest_" + kind);
              histogram
                  .computeMeanMillis(SLOWEST_MIN_QUANTILE, 1)
                  .forEach((stage, millis) -> slowest.put(stage.getLabel(), round(millis)));
            });
  }

  static void putUsage(ObjectNode parent, Measurements period) {
    ObjectNode groups = parent.putObject("thread_groups");
    ArrayNode nodes = parent.putArray("nodes");
    period.getNodeUsages().forEach((id, usage) -> putNode(nodes.addObject().put("id", id), usage));
    period.getNodeUsages().values().stream()
        .reduce(NodeUsage::add)
        .ifPresent(total -> putThreadGroups(groups, total, period));
  }

  private static void putThreadGroups(ObjectNode groups, NodeUsage total, Measurements period) {
    total.cpuNanos().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(
            entry -> {
              double cpuNanos = (double) entry.getValue();
              double waitNanos = (double) total.runQueueNanos().getOrDefault(entry.getKey(), 0L);
              ObjectNode group = groups.putObject(entry.getKey());
              group.put("cores", round(period.toRate(cpuNanos / 1e9)));
              group.put("run_queue_cores", round(period.toRate(waitNanos / 1e9)));
              if (period.getWriteCount() > 0) {
                double micros = cpuNanos / 1e3 / (double) period.getWriteCount();
                group.put("cpu_micros_per_write", round(micros));
              }
            });
  }

  private static void putNode(ObjectNode node, NodeUsage usage) {
    double nanos = (double) Math.max(1, usage.elapsedNanos());
    node.put("cores", usage.coreCount());
    node.put("computing_cores", round(sumValues(usage.cpuNanos()) / nanos));
    node.put("run_queue_cores", round(sumValues(usage.runQueueNanos()) / nanos));
    usage
        .coreNanos()
        .forEach(
            (state, stateNanos) ->
                node.put(
                    state.name().toLowerCase(Locale.ROOT) + "_cores",
                    round((double) stateNanos / nanos)));
    Function<MachineCounter, Double> toRate =
        counter -> (double) usage.machineTotals().getOrDefault(counter, 0L) * 1e9 / nanos;
    node.put("disk_busy_percent", round(toRate.apply(MachineCounter.DISK_BUSY_NANOS) / 1e7));
    node.put("disk_read_mb_per_second", round(toRate.apply(MachineCounter.DISK_READ_BYTES) / 1e6));
    node.put(
        "disk_written_mb_per_second", round(toRate.apply(MachineCounter.DISK_WRITTEN_BYTES) / 1e6));
    node.put("sent_mb_per_second", round(toRate.apply(MachineCounter.SENT_BYTES) / 1e6));
    node.put("sent_packets_per_second", Math.round(toRate.apply(MachineCounter.SENT_PACKETS)));
    ObjectNode groups = node.putObject("cores_by_thread_group");
    usage.cpuNanos().forEach((name, cpuNanos) -> groups.put(name, round(cpuNanos / nanos)));
  }

  /** Returns the lines of Markdown tables with what the other methods have put into a report. */
  static List<String> formatTables(JsonNode report) {
    List<String> lines = new ArrayList<>();
    addTable(lines, "mean ms", report.path("stages_ms"));
    addTable(lines, "threads of all nodes", report.path("thread_groups"));
    addNodeTable(lines, report.path("nodes"));
    return lines;
  }

  private static void addTable(List<String> lines, String title, JsonNode rows) {
    Set<String> columns = new LinkedHashSet<>();
    rows.forEach(row -> row.fieldNames().forEachRemaining(columns::add));
    if (!columns.isEmpty()) {
      addHeader(lines, title, List.copyOf(columns));
      for (Map.Entry<String, JsonNode> row : rows.properties()) {
        addRow(
            lines,
            row.getKey(),
            columns.stream().map(column -> row.getValue().path(column).asText()).toList());
      }
    }
  }

  private static void addNodeTable(List<String> lines, JsonNode nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    addHeader(lines, "nodes", List.of("median", "90%", "highest", "on node"));
    for (Map.Entry<String, JsonNode> field : nodes.get(0).properties()) {
      String name = field.getKey();
      if (field.getValue().isNumber() && !name.equals("id")) {
        List<JsonNode> sorted =
            nodes
                .valueStream()
                .sorted((a, b) -> Double.compare(a.path(name).asDouble(), b.path(name).asDouble()))
                .toList();
        addRow(
            lines,
            name,
            List.of(
                sorted.get(sorted.size() / 2).path(name).asText(),
                sorted.get((9 * sorted.size() - 1) / 10).path(name).asText(),
                sorted.getLast().path(name).asText(),
                sorted.getLast().path("id").asText()));
      }
    }
  }

  private static void addHeader(List<String> lines, String title, List<String> columns) {
    lines.add("");
    addRow(lines, title, columns);
    lines.add("|---".repeat(columns.size() + 1) + "|");
  }

  private static void addRow(List<String> lines, String name, List<String> cells) {
    lines.add("| " + name + " | " + String.join(" | ", cells) + " |");
  }

  private static double sumValues(Map<String, Long> totals) {
    return (double) totals.values().stream().mapToLong(Long::longValue).sum();
  }
}
