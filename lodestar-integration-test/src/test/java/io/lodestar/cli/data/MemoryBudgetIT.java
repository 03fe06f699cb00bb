package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Fills the pools that grow with connections, sessions and log entries, on one small node. */
@Timeout(300)
class MemoryBudgetIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static ProcessCluster cluster;
  private static ClientConfig config;
  private static Lodestar client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(1)
                .withJvmOptions(List.of("-Xmx256m"))
                .withSettings(Map.of("shards", "1", "memory.budget", "16MiB")));
    config = ClientConfig.of(cluster.getServers()).withRequestTimeout(TIMEOUT);
    client = Lodestar.connectToCluster(config);
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void thousandsOfConnectionsShareTheirResponseBuffers() throws IOException {
    createTable("connections", 1).upsertRow(Row.of("id", 0).withValue("value", new byte[30_000]));
    try (var environment = NettyEnvironment.forClient(TransportConfig.DEFAULT)) {
      EventLoop loop = environment.newEventLoop("clients");
      // Each client also connects to the control endpoint.
      List<Table> tables =
          IntStream.range(0, 1500)
              .mapToObj(
                  _ ->
                      Lodestar.connectToCluster(config, environment, loop).openTable("connections"))
              .toList();

      // The network thread answers these from the cache, and keeps no buffer per connection.
      assertThat(lookUpRows(tables, 1)).allMatch(Optional::isEmpty);
      long connectedBytes = measureLiveHeapBytes();
      assertThat(lookUpRows(tables, 0)).allMatch(Optional::isPresent);
      assertThat(measureLiveHeapBytes() - connectedBytes).isLessThan(3_000_000);

      // Unlike a cached row, a page is answered by the shard.
      assertThat(
              tables.stream()
                  .map(table -> table.scanBucketKeyAsync(Row.of("id", 0), null))
                  .toList())
          .allMatch(result -> result.join().rows().size() == 1);

      assertThat(readUsedBytes("response_buffers")).isBetween(1e6, 3e6);
    }
  }

  @Test
  void fullSessionPoolRefusesOnlyBucketsAboveTheirShare() {
    createTable("sessions", 200);
    Table other = createTable("other", 1);

    // Each client opens a session in nearly every bucket.
    Optional<String> refusal =
        IntStream.range(0, 300)
            .mapToObj(_ -> writeUntilRefused("sessions", 1000))
            .flatMap(Optional::stream)
            .findFirst();

    assertThat(refusal.orElseThrow()).contains("share of memory.budget");
    assertThat(readUsedBytes("sessions")).isGreaterThanOrEqualTo(4 << 20);
    assertThat(other.write(Write.upsert(Row.of("id", 0))).isApplied()).isTrue();
    client.getAdmin().dropAndPurgeTable("sessions");
  }

  @Test
  void smallEntriesAreRefusedUntilTheyCanBeTiered() {
    Table entries = createTable("entries", 500);
    cluster.stopBlobStore();
    try {
      assertThat(writeUntilRefused("entries", 1_000_000).orElseThrow())
          .contains("more entries than memory.budget can index");
    } finally {
      cluster.startBlobStore();
    }

    assertThat(entries.write(Write.upsert(Row.of("id", 0))).isApplied()).isTrue();
    Polling.waitUntil(
        "the log is cut far below wal.retained-size",
        TIMEOUT,
        () -> readUsedBytes("log_indexes") < 3 << 20);
  }

  /** Upserts rows through a new client, 500 at a time, and returns the first refusal for memory. */
  private static Optional<String> writeUntilRefused(String tableName, int maxRowCount) {
    try (Lodestar writer =
        Lodestar.connectToCluster(config.withRequestTimeout(Duration.ofSeconds(5)))) {
      Table table = writer.openTable(tableName);
      for (int start = 0; start < maxRowCount; start += 500) {
        List<String> failures =
            IntStream.range(start, start + 500)
                .mapToObj(i -> table.writeAsync(Write.upsert(Row.of("id", i))))
                .toList()
                .stream()
                .map(result -> result.handle((_, failure) -> String.valueOf(failure)).join())
                .filter(failure -> failure.contains("memory.budget"))
                .toList();
        if (!failures.isEmpty()) {
          return Optional.of(failures.getFirst());
        }
      }
      return Optional.empty();
    }
  }

  private static List<Optional<?>> lookUpRows(List<Table> tables, int id) {
    var results = tables.stream().map(table -> table.lookupRowAsync(Row.of("id", id))).toList();
    return results.stream().<Optional<?>>map(CompletableFuture::join).toList();
  }

  /** The histogram follows a full collection, and ends with "Total INSTANCES BYTES". */
  private static long measureLiveHeapBytes() throws IOException {
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                String.valueOf(cluster.getNode(1).findProcess().orElseThrow().pid()),
                "GC.class_histogram")
            .start();
    String histogram = new String(jcmd.getInputStream().readAllBytes(), UTF_8).strip();
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }

  private static Table createTable(String name, int bucketCount) {
    return client.createTable(
        TableSpec.of(name, Schema.parse("id INT, value BYTES", "id"))
            .withBucketCount(bucketCount)
            .withReplicaCount(1));
  }

  private static double readUsedBytes(String pool) {
    var request =
        HttpRequest.newBuilder(
                URI.create("http://" + cluster.getNode(1).getHttpAddress() + "/metrics"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
          .join()
          .body()
          .lines()
          .filter(
              line ->
                  line.startsWith("lodestar_memory_used_bytes") && line.contains('"' + pool + '"'))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .findFirst()
          .orElseThrow();
    }
  }
}
