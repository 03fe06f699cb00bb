package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import io.lodestar.client.Admin;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore waits out temporary faults with its pin, and never deletes the last copy of rows. */
class PreparingRestoreScenarioTest extends RestoreScenario {
  @Test
  void restoreOfOwnTableStartsWhileStoreRefusesWrites() {
    await(admin.dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(5));
    refuseWrites();

    CompletableFuture<TableInfo> restore = admin.restoreTableAsync("copy", "source", null, 0);
    simulation.runFor(Duration.ofMinutes(6));

    assertThat(await(admin.listIncompleteRestoresAsync())).hasSize(1);
    completeRestores();
    verifyCopy(await(restore));
  }

  @Test
  void restoreAndPurgeUseOnlyThePrefixesOfEarlierReleases() {
    cluster
        .getBlobs()
        .setFaultInjector(
            (_, location) -> !location.matches(".*/(tables|names|clusters|members)(/.*)?"));

    assertThat(await(admin.listRestorableTablesAsync())).allMatch(table -> table.error() == null);
    TableInfo copy = await(admin.restoreTableAsync("copy", "source", null, 0));
    await(admin.dropAndPurgeTableAsync("source"));

    cluster.pollUntil("the source is purged", () -> countDataFiles(source.getInfo()) == 0);
    verifyCopy(copy);
  }

  @Test
  void restoreOfPurgedSourceWaitsForStoppedNode() {
    Admin caller = startAdmin(getControllerLeader());
    CompletableFuture<TableInfo> restore = startStalledRestore(caller, 0);
    await(caller.dropAndPurgeTableAsync("source"));
    SimulatedNode stopped = findControllerFollower();
    stopped.kill();
    repairStore();
    simulation.runFor(Duration.ofSeconds(30));

    assertPreparing(caller, "needs 3 running storage nodes");
    stopped.start();
    verifyCompletion(restore);
  }

  @Test
  void restoreWaitsWhileStoreRefusesWrites() {
    CompletableFuture<TableInfo> restore = startStalledRestore(admin, 0);
    cluster.getBlobs().setFaultInjector((operation, _) -> operation == Operation.WRITE);
    await(admin.dropAndPurgeTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(30));

    assertPreparing(admin, "injected WRITE failure");
    repairStore();
    verifyCompletion(restore);
  }

