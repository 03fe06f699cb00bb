package io.lodestar.history.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.MicroBatches;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Spark stream stays at the last append, and opens its manifests at each trigger. */
class IdleStreamTest {
  @ParameterizedTest
  @ValueSource(ints = {1, IcebergWriter.MAX_SNAPSHOT_COUNT + 1})
  void lastAppendOutlivesCompactionsAndCollection(int replaceCount) throws IOException {
    var table = new TestTable(new MemoryFileIO().openStore(), 2, 1, Map.of());
    table.tierChanges();
    table.tierChanges();
    long appendId = table.getHead().changelogTable().snapshots().getLast().id();
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.commitUpdate(table.prepareCompaction());
    for (int count = 1; count < replaceCount; count++) {
      List<Segment> segments = table.getHead().segments();
      table.commitUpdate(
          new HistoryUpdate.ReplaceSegments(
              segments, table.store.readIndex(segments.getFirst()).getFiles()));
    }
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.collectGarbage();
    FileIO io = table.store.getBlobStore().getFileIO();
    verifyAppendIsListed(table, appendId, io);

    Head idle = table.getHead();
    table.tierChanges();
    verifyAppendIsListed(table, appendId, io);
    assertThat(table.getHead().changelogTable().snapshots())
        .hasSizeLessThanOrEqualTo(IcebergWriter.MAX_SNAPSHOT_COUNT)
        .contains(idle.changelogTable().snapshots().getLast());

    table.collectGarbage();
    assertThat(table.store.listAll())
        .filteredOn(name -> name.endsWith("snapshot.avro"))
        .isSubsetOf(table.getHead().listMetadataNames());
  }

  private static void verifyAppendIsListed(TestTable table, long appendId, FileIO io) {
    long oldestMillis = table.nowMicros / 1000 - table.options.planLifetime().toMillis();
    TableMetadata metadata =
        TableMetadataParser.fromJson(
            IcebergTables.createMetadata(
                    table.store,
                    table.getHead(),
                    TableKind.CHANGELOG,
                    TestTable.SCHEMA,
                    oldestMillis)
                .toString());
    assertThat(SnapshotUtil.ancestorIds(metadata.currentSnapshot(), metadata::snapshot))
        .contains(appendId);
    // A stream that has not read the append must find its file, and fail on it.
    assertThat(
            MicroBatches.from(metadata.snapshot(appendId), io)
                .specsById(metadata.specsById())
                .generate(0, 1, Long.MAX_VALUE, /* scanAllFiles= */ false)
                .tasks())
        .singleElement()
        .matches(task -> !io.newInputFile(task.file().location()).exists());
  }
}
