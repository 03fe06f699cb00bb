package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** HTTP requests go to a node that was cut off while a name passed to another table. */
@Timeout(300)
class HttpRenameIT {
  private static final String UPSERT = "{\"op\":\"upsert\",\"row\":{\"id\":%d,\"owner\":\"http\"}}";
  private static final String TRANSACTION =
      """
      {"ops": [{"table": "orders", "op": "upsert", "row": {"id": %1$d}},
               {"table": "stock", "op": "upsert", "row": {"id": %1$d}}]}""";

  @Test
  void requestsReachTheTableThatHasTheName(@TempDir Path directory) {
    try (var cluster =
            ProcessCluster.startWithProxies(directory, ProcessCluster.createTestSpec(3));
        var client = Lodestar.connectToCluster(cluster.getNode(1).getAddress().toString());
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Table predecessor = createTable(client, "stock");
      Table successor = createTable(client, "staging");
      createTable(client, "orders");
      var gateway = URI.create("http://" + cluster.getNode(3).getHttpAddress() + "/v1/");
      assertThat(post(http, gateway.resolve("transactions"), TRANSACTION.formatted(1)).join())
          .contains("applied");

      cluster.getProxies().isolateFromNodes(3);
      client.getAdmin().renameTable("stock", "archive");
      client.getAdmin().renameTable("staging", "stock");
      var lookup = post(http, gateway.resolve("tables/stock/lookup"), "{\"id\":0}");
      List<CompletableFuture<String>> writes =
          List.of(
              post(http, gateway.resolve("tables/stock/write"), UPSERT.formatted(2)),
              post(http, gateway.resolve("transactions"), TRANSACTION.formatted(3)),
              post(
                  http,
                  gateway.resolve("tables/stock/multi-write"),
                  "[" + UPSERT.formatted(4) + "]"));
      // This one times out, so the others have been resolved by then with the old metadata.
      post(http, gateway.resolve("tables/orders/lookup?timeout=1s"), "{\"id\":0}").join();
      cluster.getProxies().healPartitions();

      assertThat(writes).allSatisfy(write -> assertThat(write.join()).contains("applied"));
      for (int id = 2; id <= 4; id++) {
        assertThat(predecessor.lookupRow(Row.of("id", id))).as("row %s", id).isEmpty();
        assertThat(successor.lookupRow(Row.of("id", id))).as("row %s", id).isPresent();
      }
      assertThat(lookup.join()).contains("\"owner\":\"staging\"");
    }
  }

  private static Table createTable(Lodestar client, String name) {
    Table table =
        client.createTable(
            TableSpec.of(name, Schema.parse("id INT, owner STRING", "id")).withBucketCount(2));
    table.upsertRow(Row.of("id", 0).withValue("owner", name));
    return table;
  }

  private static CompletableFuture<String> post(HttpClient http, URI uri, String body) {
    return http.sendAsync(
            HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body);
  }
}
