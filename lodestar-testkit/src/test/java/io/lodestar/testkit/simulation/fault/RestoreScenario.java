package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;

/** A cluster whose table {@code source} has compacted files and bases, for restore scenarios. */
abstract class RestoreScenario {
  static final Duration DROP_RETENTION = Duration.ofMinutes(15);
  static final Map<String, String> SETTINGS =
      Map.of(
          "history.drop-retention",
          DROP_RETENTION.toSeconds() + "s",
          "tiering.interval",
          "500ms",
          "history.compaction-interval",
          "1s",
          "history.base-interval",
          "2s",
          "history.plan-lifetime",
          "2s",
          "controller.snapshot-entries",
          "3");

  final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, SETTINGS);
  final Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
  final Admin admin = client.getAdmin();
  Table source;
  long[] endOffsets;
  List<String> expectedChanges;

  @BeforeEach
  void writeHistory() {
    source =
        await(
            client.createTableAsync(
                TableSpec.of("source", Schema.parse("id INT, amount INT", "id"))
                    .withBucketCount(2)));
    writeRows(8);
    simulation.runFor(Duration.ofSeconds(4));
    endOffsets = newChecker(source.getInfo()).getHead().tiered().offsets();
    expectedChanges = newChecker(source.getInfo()).listChanges(endOffsets);
    assertThat(expectedChanges).hasSize(80);
  }

  SimulatedNode getControllerLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }

  SimulatedNode findControllerFollower() {
    return cluster.getNode(getControllerLeader().getId() % 3 + 1);
  }

  Admin startAdmin(SimulatedNode firstNode) {
    return cluster.startClient(SimulatedCluster.TIMEOUT, firstNode).client().getAdmin();
  }

  void loseOtherControllers(SimulatedNode survivor) {
    List<SimulatedNode> lost =
        cluster.getNodes().stream().limit(3).filter(node -> !node.equals(survivor)).toList();
    lost.forEach(SimulatedNode::destroy);
    simulation.getNetwork().resetConnections(survivor.getHostName(), 1);
    simulation.getNetwork().heal();
    for (SimulatedNode node : lost) {
      await(
          getContext(cluster.startClient(SimulatedCluster.TIMEOUT, survivor).client())
              .call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(node.getId(), true)));
    }
  }

  boolean hasRestoreObject(String suffix) {
    return cluster.getBlobs().getObjects().keySet().stream()
        .anyMatch(
            location ->
                location.endsWith(suffix)
                    && !location.contains(source.getInfo().uuid().toString()));
  }

  void restartNodes(Set<SimulatedNode> nodes, SimulatedClient caller) {
    caller.process().kill();
    nodes.forEach(node -> node.cutPower(true));
    nodes.forEach(SimulatedNode::start);
    nodes.clear();
  }

  Optional<TableInfo> findTable(String name) {
    return cluster
        .getNode(1)
        .findMetadata()
        .map(metadata -> metadata.findTable(name))
        .map(TableMetadata::info);
  }

  /** Background copies have the stamp of a commit, and those before the creation have 0. */
  void stallBackgroundCopies() {
    stallCopies(location -> !location.contains("/000000000000-"));
  }

  private void stallCopies(Predicate<String> locationFilter) {
    String sourceUuid = source.getInfo().uuid().toString();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) ->
                operation == Operation.WRITE
                    && location.endsWith(".parquet")
                    && !location.contains(sourceUuid)
                    && locationFilter.test(location));
  }

  TableInfo restoreWithStalledCopy(String name, String sourceName) {
    stallBackgroundCopies();
    TableInfo copy = await(admin.restoreTableAsync(name, sourceName, null, 0));
    assertThat(newChecker(copy).getHead().countBorrowedBytes()).isPositive();
    return copy;
  }

  void completeRestores() {
    repairStore();
    for (int second = 0; !await(admin.listIncompleteRestoresAsync()).isEmpty(); second++) {
      assertThat(second).isLessThan(120);
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  void verifyCopy(TableInfo copy) {
    BlobChecker checker = newChecker(copy);
    checker.checkHistory();
    assertThat(checker.getHead().countBorrowedBytes()).isZero();
    assertThat(checker.listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  void writeRows(int secondCount) {
    for (int index = 0; index < 10 * secondCount; index++) {
      await(source.writeAsync(Write.upsert(Row.of("id", index % 10).withValue("amount", index))));
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  long countDataFiles(TableInfo table) {
    return cluster.getBlobs().getObjects().keySet().stream()
        .filter(location -> location.contains(table.uuid() + "/") && location.endsWith(".parquet"))
        .count();
  }

  BlobChecker newChecker(TableInfo table) {
    return new BlobChecker(cluster, table);
  }

  @CanIgnoreReturnValue
  <T> T await(CompletableFuture<T> future) {
    return simulation.await("the call ends", SimulatedCluster.TIMEOUT, future);
  }

  /** Returns a restore that stays in {@code preparing} until the store accepts its files. */
  CompletableFuture<TableInfo> startStalledRestore(Admin caller, int replicaCount) {
    stallCopies(_ -> true);
    CompletableFuture<TableInfo> restore =
        caller.restoreTableAsync("copy", "source", null, replicaCount);
    simulation.runUntil(
        "the restore has a commit", SimulatedCluster.TIMEOUT, () -> hasRestoreObject(".head"));
    return restore;
  }

  TableStore openSourceStore() {
    return new HistoryStore(cluster.getBlobs().openStore(), 0).getTable(source.getInfo().uuid());
  }

  void refuseWrites() {
    cluster.getBlobs().setFaultInjector((operation, _) -> operation == Operation.WRITE);
  }

  void repairStore() {
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
  }
}
