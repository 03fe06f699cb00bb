package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from a table whose changes are not yet due for tiering. */
class LiveRestoreScenarioTest {
  private static final int ROW_COUNT = 20;

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("tiering.interval", "1h"));
  private final Lodestar client = cluster.startClient(Duration.ofSeconds(20)).client();
  private final Admin admin = client.getAdmin();

  @Test
  void copyHasUntieredChangesAndAddedColumn() {
    writeRows(createSource(3), 0);
    await(admin.addColumnAsync("source", Column.parse("note STRING")));
    assertThat(await(admin.restoreTableAsync("copy", "source", null, 0)).schema().hasColumn("note"))
        .isTrue();
    assertThat(countRows("copy")).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyEvaluatesOnlyKeysFromOneMinuteAfterTheRestore(boolean isEmpty) {
    var keys = new TimedKeys(simulation::getTrueTimeMicros);
    Write write = Write.upsert(Row.of("id", 1));
    Table source = createSource(3);
    String oldKey = keys.getKey("old");
    if (!isEmpty) {
      await(source.writeAsync(write, oldKey));
    }
    await(admin.restoreTableAsync("copy", "source", null, 0));
    Table copy = await(client.openTableAsync("copy"));

    assertThatThrownBy(() -> await(copy.writeAsync(write, oldKey)))
        .hasStackTraceContaining("the table was restored");
    simulation.runFor(Duration.ofSeconds(61));
    assertThat(await(copy.writeAsync(write, keys.getKey("new"))).isApplied()).isTrue();
  }

  @Test
  void copyAsOfTimeHasExactlyTheEarlierChangesDespiteControllerFailover() {
    Table source = createSource(3);
    writeRows(source, 0);
    Instant time = getCurrentTime();
    simulation.runFor(Duration.ofMillis(10));
    writeRows(source, ROW_COUNT);
    CompletableFuture<TableInfo> restore =
        admin.restoreTableAsync("copy", source.getInfo().uuid().toString(), time, 0);
    simulation.runFor(Duration.ofMillis(300));
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    leader.kill();
    leader.start();
    await(restore);
    assertThat(countRows("copy")).isEqualTo(ROW_COUNT);
  }

  @Test
  void electionLeavesNoSecondCopy() {
    Table source = createSource(3);
    writeRows(source, 0);
    CompletableFuture<TableInfo> restore = admin.restoreTableAsync("copy", "source", null, 0);
    simulation.runUntil(
        "the first copy has an object",
        SimulatedCluster.TIMEOUT,
        () -> listTableDirectories().size() == 2);
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    leader.kill();
    leader.start();

    TableInfo copy = await(restore);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(listTableDirectories())
        .containsExactlyInAnyOrder(source.getInfo().uuid().toString(), copy.uuid().toString());
    assertThat(countRows("copy")).isEqualTo(ROW_COUNT);
  }

  @Test
  void restoreThatAwaitsTieringSurvivesItsClientAndRestart() {
    writeRows(createSource(3), 0);
    cluster.getBlobs().setFaultInjector((_, location) -> location.contains("/changelog/"));
    SimulatedClient caller = cluster.startClient(SimulatedCluster.TIMEOUT);
    caller.client().getAdmin().restoreTableAsync("copy", "source", null, 0);
    simulation.runFor(Duration.ofSeconds(5));

    caller.process().kill();
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(countRows("copy")).isEqualTo(ROW_COUNT);
  }

  @Test
  void futureTimeIsRefused() {
    writeRows(createSource(3), 0);
    Instant time = getCurrentTime().plusSeconds(3600);
    assertThatThrownBy(() -> await(admin.restoreTableAsync("copy", "source", time, 0)))
        .hasMessageContaining("future");
  }

  @Test
  void restoreFailsIfChangesCannotBeTiered() {
    writeRows(createSource(3), 0);
    cluster.getBlobs().setFaultInjector((_, location) -> location.contains("/changelog/"));
    assertThatThrownBy(() -> await(admin.restoreTableAsync("copy", "source", null, 0)))
        .hasMessageContaining("the history of table 'source' still lacks offsets 0..");

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(listTableDirectories()).as("the tables after a restart").hasSize(1);
  }

  @Test
  void bucketWithoutLeaderAllowsOnlyTheTieredChanges() {
    Table source = createSource(1);
    writeRows(source, 0);
    await(admin.restoreTableAsync("tiered", "source", null, 0));
    writeRows(source, ROW_COUNT);
    cluster.findLeader(source.getInfo().getGroupId(0)).orElseThrow().kill();
    assertThatThrownBy(() -> await(admin.restoreTableAsync("copy", "source", null, 0)))
        .hasMessageContaining("--tiered-only");
    var options = new RestoreOptions(null, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false);
    TableInfo copy = await(admin.restoreTableAsync("copy", "source", options));
    HistoryReader reader = new BlobChecker(cluster, copy).getReader();
    assertThat(reader.findMarker(copy.uuid()).tieredOffsets())
        .isEqualTo(reader.findMarker(source.getInfo().uuid()).tieredOffsets());
  }

  private List<String> listTableDirectories() {
    return Streams.stream(cluster.getBlobs().openStore().list("tables"))
        .map(name -> name.split("/", 3)[1])
        .distinct()
        .toList();
  }

  private Table createSource(int replicaCount) {
    Table table =
        await(
            client.createTableAsync(
                TableSpec.of("source", Schema.parse("id INT", "id"))
                    .withBucketCount(3)
                    .withReplicaCount(replicaCount)));
    cluster.pollUntil(
        "the table has a marker",
        () ->
            new BlobChecker(cluster, table.getInfo()).getReader().findMarker(table.getInfo().uuid())
                != null);
    return table;
  }

  private void writeRows(Table table, int firstId) {
    for (int id = firstId; id < firstId + ROW_COUNT; id++) {
      await(table.writeAsync(Write.upsert(Row.of("id", id))));
    }
  }

  private long countRows(String tableName) {
    Table table = await(client.openTableAsync(tableName));
    return IntStream.range(0, 2 * ROW_COUNT)
        .filter(id -> await(table.lookupRowAsync(Row.of("id", id))).isPresent())
        .count();
  }

  private Instant getCurrentTime() {
    return Timestamps.toInstant(getContext(client).getLoop().getCurrentTimeMicros());
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil("the call ends", Duration.ofMinutes(6), future::isDone);
    return future.join();
  }
}
