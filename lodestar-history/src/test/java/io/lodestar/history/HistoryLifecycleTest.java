package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.CommitConflictException;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.iceberg.RowsView;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.maintenance.ExpiryPolicy;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.FileScanTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tiering, compaction, bases, retention and collection together, against a reference model. */
class HistoryLifecycleTest {
  private final MemoryFileIO io = new MemoryFileIO();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void historyEqualsModelThroughMaintenance(long seed) throws IOException {
    var table = new TestTable(io.openStore(), 5, seed, Map.of());
    table.options =
        new HistoryOptions(
            Duration.ofHours(1), Duration.ofMinutes(12), seed * 20_000, Duration.ofHours(1), 20);
    for (int round = 1; round <= 150; round++) {
      table.tierChanges();
      if (table.random.nextInt(4) == 0) {
        table.runMaintenance();
      }
      if (round % 30 == 0) {
        table.collectGarbage();
        table.verifyHistory(table.openIndex());
        verifyIcebergTables(table);
      }
    }
    assertThat(table.getHead().segments()).hasSizeLessThan(20).anyMatch(Segment::compacted);
    assertThat(table.getHead().baseSummaries()).allMatch(base -> base.endOffset() > 0);
    assertThat(table.getHead().earliestOffsets()).containsOnly(0);
    assertOnlyReachableObjectsRemain(table);
  }

  @Test
  void viewOfUntieredChangesIsRefused() throws IOException {
    var table = new TestTable(new MemoryFileIO().openStore(), 1, 1, Map.of());
    table.tierChanges();
    long[] endOffsets = {table.getHead().tiered().offsets()[0] + 1};
    assertThatThrownBy(() -> RowsView.ofOlderRows(table.openIndex(), endOffsets, table.nowMicros))
        .hasMessageContaining("not tiered yet");
  }

  @Test
  void pausedCompactionCommitsAfterLaterChanges() throws IOException {
    var table = new TestTable(io.openStore(), 3, 1, Map.of());
    for (int round = 0; round < 70; round++) {
      table.tierChanges();
    }
    HistoryUpdate.ReplaceSegments compaction = table.prepareCompaction();
    RangeIndex before = table.openIndex();
    for (int round = 0; round < 70; round++) {
      table.tierChanges();
    }
    table.commitUpdate(compaction);

    // The changes span midnight, and a file holds one day.
    assertThat(compaction.files()).hasSize(2);
    table.verifyHistory(before);
    table.collectGarbage();
    table.verifyHistory(table.openIndex());
    assertThatThrownBy(() -> table.commitUpdate(compaction))
        .isInstanceOf(CommitConflictException.class);
  }

  @Test
  void levelsCoalesceSmallFiles() throws IOException {
    var table = new TestTable(io.openStore(), 3, 1, Map.of());
    table.options =
        new HistoryOptions(
            Duration.ofHours(1), Duration.ofMinutes(10), 1 << 20, Duration.ofDays(9), 10_000);
    Set<Integer> levels = new HashSet<>();
    for (int round = 0; round < 120; round++) {
      table.tierChanges();
      table.nowMicros += TimeUnit.MINUTES.toMicros(15);
      table.runMaintenance();
      table.getHead().segments().forEach(segment -> levels.add(segment.compactionLevel()));
    }
    for (int round = 0; round < 3; round++) {
      table.nowMicros += TimeUnit.DAYS.toMicros(2);
      table.runMaintenance();
    }
    table.collectGarbage();

    assertThat(levels).contains(1, 2);
    assertThat(table.getHead().segments())
        .hasSizeLessThan(4)
        .allMatch(Segment::isFinal)
        .allMatch(segment -> segment.manifest().countFiles() <= 3);
    table.verifyHistory(table.openIndex());
    verifyIcebergTables(table);
  }

  @Test
  void repeatedCompactionReusesFinishedFiles() throws IOException {
    var table = new TestTable(io.openStore(), 3, 1, Map.of());
    for (int round = 0; round < 70; round++) {
      table.tierChanges();
    }
    HistoryUpdate.ReplaceSegments first = table.prepareCompaction();
    List<String> outputs =
        first.files().stream().map(file -> table.store.getLocation(file.name())).toList();
    // The repetition may only read its outputs back.
    io.setFaultInjector(
        (operation, location) ->
            location.endsWith(".parquet")
                && !(operation == MemoryFileIO.Operation.READ && outputs.contains(location)));

    assertThat(table.runCompaction(table.openIndex().getHead().compactions().getFirst()))
        .isEqualTo(first);
  }

  @Test
  void expiredSegmentsStayUntilTheirCompactionEnds() throws IOException {
    var table = new TestTable(io.openStore(), 3, 1, Map.of(Retention.OPTION, "1h"));
    table.tierChanges();
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.commitUpdate(
        new HistoryUpdate.StartCompactions(
            CompactionPolicy.selectCompactions(table.getHead(), table.options, table.nowMicros)));
    table.runMaintenance();
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.expireHistory();
    table.collectGarbage();

    assertThat(table.getHead().earliestOffsets()).isEqualTo(table.getHead().tiered().offsets());
    table.commitUpdate(table.runCompaction(table.getHead().compactions().getFirst()));
    assertThat(table.getHead().segments()).isEmpty();
    assertThat(table.getHead().compactions()).isEmpty();
    table.verifyHistory(table.openIndex());
  }

