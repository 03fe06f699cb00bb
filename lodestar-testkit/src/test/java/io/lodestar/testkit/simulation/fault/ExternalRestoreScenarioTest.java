package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import io.lodestar.client.Admin;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from another cluster's running table, and from the runbook's backup. */
class ExternalRestoreScenarioTest extends RestoreScenario {
  private final MemoryFileIO backup = new MemoryFileIO();
  private SimulatedCluster target;
  private Admin targetAdmin;

  /** The target's simulation stands still while the source's runs. */
  @ParameterizedTest
  @ValueSource(strings = {"purge", "expiry", "column"})
  void sourceClusterKeepsBorrowedFilesUntilTheyAreCopied(String change) {
    startTarget(cluster.getBlobs());
    stallBackgroundCopies();
    TableInfo copy = awaitTarget(restoreOnTarget(1));
    assertThat(newChecker(copy).getHead().countBorrowedBytes()).isPositive();

    switch (change) {
      case "purge" -> await(admin.dropAndPurgeTableAsync("source"));
      case "expiry" ->
          await(admin.setTableOptionsAndExpireHistoryAsync("source", Map.of("retention", "1s")));
      default -> await(admin.addColumnAsync("source", Column.parse("note STRING")));
    }
    if (!change.equals("purge")) {
      writeRows(20);
    }
    simulation.runFor(Duration.ofSeconds(15));

    repairStore();
    target.pollUntil(
        "the copy owns its files", () -> newChecker(copy).getHead().countBorrowedBytes() == 0);
    if (!change.equals("purge")) {
      await(admin.dropAndPurgeTableAsync("source"));
    }
    target.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.pollUntil("the source is purged", () -> countDataFiles(source.getInfo()) == 0);
    assertThat(newChecker(copy).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void backupOfPartlyLinkedRestoreIsNotRestorable(int markerCount) {
    await(admin.dropTableAsync("source"));
    CompletableFuture<TableInfo> restore = admin.restoreTableAsync("source", "source", null, 0);
    simulation.runUntil(
        "the restore has its markers",
        SimulatedCluster.TIMEOUT,
        () -> hasRestoreObject(ObjectNames.getMarkerName(markerCount)));
    writeBackup(
        () -> {
          await(restore);
          completeRestores();
        });
    startTarget(backup);

    assertThatThrownBy(
            () ->
                awaitTarget(
                    targetAdmin.restoreTableAsync(
                        "copy", restore.join().uuid().toString(), null, 1)))
        .hasMessageContaining("no history");
    assertThat(awaitTarget(targetAdmin.listRestorableTablesAsync()))
        .extracting(RestorableTable::uuid)
        .containsExactly(source.getInfo().uuid());
    verifyRestoreFromBackup();
  }

  @Test
  void backupHasTableThatIsPurgedWhileItRuns() {
    writeBackup(
        () -> {
          await(admin.dropAndPurgeTableAsync("source"));
          cluster.pollUntil(
              "the markers are deleted", () -> copyObjects(/* areMarkers= */ true).isEmpty());
          simulation.runFor(Duration.ofSeconds(1));
        });
    startTarget(backup);

    verifyRestoreFromBackup();
    cluster.pollUntil("the source is purged", () -> countDataFiles(source.getInfo()) == 0);
  }

  @Test
  void unreadableTableIsListedWithItsError() {
    TableInfo damaged = await(admin.restoreTableAsync("damaged", "source", null, 0));
    completeRestores();
    writeBackup(() -> {});
    backup
        .getObjects()
        .keySet()
        .removeIf(location -> location.contains(damaged.uuid() + "/metadata/"));
    startTarget(backup);

    assertThat(awaitTarget(targetAdmin.listRestorableTablesAsync()))
        .extracting(RestorableTable::name, table -> table.toString().contains(".head"))
        .containsExactly(tuple("damaged", true), tuple("source", false));
  }

  @Test
  void markerThatArrivesAfterThePurgeRevivesNoTable() {
    Map<String, byte[]> objects = Map.copyOf(cluster.getBlobs().getObjects());
    await(admin.dropAndPurgeTableAsync("source"));
    cluster.pollUntil(
        "the markers are deleted", () -> copyObjects(/* areMarkers= */ true).isEmpty());
    cluster
        .getBlobs()
        .getObjects()
        .putAll(Maps.filterKeys(objects, location -> location.matches(".*/(commits|names)/.*")));
    startTarget(cluster.getBlobs());

    assertThat(awaitTarget(targetAdmin.listRestorableTablesAsync())).isEmpty();
    assertThatThrownBy(() -> awaitTarget(restoreOnTarget(1))).hasMessageContaining("no history");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void restoreIgnoresCopyOfStoreThatLacksNewestCommits(int staleNodeId) {
    startTarget(cluster.getBlobs());
    awaitTarget(
        targetAdmin.createTableAsync(
            TableSpec.of("idle", Schema.parse("id INT", "id")).withBucketCount(1)));
    target.getSimulation().runFor(Duration.ofSeconds(10));
    backup.getObjects().putAll(cluster.getBlobs().getObjects());
    target.getNode(staleNodeId).mountBlobs(backup);
    writeRows(1);
    simulation.runFor(Duration.ofSeconds(2));

    TableInfo copy = awaitTarget(restoreOnTarget(0));
    assertThat(Arrays.stream(newChecker(copy).getHead().tiered().offsets()).sum()).isEqualTo(90);
  }

  @Test
  void restoreOfExternalTableWaitsForStoreThatRefusesWrites() {
    startTarget(cluster.getBlobs());
    awaitTarget(
        targetAdmin.createTableAsync(
            TableSpec.of("idle", Schema.parse("id INT", "id")).withBucketCount(1)));
    target.getSimulation().runFor(Duration.ofSeconds(10));
    refuseWrites();

    CompletableFuture<TableInfo> restore = restoreOnTarget(0);
    target.getSimulation().runFor(Duration.ofMinutes(2));
    repairStore();

    assertThat(newChecker(awaitTarget(restore)).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  @Test
  void purgeTaskKeepsFilesWhosePinTheLeaderHasMissed() {
    TableInfo table = source.getInfo();
    BlobChecker checker = newChecker(table);
    new ExternalPins(checker.getReader().getStore().getTable(table.uuid()))
        .writePin(new UUID(0, 1), null);

    assertThatThrownBy(
            () ->
                new PurgeTask(table.name(), table.uuid(), /* keepsFiles= */ false)
                    .run(checker.getReader(), 0))
        .hasMessageContaining("pins");
    assertThat(checker.listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  private void verifyRestoreFromBackup() {
    TableInfo copy = awaitTarget(restoreOnTarget(1));
    assertThat(new BlobChecker(target, copy).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  /** Follows the runbook, and runs {@code interruption} after its first step. */
  private void writeBackup(Runnable interruption) {
    Map<String, byte[]> markers = copyObjects(/* areMarkers= */ true);
    interruption.run();
    backup.getObjects().putAll(copyObjects(/* areMarkers= */ false));
    backup.getObjects().putAll(markers);
  }

  private Map<String, byte[]> copyObjects(boolean areMarkers) {
    return Map.copyOf(
        Maps.filterKeys(
            cluster.getBlobs().getObjects(),
            location ->
                location.matches(".*/(tables|names)/.*")
                    && location.contains("/commits/") == areMarkers));
  }

  private void startTarget(MemoryFileIO blobs) {
    target = new SimulatedCluster(new Simulation(1000), 3, SETTINGS, blobs);
    targetAdmin = target.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
  }

  private <T> T awaitTarget(CompletableFuture<T> future) {
    return target.getSimulation().await("the call ends", SimulatedCluster.TIMEOUT, future);
  }

  private CompletableFuture<TableInfo> restoreOnTarget(int replicaCount) {
    var options =
        new RestoreOptions(
            null, replicaCount, /* tieredOnly= */ true, /* skipsOldHistory= */ false);
    return targetAdmin.restoreTableAsync("copy", "source", options);
  }
}
