package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.bytes.RetainedArrays;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileInfo;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** The sizes of tiered files and of replicas' states. */
class WideTableScenarioTest {
  private static final int MAX_STATE_BYTES = 4096;
  private static final Schema SCHEMA =
      Schema.parse(
          IntStream.range(1, Limits.MAX_COLUMN_COUNT - 1)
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
    Lodestar client = createTable(cluster, SCHEMA);
    Table table = awaitResult(client.openTableAsync("wide"));
    byte[] value = new byte[1_000_000];
    new SplittableRandom(1).nextBytes(value);
    for (int id = 1; id <= rowCount; id++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", id).withValue("c" + id, value))));
    }

    assertThat(awaitTieredFiles(cluster, rowCount)).hasSize(2);
  }

  /** Each file costs two calls to the controller, which would otherwise limit the throughput. */
  @Test
  void backlogOfManyTimesTheTieringSizeTakesFewFiles() {
    var cluster =
        new SimulatedCluster(
            simulation, 1, Map.of("controller.replicas", "1", "tiering.size", "4KiB"));
    Table table =
        awaitResult(
            createTable(cluster, Schema.parse("id INT, c BYTES", "id")).openTableAsync("wide"));
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    for (int id = 0; id < 300; id++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", id).withValue("c", new byte[3000]))));
    }
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    assertThat(awaitTieredFiles(cluster, 300).size()).isBetween(1, 5);
  }

  @Test
  void idleLeaderRetainsNoRequestInItsEvaluator() throws IllegalAccessException {
    var cluster = new SimulatedCluster(simulation, 1, Map.of("controller.replicas", "1"));
    Lodestar client = createTable(cluster, Schema.parse("id INT, c BYTES", "id"));
    Table table = awaitResult(client.openTableAsync("wide"));
    for (int count = 0; count < 2; count++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", 1).withValue("c", new byte[50_000]))));
    }

    Bucket bucket = cluster.getNode(1).listBuckets().getFirst();
    Object evaluator =
        FieldSupport.EXTRACTION.fieldValue("role.leader.evaluator", Object.class, bucket);
    assertThat(RetainedArrays.countBytes(evaluator)).isLessThan(1000);
  }

  @Test
  void replicaStoresNoColumnThatTheTableWasCreatedWith() {
    assertThat(measureReplicaState(SCHEMA, 1)).isLessThan(MAX_STATE_BYTES);
  }

  /** Each replica stores the added columns twice: at the start of its log, and with its index. */
  @Test
  void replicasShareOneCopyOfManyAddedColumns() throws IllegalAccessException {
    int bucketCount = 16;
    var cluster =
        new SimulatedCluster(
            simulation, 1, Map.of("controller.replicas", "1", "wal.retained-size", "0"));
    cluster.awaitHealthy();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    TableSpec spec = TableSpec.of("wide", Schema.parse("id INT", "id"));
    awaitResult(client.createTableAsync(spec.withBucketCount(bucketCount).withReplicaCount(1)));
    for (int index = 0; index < 250; index++) {
      awaitResult(
          client.getAdmin().addColumnAsync("wide", Column.parse("a%0127d INT".formatted(index))));
    }
    Table table = awaitResult(client.openTableAsync("wide"));
    for (int id = 0; id < 10 * bucketCount; id++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", id))));
    }
    SimulatedNode node = cluster.getNode(1);
    cluster.pollUntil(
        "half of the logs are cut",
        () ->
            node.listBuckets().stream()
                    .filter(each -> each.getChangelog().getHotStartOffset() > 0)
                    .count()
                >= bucketCount / 2);
    assertThat(measureStoredStates(node) / bucketCount).isLessThan(16 << 10);

    node.kill();
    node.start();
    cluster.awaitHealthy();
    assertThat(measureStoredStates(node) / bucketCount).isLessThan(16 << 10);
    assertThat(awaitResult(table.lookupRowAsync(Row.of("id", 1)))).isPresent();
  }

  private static long measureStoredStates(SimulatedNode node) throws IllegalAccessException {
    return RetainedArrays.countBytes(
        node.listBuckets().stream()
            .flatMap(
                bucket ->
                    Stream.of("replica.log.state.snapshot", "rows.index.durableState")
                        .map(
                            path -> FieldSupport.EXTRACTION.fieldValue(path, Object.class, bucket)))
            .toArray());
  }

  /** Returns the length of the state at the start of a replica's log, which stays in the heap. */
  private int measureReplicaState(Schema initialSchema, int addedColumnCount) {
    var cluster =
        new SimulatedCluster(
            simulation, 1, Map.of("controller.replicas", "1", "wal.retained-size", "0"));
    Lodestar client = createTable(cluster, initialSchema);
    for (int index = 0; index < addedColumnCount; index++) {
      awaitResult(
          client.getAdmin().addColumnAsync("wide", Column.parse("a%0127d BYTES".formatted(index))));
    }
    Table table = awaitResult(client.openTableAsync("wide"));
    Row row = Row.of("id", 1).withValue("a%0127d".formatted(0), new byte[100_000]);
    for (int count = 0; count < 3; count++) {
      awaitResult(table.writeAsync(Write.upsert(row)));
    }
    Bucket bucket = cluster.getNode(1).listBuckets().getFirst();
    cluster.pollUntil("the log is cut", () -> bucket.getChangelog().getHotStartOffset() > 0);
    return bucket.getReplica().getLogStart().payload().length;
  }

  private static List<String> awaitTieredFiles(SimulatedCluster cluster, int rowCount) {
    Bucket bucket = cluster.getNode(1).listBuckets().getFirst();
    cluster.pollUntil(
        "all rows are tiered", () -> bucket.getChangelog().getTieredOffset() == rowCount);
    return Streams.stream(cluster.getBlobs().listPrefix("memory://"))
        .map(FileInfo::location)
        .filter(location -> location.contains("/changelog/"))
        .toList();
  }

  private Lodestar createTable(SimulatedCluster cluster, Schema schema) {
    cluster.awaitHealthy();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    TableSpec spec = TableSpec.of("wide", schema).withBucketCount(1).withReplicaCount(1);
    awaitResult(client.getAdmin().createTableAsync(spec));
    return client;
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