  @Test
  void manySmallBucketsAreNotReadOneByOne() throws IOException {
    var table = new TestTable(io.openStore(), 250, 1, Map.of());
    table.nowMicros += TimeUnit.HOURS.toMicros(1);
    for (int round = 0; round < 62; round++) {
      table.tierChanges();
    }
    Set<String> inputs = Set.copyOf(io.getObjects().keySet());
    var readCount = new AtomicInteger();
    io.setFaultInjector(
        (operation, location) -> {
          if (operation == MemoryFileIO.Operation.READ
              && location.endsWith(".parquet")
              && inputs.contains(location)) {
            readCount.incrementAndGet();
          }
          return false;
        });

    var bases = new BaseTask(table.info, 1, IntStream.range(0, 250).boxed().toList(), 1 << 20);
    table.commitUpdate(new HistoryUpdate.AddBases(table.runTask(bases).bases()));
    table.commitUpdate(table.prepareCompaction());
    assertThat(readCount).hasValueLessThan(10 * 62);
    table.verifyHistory(table.openIndex());
  }

  @Test
  void compactionThatLosesChangesIsRefused() throws IOException {
    var table = new TestTable(io.openStore(), 3, 1, Map.of());
    for (int round = 0; round < 70; round++) {
      table.tierChanges();
    }
    HistoryUpdate.ReplaceSegments compaction = table.prepareCompaction();
    var incomplete =
        new HistoryUpdate.ReplaceSegments(compaction.segments(), compaction.files().subList(1, 2));
    assertThatThrownBy(() -> table.commitUpdate(incomplete))
        .isInstanceOf(CommitConflictException.class)
        .hasMessageContaining("other changes");
  }

  @Test
  void retentionKeepsItsWindowAndFreesTheRest() throws IOException {
    var table = new TestTable(io.openStore(), 4, 7, Map.of(Retention.OPTION, "40m"));
    for (int round = 0; round < 200; round++) {
      table.tierChanges();
      table.runMaintenance();
    }
    table.collectGarbage();
    table.verifyHistory(table.openIndex());
    verifyIcebergTables(table);

    long cutoff = table.nowMicros - Retention.of(table.info).micros();
    for (int bucket = 0; bucket < 4; bucket++) {
      int earliest = (int) table.getHead().earliestOffsets()[bucket];
      assertThat(table.changes.get(bucket).get(earliest - 1).timestamp()).isLessThan(cutoff);
    }
    assertThat(table.getHead().segments().getFirst().minTimestamp())
        .isGreaterThan(cutoff - TimeUnit.MINUTES.toMicros(30));
    assertOnlyReachableObjectsRemain(table);
  }

  /** Only release 0.2.0 could store the ambiguous value. */
  @ParameterizedTest
  @ValueSource(strings = {"30d", "6M"})
  void queuedExpiryRespectsLongerOrAmbiguousRetention(String retention) throws IOException {
    var table = new TestTable(io.openStore(), 4, 7, Map.of(Retention.OPTION, retention));
    for (int round = 0; round < 3; round++) {
      table.tierChanges();
      table.nowMicros += TimeUnit.HOURS.toMicros(2);
      table.runMaintenance();
    }
    table.commitUpdate(
        new HistoryUpdate.ExpireHistory(
            ExpiryPolicy.selectBases(
                table.store,
                table.getHead(),
                Retention.parse("6m").getCutoff(table.nowMicros, table.nowMicros),
                List.of(0, 1, 2, 3),
                table.getHead().tiered().offsets())));

    assertThat(table.getHead().basePages()).isNotEmpty();
    assertThat(table.getHead().earliestOffsets()).containsOnly(0);
  }

  @Test
  void idleTableKeepsItsRowsAfterAllChangesExpire() throws IOException {
    var table = new TestTable(io.openStore(), 4, 7, Map.of(Retention.OPTION, "1h"));
    for (int round = 0; round < 10; round++) {
      table.tierChanges();
    }
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.runMaintenance();
    assertThat(table.getHead().earliestOffsets()).as("with new bases").containsOnly(0);
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.runMaintenance();
    table.collectGarbage();

    assertThat(table.getHead().segments()).isEmpty();
    table.verifyHistory(table.openIndex());
    table.tierChanges();
    table.verifyHistory(table.openIndex());
  }

