package io.lodestar.cli.cluster;

import static io.lodestar.cli.cluster.ClusterFixture.assertRows;
import static io.lodestar.cli.cluster.ClusterFixture.createSpec;
import static io.lodestar.cli.cluster.ClusterFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern METRIC_NAME = Pattern.compile("(lodestar|process|jvm)_\\w+");

  @TempDir Path directory;

  @Test
  void reportsLoadLagAndFailures() throws IOException {
    try (var cluster =
        new ClusterFixture(
            directory, ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "1h"))) {
      Table table = cluster.client.createTable(createSpec("stock", 6));
      writeRows(table, 1);
      assertRows(table, 1);
      cluster.waitUntilHealthy();

      table.getReaders().commitOffsets("job", Map.of(0, 0L, 1, 2L, 2, 0L, 3, 0L, 4, 0L, 5, 0L));
      Polling.waitUntil(
          "the reader's lag is reported",
          TIMEOUT,
          () ->
              sumValues(
                      scrapeNodes(cluster),
                      "lodestar_reader_lag_changes{reader=\"job\",table=\"stock\"}")
                  == 298);

      List<String> lines = scrapeNodes(cluster);
      assertThat(sumValues(lines, "lodestar_writes_total{table=\"stock\"}"))
          .isGreaterThanOrEqualTo(300);
      assertThat(sumValues(lines, "lodestar_lookups_total{table=\"stock\"}"))
          .isGreaterThanOrEqualTo(300);
      assertThat(sumValues(lines, "lodestar_lookup_latency_seconds_count{table=\"stock\"}"))
          .isPositive();
      assertThat(sumValues(lines, "lodestar_write_stage_seconds_total{stage=\"fsync\"}"))
          .isPositive();
      assertThat(sumValues(lines, "lodestar_thread_cpu_seconds_total{group=\"shards\"}"))
          .isPositive();
      assertThat(sumValues(lines, "lodestar_clock_verified")).isPositive();
      assertThat(sumValues(lines, "lodestar_history_lag_seconds{table=\"stock\"}")).isPositive();
      assertThat(sumValues(lines, "lodestar_buckets{health=\"healthy\",table=\"stock\"}"))
          .isEqualTo(6);
      assertMetricsAreExported("prometheus-alerts.yaml", lines);
      assertMetricsAreExported("grafana-dashboard.json", lines);
      LocalNode survivor = cluster.processes.getNode(3);
      assertThat(fetchPath(survivor, "/ready").statusCode()).isEqualTo(200);

      cluster.processes.killNode(1);
      Polling.waitUntil(
          "the buckets are under-replicated",
          TIMEOUT,
          () ->
              sumValues(
                      scrapeNodes(cluster),
                      "lodestar_buckets{health=\"under_replicated\",table=\"stock\"}")
                  == 6);

      cluster.processes.killNode(2);
      Polling.waitUntil(
          "node 3 is not ready", TIMEOUT, () -> fetchPath(survivor, "/ready").statusCode() == 503);
      Polling.waitUntil(
          "the survivor reports the outage without a controller",
          TIMEOUT,
          () ->
              scrapeNodes(cluster)
                  .containsAll(
                      List.of(
                          "lodestar_health 2.0",
                          "lodestar_problem{kind=\"no_leader\",table=\"stock\"} 1.0")));
      assertThat(fetchPath(survivor, "/health").statusCode()).isEqualTo(200);
      assertThat(fetchPath(survivor, "/status").body()).contains("\"controllerLeaderId\":0");
    }
  }

  @Test
  void readinessWaitsForTheControllerReplicaButNotForALostSoleReplica() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      ClusterFixture.writeRows(
          cluster.client.createTable(ClusterFixture.createSpec("stock", 3).withReplicaCount(1)), 1);
      LocalNode node = cluster.processes.getNode(3);

      List.of(1, 2, 3).forEach(cluster.processes::killNode);
      cluster.processes.startNode(3);
      Polling.waitUntil(
          "only the controller's replica is unready",
          TIMEOUT,
          () -> fetchPath(node, "/ready").body().contains("the controller's replica"));
      cluster.processes.startAll();
      Polling.waitUntil(
          "node 3 is ready", TIMEOUT, () -> fetchPath(node, "/ready").statusCode() == 200);

      cluster.processes.killNode(3);
      cluster.processes.wipeDisk(3);
      cluster.processes.startNode(3);
      Polling.waitUntil(
          "the status advises a restore",
          TIMEOUT,
          () ->
              cluster
                  .runCommand("node", "list")
                  .err()
                  .contains("Node 3 has lost the only replica"));
      Polling.waitUntil(
          "node 3 is ready again", TIMEOUT, () -> fetchPath(node, "/ready").statusCode() == 200);
    }
  }

  /** Asserts that the scraped lines have a series of each metric in a file of {@code deploy/}. */
  private static void assertMetricsAreExported(String fileName, List<String> lines)
      throws IOException {
    List<String> queriedNames =
        METRIC_NAME
            .matcher(Files.readString(Path.of("../deploy", fileName)))
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(queriedNames)
        .as("the metrics in %s", fileName)
        .isNotEmpty()
        .isSubsetOf(lines.stream().map(line -> line.split("[ {]", 2)[0]).distinct().toList());
  }

  private static List<String> scrapeNodes(ClusterFixture cluster) {
    return cluster.processes.getNodes().stream()
        .filter(LocalNode::isRunning)
        .flatMap(node -> fetchPath(node, "/metrics").body().lines())
        .toList();
  }

  private static double sumValues(List<String> lines, String series) {
    return lines.stream()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  private static HttpResponse<String> fetchPath(LocalNode node, String path) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      var request = HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path));
      return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }
  }
}