  @Test
  void restoreThatLosesItsNameKeepsTheRowsOfPurgedSource() {
    CompletableFuture<TableInfo> restore = startStalledRestore(admin, 0);
    await(admin.dropAndPurgeTableAsync("source"));
    await(
        admin.createTableAsync(
            TableSpec.of("copy", Schema.parse("id INT", "id")).withBucketCount(1)));
    repairStore();

    assertThatThrownBy(() -> await(restore))
        .hasMessageContainingAll("already exists", "dropped table");
    simulation.runFor(Duration.ofSeconds(20));
    DroppedTable kept = Iterables.getOnlyElement(await(admin.listDroppedTablesAsync()));
    assertThat(await(admin.listRestorableTablesAsync()))
        .extracting(RestorableTable::name, RestorableTable::uuid)
        .contains(tuple("copy", kept.uuid()));
    await(admin.dropTableAsync("copy"));
    assertThatThrownBy(() -> await(admin.restoreTableAsync("second", "copy", null, 0)))
        .hasMessageContainingAll("several tables", kept.uuid().toString());
    TableInfo second = await(admin.restoreTableAsync("second", kept.uuid().toString(), null, 0));
    assertThat(newChecker(second).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  @Test
  void missingSourceFileEndsRestoreAndDeletesItsCopy() {
    await(admin.dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getBlobs().getObjects().keySet().removeIf(location -> location.endsWith(".parquet"));

    assertThatThrownBy(() -> await(admin.restoreTableAsync("copy", "source", null, 0)))
        .hasMessageContaining("missing file");
    cluster.pollUntil("the copy is deleted", () -> !hasRestoreObject(".head"));
  }

  @Test
  void stalledRestoreDelaysOnlyTheExpiryOfItsSource() {
    await(
        admin.createTableAsync(
            TableSpec.of("other", Schema.parse("id INT", "id")).withBucketCount(1)));
    await(admin.dropTableAsync("source"));
    await(admin.dropTableAsync("other"));
    startStalledRestore(admin, 0);
    simulation.runFor(DROP_RETENTION.plusMinutes(1));

    assertThat(await(admin.listDroppedTablesAsync()))
        .extracting(DroppedTable::name)
        .containsExactly("source");
  }

  @Test
  void purgeCancelsPreparingRestore() {
    CompletableFuture<TableInfo> restore = startStalledRestore(admin, 0);

    cancelRestore();

    assertThatThrownBy(() -> await(restore)).hasMessageContaining("cancelled");
    cluster.pollUntil("the copy is deleted", () -> !hasRestoreObject(".head"));
    newChecker(source.getInfo()).checkHistory();
  }

  @Test
  void cancelledRestoreDoesNotStartAgainAfterElection() {
    SimulatedClient caller = cluster.startClient(SimulatedCluster.TIMEOUT);
    CompletableFuture<TableInfo> restore = startStalledRestore(caller.client().getAdmin(), 0);
    caller.process().pause();
    cancelRestore();
    repairStore();
    simulation.runFor(Duration.ofSeconds(10));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    caller.process().resume();

    assertThatThrownBy(() -> await(restore)).hasMessageContaining("cancelled");
    assertThat(findTable("copy")).isEmpty();
  }

  @Test
  void failedAttemptsDeleteTheirUploads() {
    CompletableFuture<TableInfo> restore = startStalledRestore(admin, 0);
    String directory =
        Iterables.getOnlyElement(await(admin.listIncompleteRestoresAsync())).uuid() + "/";
    Predicate<String> isCopy =
        location -> location.contains(directory) && location.endsWith(".parquet");
    // Each attempt uploads a file, and fails to verify it.
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> operation == Operation.READ && isCopy.test(location));
    simulation.runFor(Duration.ofSeconds(30));

    assertPreparing(admin, "injected READ failure");
    assertThat(cluster.getBlobs().getObjects().keySet()).noneMatch(isCopy);
    repairStore();
    verifyCompletion(restore);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreSurvivesForcedRecoveryAndLeavesOneCopy(boolean missesCommits) {
    SimulatedNode survivor = findControllerFollower();
    startStalledRestore(startAdmin(getControllerLeader()), 1);
    if (missesCommits) {
      cluster.partitionFromNodes(survivor);
    }
    simulation.runUntil(
        "the restore has two markers",
        SimulatedCluster.TIMEOUT,
        () -> hasRestoreObject(ObjectNames.getMarkerName(2)));
    loseOtherControllers(survivor);
    repairStore();

    cluster.pollUntil(
        "the copy exists", () -> survivor.findMetadata().orElseThrow().findTable("copy") != null);
    TableInfo copy = survivor.findMetadata().orElseThrow().findTable("copy").info();
    cluster.pollUntil(
        "the copy owns its files", () -> newChecker(copy).getHead().countBorrowedBytes() == 0);
    verifyCopy(copy);
    cluster.pollUntil(
        "no third table has objects",
        () ->
            Iterables.all(
                cluster.getBlobs().openStore().list("tables"),
                name ->
                    name.contains(copy.uuid().toString())
                        || name.contains(source.getInfo().uuid().toString())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "COPY"})
  void restoreThatLostItsNameBeforeForcedRecoveryEnds(String holderName) {
    SimulatedNode survivor = findControllerFollower();
    Admin caller = startAdmin(survivor);
    startStalledRestore(caller, 1);
    TableInfo holder =
        await(
            caller.createTableAsync(
                TableSpec.of(holderName, Schema.parse("id INT", "id")).withBucketCount(1)));
    simulation.runFor(Duration.ofSeconds(1));
    loseOtherControllers(survivor);
    repairStore();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(await(startAdmin(survivor).listIncompleteRestoresAsync())).isEmpty();
    assertThat(survivor.findMetadata().orElseThrow().findTable(holderName).info().uuid())
        .isEqualTo(holder.uuid());
  }

  @Test
  void restoreWhoseNameWasUsedBeforeForcedRecoveryIsRefused() {
    SimulatedNode survivor = findControllerFollower();
    Admin caller = startAdmin(survivor);
    startStalledRestore(caller, 1);
    await(
        caller.createTableAsync(
            TableSpec.of("copy", Schema.parse("id INT", "id")).withBucketCount(1)));
    await(caller.dropTableAsync("copy"));
    simulation.runFor(Duration.ofSeconds(1));
    loseOtherControllers(survivor);
    repairStore();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(survivor.findMetadata().orElseThrow().findTable("copy"))
        .as("the restored table")
        .isNull();
  }

  @Test
  void forcedRecoveryDiscardsUncommittedPurge() {
    await(admin.dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedNode survivor = getControllerLeader();
    Admin majority = startAdmin(findControllerFollower());
    cluster.runAtNextControllerEntry(() -> cluster.partitionFromNodes(survivor));
    SimulatedClient caller = cluster.startClient(SimulatedCluster.TIMEOUT, survivor);
    getContext(caller.client())
        .call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable("source", source.getInfo().uuid()));
    simulation.runFor(Duration.ofMillis(200));
    caller.process().kill();
    simulation.runFor(Duration.ofSeconds(150));
    assertThat(await(majority.listDroppedTablesAsync())).hasSize(1);

    loseOtherControllers(survivor);
    simulation.runFor(Duration.ofSeconds(20));

    TableInfo copy = await(startAdmin(survivor).restoreTableAsync("copy", "source", null, 1));
    assertThat(newChecker(copy).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  @Test
  void restoreReturnsOnlyOnceTheIndexesAreLoaded() {
    CompletableFuture<TableInfo> restore = admin.restoreTableAsync("copy", "source", null, 0);
    simulation.runUntil(
        "the copy exists", SimulatedCluster.TIMEOUT, () -> findTable("copy").isPresent());
    // The buckets first have leaders that cannot start their epochs, and then load their indexes.
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    simulation.runFor(Duration.ofSeconds(10));
    SimulatedNode leader = getControllerLeader();
    leader.kill();
    leader.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(restore).isNotDone();
    assertThat(await(admin.listIncompleteRestoresAsync()))
        .extracting(IncompleteRestore::state)
        .containsExactly(IncompleteRestore.State.PREPARING);
    repairStore();
    await(restore);
    Table copy = await(cluster.startClient(Duration.ofMillis(500)).client().openTableAsync("copy"));
    for (int id = 0; id < 10; id++) {
      assertThat(await(copy.lookupRowAsync(Row.of("id", id)))).isPresent();
    }
  }

  private void cancelRestore() {
    IncompleteRestore listed = Iterables.getOnlyElement(await(admin.listIncompleteRestoresAsync()));
    await(
        getContext(client)
            .call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable("copy", listed.uuid())));
  }

  private void assertPreparing(Admin caller, String expectedError) {
    IncompleteRestore listed =
        Iterables.getOnlyElement(await(caller.listIncompleteRestoresAsync()));
    assertThat(listed.state()).isEqualTo(IncompleteRestore.State.PREPARING);
    assertThat(listed.error()).contains(expectedError);
    assertThat(
            await(getContext(client).call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE)).problems())
        .extracting(HealthProblem::kind, HealthProblem::tables)
        .contains(tuple(HealthProblem.Kind.RESTORE_FAILING, List.of("copy")));
  }

  private void verifyCompletion(CompletableFuture<TableInfo> restore) {
    TableInfo copy = await(restore);
    completeRestores();
    verifyCopy(copy);
  }
}
