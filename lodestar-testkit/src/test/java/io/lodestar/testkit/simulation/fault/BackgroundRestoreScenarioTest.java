package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import io.lodestar.client.Row;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restored table borrows older history while its source changes. The simulated store fails the
 * test as soon as a node deletes a borrowed file.
 */
class BackgroundRestoreScenarioTest extends RestoreScenario {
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
}
