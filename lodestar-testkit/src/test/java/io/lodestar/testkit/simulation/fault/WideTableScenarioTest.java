package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.io.FileInfo;
import org.junit.jupiter.api.Test;

/** A table with the most columns. */
class WideTableScenarioTest {
  private static final Schema SCHEMA =
      Schema.parse(
          IntStream.range(1, Limits.MAX_COLUMN_COUNT)
              .mapToObj(column -> "c" + column + " BYTES")
              .collect(Collectors.joining(",", "id INT,", "")),
          "id");

  private final Simulation simulation = new Simulation(1);

  @Test
  void tieringEndsFileWhoseFooterIsFull() {
    int rowCount = 170;
    var cluster =
        new SimulatedCluster(
            simulation,
            1,
            Map.of(
                "controller.replicas",
                "1",
                "tiering.interval",
                "60s",
                "wal.segment-size",
                "8MiB",
                "index.memory",
                "64MiB"));
    cluster.awaitHealthy();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    awaitResult(
        client
            .getAdmin()
            .createTableAsync(TableSpec.of("wide", SCHEMA).withBucketCount(1).withReplicaCount(1)));
    Table table = awaitResult(client.openTableAsync("wide"));
    byte[] value = new byte[1_000_000];
    new SplittableRandom(1).nextBytes(value);
    for (int id = 1; id <= rowCount; id++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", id).withValue("c" + id, value))));
    }

    cluster.pollUntil(
        "all rows are tiered",
        () ->
            cluster.getNode(1).listBuckets().getFirst().getChangelog().getTieredOffset()
                == rowCount);

    assertThat(Streams.stream(cluster.getBlobs().listPrefix("memory://")).map(FileInfo::location))
        .filteredOn(location -> location.contains("/changelog/"))
        .hasSize(2);
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
