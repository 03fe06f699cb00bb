package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Field;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.TimedKeys;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All machines reboot after writes with idempotency keys, and one stays down. */
class RebootIT {
  private static final int KEY_COUNT = 200;
  private static final Row ROW_KEY = Row.of("id", 1L);
  private static final Write INCREMENT =
      Write.update(ROW_KEY, Field.ofInt("generation").addValue(1));

  private final TimedKeys keys = new TimedKeys();
  @TempDir Path directory;
  private ClusterFixture cluster;
  private Table table;
  private List<WriteResult> originalResults;
  private String originalHttpResult;

  @BeforeEach
  void writeAndReboot() {
    cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3));
    table = cluster.client.createTable(ClusterFixture.createSpec("stock", 2));
    cluster.waitUntilHealthy();
    originalResults = writeAllKeys();
    originalHttpResult = postIncrement("old");
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.processes.killNode(nodeId);
      cluster.processes.deleteWitnesses(nodeId);
    }
    cluster.processes.startNode(1);
    cluster.processes.startNode(2);
    cluster.waitForStatus(
        "both survivors are unproven",
        status ->
            status.warnings().stream().filter(warning -> warning.contains("confirm-disk")).count()
                == 2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void confirmedDisksLoseNothing() {
    assertThat(cluster.runCommand("node", "list").err())
        .containsSubsequence("node confirm-disk 1", "node confirm-disk 2", "node remove 3 --lost");

    assertThat(cluster.runCommand("node", "confirm-disk", "1").err()).contains("is confirmed");
    assertThat(cluster.runCommand("node", "confirm-disk", "2").err()).contains("is confirmed");

    assertOriginalResults();
    assertThat(cluster.runCommand("node", "confirm-disk", "2").err()).contains("needs no");
    // The proven majority shows that this epoch lacks no key.
    cluster.client.getAdmin().removeLostNode(3);
    assertOriginalResults();
    assertThat(table.write(INCREMENT, keys.getKey("new")).isApplied()).isTrue();

    cluster.processes.killNode(2);
    cluster.processes.wipeDisk(2);
    cluster.processes.startNode(2);
    var refusal = cluster.runCommand("node", "confirm-disk", "2");
    assertThat(refusal.err()).contains("old, empty or damaged");
    assertThat(refusal.exitCode()).isNotZero();
  }

  @Test
  void declaredLossKeepsKnownKeysAndReportsOthersAsUnknown() {
    cluster.client.getAdmin().removeLostNode(3);

    assertThatThrownBy(() -> table.write(INCREMENT, keys.getKey("new")))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("declared lost");
    assertThat(postIncrement("new")).startsWith("504 ").contains("declared lost");
    assertOriginalResults();

    assertThat(cluster.runCommand("table", "key-horizon", "stock", "--reset").exitCode()).isZero();
    // The key's time is later than the reset's even if this clock is slightly behind the cluster's.
    assertThat(
            table
                .write(INCREMENT, IdempotencyKeys.formatKey(Instant.now().plusSeconds(1), "later"))
                .isApplied())
        .isTrue();
    assertThat(postIncrement("new")).startsWith("504 ");
  }

  private void assertOriginalResults() {
    assertThat(writeAllKeys()).isEqualTo(originalResults);
    assertThat(postIncrement("old")).startsWith("200 ").isEqualTo(originalHttpResult);
    assertThat(table.lookupRow(ROW_KEY).orElseThrow().row().getValue("generation"))
        .isEqualTo(KEY_COUNT + 1);
  }

  private List<WriteResult> writeAllKeys() {
    var results =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> table.writeAsync(INCREMENT, keys.getKey("key-" + key)))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  /** Returns the status code and the body. */
  private String postIncrement(String key) {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://"
                        + cluster.processes.getNode(1).getHttpAddress()
                        + "/v1/tables/stock/write"))
            .header("Idempotency-Key", keys.getKey(key))
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"op\":\"update\",\"key\":{\"id\":1},\"add\":{\"generation\":1}}"))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response =
          http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
      return response.statusCode() + " " + response.body();
    }
  }
}
