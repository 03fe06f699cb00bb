package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A process cluster, a client, and a table whose rows can be written and verified. */
final class ClusterFixture implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int ROW_COUNT = 300;

  final ProcessCluster processes;
  final Lodestar client;

  ClusterFixture(Path directory, ClusterSpec spec) {
    processes = ProcessCluster.start(directory, spec);
    client = connectClient();
  }

  static TableSpec createSpec(String name, int bucketCount) {
    return TableSpec.of(name, Schema.parse("id BIGINT, generation INT", "id"))
        .withBucketCount(bucketCount);
  }

  static void writeRows(Table table, int generation) {
    LongStream.range(0, ROW_COUNT)
        .mapToObj(
            id ->
                table.writeAsync(
                    Write.upsert(Row.of("id", id).withValue("generation", generation))))
        .toList()
        .forEach(result -> assertThat(result.join()).isInstanceOf(WriteResult.Applied.class));
  }

  static void assertRows(Table table, int generation) {
    List<Row> keys = LongStream.range(0, ROW_COUNT).mapToObj(id -> Row.of("id", id)).toList();
    assertThat(table.lookupRows(keys))
        .allSatisfy(
            row ->
                assertThat(row.orElseThrow().row().getValue("generation")).isEqualTo(generation));
  }

  static NodeStatus getNode(ClusterStatus status, int nodeId) {
    return status.nodes().stream()
        .filter(node -> node.node().id() == nodeId)
        .findAny()
        .orElseThrow();
  }

  Lodestar connectClient() {
    return Lodestar.connectToCluster(
        ClientConfig.of(processes.getServers()).withRequestTimeout(TIMEOUT));
  }

  ClusterStatus getStatus() {
    return client.getAdmin().getClusterStatus();
  }

  void waitForStatus(String description, Predicate<ClusterStatus> condition) {
    assertThat(Polling.pollUntil(TIMEOUT, () -> condition.test(getStatus())))
        .as(() -> description + ": " + getStatus())
        .isTrue();
  }

  /** Waits until every bucket is fully replicated and no replica is recovering. */
  void waitUntilHealthy() {
    waitForStatus(
        "the cluster is healthy",
        status ->
            status.warnings().isEmpty()
                && status.nodes().stream().allMatch(node -> node.recoveringCount() == 0)
                && status.tables().stream()
                    .allMatch(
                        table ->
                            table.countBuckets(BucketHealth.HEALTHY) == table.leaders().size()));
  }

  /** Returns the value of a node's metric that has no labels. */
  double readMetric(int nodeId, String name) {
    URI uri = URI.create("http://" + processes.getNode(nodeId).getHttpAddress() + "/metrics");
    try (var input = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CliRun runCommand(String... arguments) {
    return CliRun.run(
        "",
        Stream.concat(Stream.of(arguments), Stream.of("--server", processes.getServers()))
            .toArray(String[]::new));
  }

  @Override
  public void close() {
    client.close();
    processes.close();
    for (LocalNode node : processes.getNodes()) {
      assertThat(node.getLogFile()).content().doesNotContain("Halting", "\tat io.");
    }
  }
}