  @Test
  void timeBeforeTheRetentionHasNoFloorTimestamp() throws IOException {
    var table = new TestTable(io.openStore(), 16, 7, Map.of(Retention.OPTION, "1h"));
    for (int round = 0; round < 10; round++) {
      table.tierChanges();
    }
    for (int round = 0; round < 2; round++) {
      table.nowMicros += TimeUnit.HOURS.toMicros(2);
      table.runMaintenance();
    }
    // Some buckets are missing from the first of these segments.
    for (int round = 0; round < 3; round++) {
      table.tierChanges();
    }
    for (int bucket = 0; bucket < 16; bucket++) {
      assertThat(table.openIndex().findFloorTimestamp(bucket, TestTable.START_MICROS - 1)).isZero();
    }
  }

  @Test
  void collectionSparesFreshAndForeignObjects() throws IOException {
    var table = new TestTable(io.openStore(), 2, 1, Map.of());
    ChangelogFile abandoned = new TestTable(io.openStore(), 2, 1, Map.of()).writeFile();
    table.random.nextLong();
    table.tierChanges();
    ChangelogFile uncommitted = table.writeFile();
    table.store.getBlobStore().write(table.store.getBlobName("changelog/notes.txt"), new byte[1]);
    table.collectGarbage();

    assertThat(table.store.listAll())
        .contains(uncommitted.name(), "changelog/notes.txt")
        .doesNotContain(abandoned.name());
  }

  @Test
  void collectionDeletesNothingIfMetadataIsUnreadable() throws IOException {
    var table = new TestTable(io.openStore(), 2, 1, Map.of());
    for (int round = 0; round < 10; round++) {
      table.tierChanges();
    }
    io.getObjects().get(table.store.getLocation(table.getHead().segments().getLast().index()))[9]++;
    Set<String> before = Set.copyOf(io.getObjects().keySet());

    assertThat(catchThrowable(table::collectGarbage)).hasMessageContaining("checksum");
    assertThat(io.getObjects().keySet()).isEqualTo(before);
  }

  @Test
  void purgeDeletesOnlyTheDroppedTable() throws IOException {
    var kept = new TestTable(io.openStore(), 2, 1, Map.of());
    kept.tierChanges();
    Set<String> keptObjects = Set.copyOf(io.getObjects().keySet());
    var dropped = new TestTable(io.openStore(), 2, 2, Map.of());
    dropped.tierChanges();
    dropped.reader.getStore().registerName("stock", dropped.info.uuid());

    dropped.runTask(new PurgeTask("stock", dropped.info.uuid(), /* keepsFiles= */ false));
    assertThat(io.getObjects().keySet()).isEqualTo(keptObjects);
  }

  @Test
  void sameSeedWritesSameNames() throws IOException {
    var otherIo = new MemoryFileIO();
    for (MemoryFileIO target : List.of(io, otherIo)) {
      var table = new TestTable(target.openStore(), 3, 5, Map.of());
      for (int round = 0; round < 20; round++) {
        table.tierChanges();
        table.runMaintenance();
      }
    }
    assertThat(io.getObjects().keySet()).isEqualTo(otherIo.getObjects().keySet());
  }

  private static void assertOnlyReachableObjectsRemain(TestTable table) {
    long sequence = table.getHead().sequence();
    Set<String> reachable = new HashSet<>(Set.of(ObjectNames.getMarkerName(sequence)));
    table.store.forEachReachable(table.commit.headName(), reachable::add);
    // A caught-up stream opens the manifests from the last append on.
    long lastAppendSequence =
        table.getHead().changelogTable().snapshots().stream()
            .filter(snapshot -> snapshot.operation().equals("append"))
            .mapToLong(snapshot -> snapshot.sequence())
            .max()
            .orElse(0);
    assertThat(table.store.listAll())
        .containsAll(reachable)
        .allMatch(
            name ->
                reachable.contains(name)
                    || ObjectNames.parseStamp(name) == sequence
                    || (table.getHead().changelogTable().isNeededByStreams(name)
                        && name.endsWith(".avro")
                        && ObjectNames.parseStamp(name) >= lastAppendSequence));
  }

  /** Iceberg's own reader must find existing files with the expected number of rows. */
  private void verifyIcebergTables(TestTable table) throws IOException {
    Head head = table.getHead();
    assertThat(countIcebergRows(table, TableKind.CHANGELOG))
        .isBetween(
            Arrays.stream(head.tiered().offsets()).sum()
                - Arrays.stream(head.earliestOffsets()).sum(),
            Arrays.stream(head.tiered().offsets()).sum());
    long liveRowCount = 0;
    for (int bucket = 0; bucket < table.info.bucketCount(); bucket++) {
      liveRowCount +=
          table.replayChanges(bucket, (int) head.baseSummaries().get(bucket).endOffset()).size();
    }
    assertThat(countIcebergRows(table, TableKind.SNAPSHOT)).isEqualTo(liveRowCount);
  }

  private long countIcebergRows(TestTable table, TableKind kind) throws IOException {
    long rowCount = 0;
    try (var tasks = table.openIcebergTable(kind).newScan().planFiles()) {
      for (FileScanTask task : tasks) {
        assertThat(io.getObjects().get(task.file().location()))
            .hasSize((int) task.file().fileSizeInBytes());
        rowCount += task.file().recordCount();
      }
    }
    return rowCount;
  }
}
