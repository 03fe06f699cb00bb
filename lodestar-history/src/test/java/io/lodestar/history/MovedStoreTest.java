package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.iceberg.IcebergLocation;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.junit.jupiter.api.Test;

class MovedStoreTest {
  @Test
  void relocatedIcebergTablesNameOnlyTheNewLocation() throws IOException {
    BlobStore oldBlobs = new MemoryFileIO().openStore();
    var table = new TestTable(oldBlobs, 4, 1, Map.of());
    for (int round = 0; round < 20; round++) {
      table.tierChanges();
      table.runMaintenance();
    }
    BlobStore newBlobs = copyBlobs(oldBlobs);
    TableStore store = new HistoryStore(newBlobs, 0).getTable(table.info.uuid());
    assertThat(IcebergLocation.hasMoved(store, table.getHead())).isTrue();

    Head head = commitRelocation(table, store);

    assertThat(IcebergLocation.hasMoved(store, head)).isFalse();
    for (TableKind kind : TableKind.values()) {
      String location = store.getLocation(kind.getState(head).metadataFile());
      var iceberg =
          new BaseTable(new StaticTableOperations(location, newBlobs.getFileIO()), kind.name());
      try (var files = iceberg.newScan().planFiles()) {
        assertThat(files)
            .isNotEmpty()
            .hasSize((int) kind.getState(table.getHead()).snapshots().getLast().fileCount())
            .allMatch(task -> newBlobs.getFileIO().newInputFile(task.file().location()).exists());
      }
    }
  }

  /** A Spark stream reads the files that each listed {@code append} snapshot added. */
  @Test
  void streamReadsEveryChangeOrFailsAfterRelocation() throws IOException {
    BlobStore oldBlobs = new MemoryFileIO().openStore();
    var table = new TestTable(oldBlobs, 4, 1, Map.of());
    table.tierChanges();
    long expectedCount = table.getHead().changelogTable().snapshots().getLast().rowCount();
    BlobStore newBlobs = copyBlobs(oldBlobs);
    TableStore store = new HistoryStore(newBlobs, 0).getTable(table.info.uuid());
    String location =
        store.getLocation(commitRelocation(table, store).changelogTable().metadataFile());

    long changeCount = 0;
    for (Snapshot snapshot :
        new StaticTableOperations(location, newBlobs.getFileIO()).current().snapshots()) {
      if (snapshot.manifestListLocation().contains("older commits are not listed")) {
        return; // The stream fails at this snapshot, as documented.
      }
      if (snapshot.operation().equals(DataOperations.APPEND)) {
        for (DataFile file : snapshot.addedDataFiles(newBlobs.getFileIO())) {
          changeCount += file.recordCount();
        }
      }
    }
    assertThat(changeCount).as("the streamed change count").isEqualTo(expectedCount);
  }

  private static BlobStore copyBlobs(BlobStore oldBlobs) {
    var newBlobs = new BlobStore(new MemoryFileIO(), "memory://moved", BlobStore.Signer.NONE);
    oldBlobs.list("tables").forEach(name -> newBlobs.write(name, oldBlobs.read(name)));
    return newBlobs;
  }

  private static Head commitRelocation(TestTable table, TableStore store) {
    var context =
        new Commit.Context(
            store, new UUID(0, 1), 1, table.info, table.nowMicros, table.nowMicros, 1);
    return Commit.write(table.getHead(), new HistoryUpdate.RelocateIceberg(), context).head();
  }
}
