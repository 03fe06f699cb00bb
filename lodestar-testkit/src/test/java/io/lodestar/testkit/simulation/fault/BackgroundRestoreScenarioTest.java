package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restored table borrows older history while its source changes. The simulated store fails the
 * test as soon as a node deletes a borrowed file.
 */
class BackgroundRestoreScenarioTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "tiering.interval", "500ms",
          "history.compaction-interval", "1s",
          "history.base-interval", "2s",
          "history.plan-lifetime", "2s",
          "controller.snapshot-entries", "3");

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, SETTINGS);
  private final Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
  private final Admin admin = client.getAdmin();
  private Table source;
  private long[] endOffsets;
  private List<String> expectedChanges;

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

  @Test
  void pinOutlastsRetentionCollectionAndRestarts() {
    TableInfo copy = restoreWithStalledCopy("copy", "source");
    assertThat(await(await(client.openTableAsync("copy")).lookupRowAsync(Row.of("id", 1))))
        .isPresent();
    await(admin.setTableOptionsAndExpireHistoryAsync("source", Map.of("retention", "1s")));
    cluster.getNodes().forEach(node -> node.cutPower(true));
    cluster.getNodes().forEach(SimulatedNode::start);
    writeRows(20);

    assertThat(newChecker(source.getInfo()).getHead().earliestOffsets()[0])
        .isGreaterThan(endOffsets[0]);
    assertThat(newChecker(copy).listChanges(endOffsets)).isEqualTo(expectedChanges);
    assertThat(await(admin.listIncompleteRestoresAsync()))
        .singleElement()
        .satisfies(
            restore -> {
              assertThat(restore.state()).isEqualTo(IncompleteRestore.State.SERVING);
              assertThat(restore.pinned()).isTrue();
              assertThat(restore.remainingBytes()).isPositive();
              assertThat(restore.error()).contains("injected");
            });

    // The idle source must collect what the pin kept.
    simulation.runFor(Duration.ofSeconds(15));
    long pinnedCount = countDataFiles(source.getInfo());
    completeRestores();
    cluster.pollUntil(
        "the source collects the pinned files",
        () -> countDataFiles(source.getInfo()) < pinnedCount);
    verifyCopy(copy);
  }

  @Test
  void purgeWaitsForTheRestoreOfAnIncompleteRestore() {
    TableInfo first = restoreWithStalledCopy("first", "source");
    TableInfo second = restoreWithStalledCopy("second", "first");
    await(admin.dropAndPurgeTableAsync("source"));
    await(admin.dropAndPurgeTableAsync("first"));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(newChecker(second).listChanges(endOffsets)).isEqualTo(expectedChanges);
    assertThat(await(admin.listRestorableTablesAsync()))
        .extracting(RestorableTable::name)
        .containsExactly("second");
    assertThatThrownBy(() -> await(admin.restoreTableAsync("third", "source", null, 0)))
        .hasMessageContaining("no history");

    completeRestores();
    cluster.pollUntil(
        "both purges complete",
        () -> countDataFiles(source.getInfo()) + countDataFiles(first) == 0);
    verifyCopy(second);
  }

  @Test
  void droppedIncompleteRestoreKeepsItsPinAndStaysRestorable() {
    TableInfo dropped = restoreWithStalledCopy("dropped", "source");
    await(admin.dropTableAsync("dropped"));
    await(admin.dropAndPurgeTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(await(admin.listIncompleteRestoresAsync()))
        .extracting(IncompleteRestore::state)
        .containsExactly(IncompleteRestore.State.DROPPED);

    TableInfo copy = await(admin.restoreTableAsync("copy", "dropped", null, 0));
    await(
        getContext(client)
            .call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable("dropped", dropped.uuid())));
    completeRestores();

    cluster.pollUntil("the source is purged", () -> countDataFiles(source.getInfo()) == 0);
    verifyCopy(copy);
  }

  /** Each kill follows the next object with {@code suffix} that the restore writes. */
  @ParameterizedTest
  @ValueSource(strings = {".head", ".result", "/commits/"})
  void restoreContinuesWithoutItsClientThroughElections(String suffix) {
    String sourceUuid = source.getInfo().uuid().toString();
    List<String> written = new ArrayList<>();
    Set<SimulatedNode> killed = new HashSet<>();
    SimulatedClient caller = cluster.startClient(SimulatedCluster.TIMEOUT);
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation != Operation.WRITE_RESPONSE
                  || !location.contains("/tables/")
                  || location.contains(sourceUuid)
                  || written.contains(location)) {
                return false;
              }
              written.add(location);
              if (location.contains(suffix) && written.size() < 60 && killed.isEmpty()) {
                cluster.findLeader(GroupIds.CONTROLLER).ifPresent(killed::add);
                simulation.schedule(Duration.ZERO, () -> restartNodes(killed, caller));
              }
              return false;
            });
    caller.client().getAdmin().restoreTableAsync("copy", "source", null, 0);
    cluster.pollUntil("the copy exists", () -> findTable("copy").isPresent());
    TableInfo copy = findTable("copy").orElseThrow();
    completeRestores();

    assertThat(written).anyMatch(location -> location.contains(suffix));
    assertThat(written).allMatch(location -> location.contains(copy.uuid().toString()));
    verifyCopy(copy);
  }

  @Test
  void restoreWaitsThroughBlobOutage() {
    CompletableFuture<TableInfo> restore = admin.restoreTableAsync("copy", "source", null, 0);
    simulation.runUntil(
        "the restore has a commit", SimulatedCluster.TIMEOUT, () -> hasRestoreObject(".head"));
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(await(admin.listIncompleteRestoresAsync()))
        .extracting(IncompleteRestore::state)
        .containsExactly(IncompleteRestore.State.PREPARING);

    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    TableInfo copy = await(restore);
    completeRestores();
    verifyCopy(copy);
  }

  @Test
  void refusedRestoreLeavesNeitherFilesNorPin() {
    assertThatThrownBy(() -> await(admin.restoreTableAsync("copy", "source", null, 4)))
        .hasMessageContaining("needs 4 running storage nodes");
    await(admin.dropAndPurgeTableAsync("source"));

    cluster.pollUntil(
        "no table has objects",
        () -> Iterables.isEmpty(cluster.getBlobs().openStore().list("tables")));
  }

  @Test
  void forcedRecoveryDeletesNothingOfTheTableThatItForgets() {
    SimulatedNode survivor = findControllerFollower();
    CompletableFuture<TableInfo> restore =
        startAdmin(getControllerLeader()).restoreTableAsync("copy", "source", null, 2);
    simulation.runUntil(
        "the restore has two markers",
        SimulatedCluster.TIMEOUT,
        () -> hasRestoreObject(ObjectNames.getMarkerName(2)));
    cluster.partitionFromNodes(survivor);
    TableInfo forgotten = await(restore);
    simulation.runFor(Duration.ofSeconds(20));
    loseOtherControllers(survivor);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(await(startAdmin(survivor).listRestorableTablesAsync()))
        .extracting(RestorableTable::name, RestorableTable::state)
        .contains(tuple("copy", RestorableTable.State.EXTERNAL));
    assertThat(await(startAdmin(survivor).listIncompleteRestoresAsync())).isEmpty();
    verifyCopy(forgotten);
  }

  @Test
  void pinThatForcedRecoveryLosesIsTakenAgain() {
    cluster.addNode();
    cluster.awaitHealthy();
    SimulatedNode survivor = findControllerFollower();
    cluster.partitionFromNodes(survivor);
    stallBackgroundCopies();
    TableInfo copy =
        await(startAdmin(getControllerLeader()).restoreTableAsync("copy", "source", null, 3));
    loseOtherControllers(survivor);
    simulation.runFor(Duration.ofSeconds(10));
    await(startAdmin(survivor).dropAndPurgeTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(newChecker(copy).getHead().countBorrowedBytes()).isPositive();
    assertThat(newChecker(copy).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  private SimulatedNode getControllerLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }

  private SimulatedNode findControllerFollower() {
    return cluster.getNode(getControllerLeader().getId() % 3 + 1);
  }

  private Admin startAdmin(SimulatedNode firstNode) {
    return cluster.startClient(SimulatedCluster.TIMEOUT, firstNode).client().getAdmin();
  }

  private void loseOtherControllers(SimulatedNode survivor) {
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

  private boolean hasRestoreObject(String suffix) {
    return cluster.getBlobs().getObjects().keySet().stream()
        .anyMatch(
            location ->
                location.endsWith(suffix)
                    && !location.contains(source.getInfo().uuid().toString()));
  }

  private void restartNodes(Set<SimulatedNode> nodes, SimulatedClient caller) {
    caller.process().kill();
    nodes.forEach(node -> node.cutPower(true));
    nodes.forEach(SimulatedNode::start);
    nodes.clear();
  }

  private Optional<TableInfo> findTable(String name) {
    return cluster
        .getNode(1)
        .findMetadata()
        .map(metadata -> metadata.findTable(name))
        .map(TableMetadata::info);
  }

  /** Background copies have the stamp of a commit, and those before the creation have 0. */
  private void stallBackgroundCopies() {
    String sourceUuid = source.getInfo().uuid().toString();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) ->
                operation == Operation.WRITE
                    && location.endsWith(".parquet")
                    && !location.contains(sourceUuid)
                    && !location.contains("/000000000000-"));
  }

  private TableInfo restoreWithStalledCopy(String name, String sourceName) {
    stallBackgroundCopies();
    TableInfo copy = await(admin.restoreTableAsync(name, sourceName, null, 0));
    assertThat(newChecker(copy).getHead().countBorrowedBytes()).isPositive();
    return copy;
  }

  private void completeRestores() {
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    for (int second = 0; !await(admin.listIncompleteRestoresAsync()).isEmpty(); second++) {
      assertThat(second).isLessThan(120);
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private void verifyCopy(TableInfo copy) {
    BlobChecker checker = newChecker(copy);
    checker.checkHistory();
    assertThat(checker.getHead().countBorrowedBytes()).isZero();
    assertThat(checker.listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  private void writeRows(int secondCount) {
    for (int index = 0; index < 10 * secondCount; index++) {
      await(source.writeAsync(Write.upsert(Row.of("id", index % 10).withValue("amount", index))));
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private long countDataFiles(TableInfo table) {
    return cluster.getBlobs().getObjects().keySet().stream()
        .filter(location -> location.contains(table.uuid() + "/") && location.endsWith(".parquet"))
        .count();
  }

  private BlobChecker newChecker(TableInfo table) {
    return new BlobChecker(cluster, table);
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("the call ends", SimulatedCluster.TIMEOUT, future);
  }
}
