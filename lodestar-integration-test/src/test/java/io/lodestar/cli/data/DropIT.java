package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.ExitCodes;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A name is dropped, reused and restored while one node is cut off from the others. */
class DropIT {
  private static final String KEY = "{\"id\": 1}";

  @TempDir Path directory;
  private ProcessCluster cluster;

  @Test
  void droppedTableServesNoClientAndStaysRestorable() {
    try (ProcessCluster started =
            ProcessCluster.startWithProxies(
                directory,
                ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "500ms"));
        HttpClient http = HttpClient.newHttpClient()) {
      cluster = started;
      String oldUuid = createTable(3, "first");
      assertThat(sendReads(http)).allMatch(response -> response.join().statusCode() == 200);
      cluster.getProxies().isolateFromNodes(3);

      runCommand("table drop stock").expectExitCode(ExitCodes.INVALID_INPUT);
      runCommand("table drop stock --yes").expectExitCode(0);
      String newUuid = createTable(2, "second");
      var outdatedReads = sendReads(http);
      assertThat(
              CliRun.run("", "get", "stock", KEY, "--server=" + cluster.getNode(3).getAddress())
                  .out())
          .contains("second");
      assertThat(runCommand("table list-dropped").getField("uuid")).containsExactly(oldUuid);
      runCommand("table restore old --replicas=2 --from=" + oldUuid + " --as-of=" + Instant.now())
          .expectExitCode(0);
      assertThat(runCommand("scan old").getField("note")).containsExactly("first");

      cluster.getProxies().healPartitions();
      for (var read : outdatedReads) {
        HttpResponse<String> response = read.join();
        if (response.statusCode() == 200) {
          assertThat(response.body()).doesNotContain("first", oldUuid);
        } else {
          assertThat(response.statusCode()).as(response.body()).isEqualTo(503);
        }
      }

      runCommand("table drop stock --yes").expectExitCode(0);
      assertThat(runCommand("table restore stock").err()).contains(oldUuid, newUuid);
      assertThat(runCommand("table purge stock --yes").err()).contains(oldUuid, newUuid);
      runCommand("table purge " + oldUuid).expectExitCode(ExitCodes.INVALID_INPUT);
      runCommand("table purge --yes " + oldUuid).expectExitCode(0);
      runCommand("table restore stock").expectExitCode(0);
      assertThat(runCommand("scan stock").getField("note")).containsExactly("second");
      runCommand("table drop old --yes --purge").expectExitCode(0);
      assertThat(runCommand("table list-dropped").getField("uuid")).containsExactly(newUuid);
    }
  }

  @Test
  void gatewayThatMissedReuseOfNameServesTheNewTable() {
    try (ProcessCluster started =
            ProcessCluster.startWithProxies(directory, ProcessCluster.createTestSpec(3));
        HttpClient http = HttpClient.newHttpClient()) {
      cluster = started;
      var unused = createTable(3, "first");
      assertThat(postBody(http, "lookup", KEY).join().body()).contains("first");
      cluster.getProxies().isolateFromNodes(3);
      runCommand("table drop stock --yes").expectExitCode(0);
      runCommand(
              "table create stock --columns=id\tINT,note\tINT --primary-key=id --buckets=1 --replicas=2")
          .expectExitCode(0);

      // The last request fits only the new schema.
      String delete = "{\"op\": \"delete\", \"key\": " + KEY + "}";
      var responses =
          List.of(
              postBody(http, "lookup", KEY),
              postBody(http, "buckets", "[" + KEY + "]"),
              postBody(http, "multi-write", "[" + delete + "]"),
              postBody(http, "write", "{\"op\": \"upsert\", \"row\": {\"id\": 2, \"note\": 7}}"));
      assertThat(runCommand("scan stock").out()).doesNotContain("first");
      cluster.getProxies().healPartitions();

      for (var future : responses) {
        HttpResponse<String> response = future.join();
        assertThat(response.statusCode()).as(response.body()).isIn(200, 503, 504);
        assertThat(response.body()).doesNotContain("was dropped", "first");
      }
      assertThat(postBody(http, "lookup", KEY).join().statusCode()).isEqualTo(200);
    }
  }

  private CompletableFuture<HttpResponse<String>> postBody(
      HttpClient http, String action, String body) {
    return http.sendAsync(
        newRequest("/v1/tables/stock/" + action)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Returns the UUID of a new table with one row. */
  private String createTable(int replicaCount, String note) {
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table =
          client.createTable(
              TableSpec.of("stock", Schema.parse("id INT, note STRING", "id"))
                  .withBucketCount(1)
                  .withReplicaCount(replicaCount));
      table.upsertRow(Row.of("id", 1).withValue("note", note));
      return table.getInfo().uuid().toString();
    }
  }

  private List<CompletableFuture<HttpResponse<String>>> sendReads(HttpClient http) {
    return Stream.of(
            newRequest("/v1/tables/stock/lookup").POST(HttpRequest.BodyPublishers.ofString(KEY)),
            newRequest("/v1/tables/stock"),
            newRequest("/v1/tables/stock/scan"),
            newRequest("/iceberg/v1/namespaces/default/tables/stock_changelog"))
        .map(request -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()))
        .toList();
  }

  private HttpRequest.Builder newRequest(String path) {
    return HttpRequest.newBuilder(
            URI.create("http://" + cluster.getNode(3).getHttpAddress() + path))
        .header("Content-Type", "application/json");
  }

  private CliRun runCommand(String commandLine) {
    return CliRun.run("", (commandLine + " --server=" + cluster.getServers()).split(" "));
  }
}
