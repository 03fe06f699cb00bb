package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Row;
import io.lodestar.client.Write;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The store loses or damages the newest marker of an idle table, which a backup needs. */
class LostMarkerScenarioTest extends RestoreScenario {
  @Test
  void lostMarkerIsWrittenAgainWithoutAnyRead() {
    // The last collection reads the marker too.
    simulation.runFor(Duration.ofSeconds(30));
    TableStore store = openSourceStore();
    long sequence = store.findLatestSequence();
    store.delete(List.of(ObjectNames.getMarkerName(sequence)));

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(store.findLatestSequence()).isGreaterThanOrEqualTo(sequence);
    verifyCopy(source.getInfo());
  }

  @Test
  void tieredOnlyRestoreHasCommitOfLostMarker() {
    TableStore store = openSourceStore();
    long sequence = tierOneChange(store);
    store.delete(List.of(ObjectNames.getMarkerName(sequence)));

    TableInfo copy = await(restoreTieredOnly());

    assertThat(Arrays.stream(newChecker(copy).getHead().tiered().offsets()).sum()).isEqualTo(81);
  }

  @Test
  void tieredOnlyRestoreFailsIfLostMarkerCannotBeWritten() {
    TableStore store = openSourceStore();
    long sequence = tierOneChange(store);
    store.delete(List.of(ObjectNames.getMarkerName(sequence)));
    refuseMarkerWrites();

    CompletableFuture<TableInfo> restore = restoreTieredOnly();

    cluster.pollUntil("the restore ends", restore::isDone);
    assertThatThrownBy(restore::join).hasMessageContaining("lacks the newest markers");
  }

  /** The runbook's backup lists the tables before it saves their markers. */
  @Test
  void listingWritesLostMarker() {
    TableStore store = openSourceStore();
    long sequence = tierOneChange(store);
    store.delete(List.of(ObjectNames.getMarkerName(sequence)));

    assertThat(await(admin.listRestorableTablesAsync()).getFirst().error()).isNull();

    assertThat(store.readMarker(store.findLatestSequence()).countChanges()).isEqualTo(81);
  }

  @Test
  void listingReportsLostMarkerThatCannotBeWritten() {
    TableStore store = openSourceStore();
    long sequence = tierOneChange(store);
    store.delete(List.of(ObjectNames.getMarkerName(sequence)));
    refuseMarkerWrites();

    assertThat(await(admin.listRestorableTablesAsync()).getFirst().error())
        .contains("lacks the newest markers");
  }

  private void refuseMarkerWrites() {
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) ->
                operation == MemoryFileIO.Operation.WRITE
                    && location.contains(source.getInfo().uuid() + "/commits/"));
  }

  private CompletableFuture<TableInfo> restoreTieredOnly() {
    return admin.restoreTableAsync(
        "copy",
        "source",
        new RestoreOptions(null, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false));
  }

  /** Returns the sequence of the commit that has the change. */
  private long tierOneChange(TableStore store) {
    await(source.writeAsync(Write.upsert(Row.of("id", 0).withValue("amount", -1))));
    simulation.runUntil(
        "the change is tiered",
        SimulatedCluster.TIMEOUT,
        () -> store.readMarker(store.findLatestSequence()).countChanges() == 81);
    simulation.runFor(Duration.ofMillis(100));
    return store.findLatestSequence();
  }

  /** A backup never replaces its copy of the damaged marker. */
  @Test
  void damagedMarkerGetsSuccessorAfterRestart() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    TableStore store = openSourceStore();
    long sequence = store.findLatestSequence();
    store.getBlobStore().write(store.getBlobName(ObjectNames.getMarkerName(sequence)), new byte[0]);

    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(store.findLatestSequence()).isEqualTo(sequence + 1);
    verifyCopy(source.getInfo());
  }
}
