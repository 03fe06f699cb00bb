package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.iceberg.IcebergTables;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;

class LostHeadStreamScenarioTest extends RestoreScenario {
  /** The repair appends the changes of the lost commit again, with a later time. */
  @Test
  void noTimeAfterLostCommitSelectsItsRepairOrItsParent() {
    writeRows(1);
    cluster.getNodes().forEach(SimulatedNode::kill);
    TableStore store =
        new HistoryStore(cluster.getBlobs().openStore(), 0).getTable(source.getInfo().uuid());
    Marker lost = store.readMarker(store.findLatestSequence());
    IcebergState.Snapshot lostSnapshot =
        store.readHead(lost.head()).changelogTable().snapshots().getLast();
    assertThat(lostSnapshot.sequence()).isEqualTo(lost.sequence());
    assertThat(lostSnapshot.operation()).isEqualTo(DataOperations.APPEND);
    store.delete(List.of(lost.head()));

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.pollUntil("the head has a successor", () -> store.hasMarker(lost.sequence() + 1));

    Head head = store.readHead(store.readMarker(lost.sequence() + 1).head());
    TableMetadata metadata =
        TableMetadataParser.fromJson(
            IcebergTables.createMetadata(store, head, TableKind.CHANGELOG, head.table().schema(), 0)
                .toString());
    long afterMillis = lostSnapshot.timestampMillis() + 1;
    Snapshot streamStart =
        metadata.snapshots().stream()
            .filter(snapshot -> snapshot.timestampMillis() >= afterMillis)
            .findFirst()
            .orElseThrow();
    assertThat(streamStart.manifestListLocation()).startsWith("commits of this time were lost");
    // A stream from an earlier commit skips it, and one from the lost commit finds no snapshot.
    assertThat(streamStart.operation()).isEqualTo(DataOperations.REPLACE);
    assertThat(metadata.snapshot(lostSnapshot.id())).isNull();
    assertThat(metadata.snapshotLog())
        .filteredOn(entry -> entry.timestampMillis() <= afterMillis)
        .last()
        .matches(entry -> entry.snapshotId() == streamStart.snapshotId());
  }
}
