package io.lodestar.history.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.Retention;
import io.lodestar.history.TestRestore;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.history.metadata.ObjectNames;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest {
  private final MemoryFileIO io = new MemoryFileIO();

  @ParameterizedTest
  @ValueSource(strings = {"forever", "1h"})
  void copyEndsAtTheTimeAndOutlivesItsSource(String retention) throws IOException {
    TestTable source = createSource(retention);
    // Within a file, between two of a bucket's batches.
    long time = source.nowMicros - TimeUnit.MINUTES.toMicros(30) - 8500;
    TableInfo whole = source.restoreCopy(Long.MAX_VALUE);
    TableInfo earlier = source.restoreCopy(time);
    purgeTable(source, source.info);

    HistoryReader reader = TestTable.createReader(io.openStore());
    source.verifyHistory(reader.openIndex(whole));
    source.verifyHistory(reader.openIndex(earlier));
    for (int bucket = 0; bucket < source.info.bucketCount(); bucket++) {
      List<TestTable.Change> changes = source.changes.get(bucket);
      List<TestTable.Change> kept =
          changes.stream().filter(change -> change.timestamp() <= time).toList();
      Frontier end = reader.openIndex(earlier).getHead().tiered();
      assertThat(end.offsets()[bucket]).isEqualTo(kept.size());
      assertThat(end.timestamps()[bucket]).isEqualTo(kept.getLast().timestamp());
      assertThat(reader.findMarker(whole.uuid()).tieredOffsets()[bucket]).isEqualTo(changes.size());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400})
  void currentRowsNeedOnlyTheNewestBasesAndLaterChanges(int hourCount) throws IOException {
    var source = new TestTable(io.openStore(), 4, 11, Map.of());
    for (int hour = 0; hour < hourCount; hour++) {
      source.tierChanges();
      source.nowMicros += TimeUnit.HOURS.toMicros(1);
      source.runMaintenance();
    }
    source.tierChanges();
    var restore = new TestRestore(source, source.findRestorePoint(source.info, Long.MAX_VALUE));
    long totalBytes = restore.getHead().countBorrowedBytes();
    restore.copyCurrentRows();

    System.out.printf(
        "%d of %d bytes copied%n", totalBytes - restore.getHead().countBorrowedBytes(), totalBytes);
    assertThat(totalBytes).isGreaterThan(500L * hourCount);
    assertThat(totalBytes - restore.getHead().countBorrowedBytes()).isBetween(1L, 15_000L);
    source.verifyHistory(restore.openIndex());
    purgeTable(source, source.info);
    for (int bucket = 0; bucket < source.info.bucketCount(); bucket++) {
      int endOffset = source.changes.get(bucket).size();
      assertThat(source.readRows(restore.openIndex(), bucket, endOffset))
          .isEqualTo(source.replayChanges(bucket, endOffset));
    }
    assertThatThrownBy(restore::copyOldHistory).hasMessageContaining(source.info.uuid().toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"forever", "1h"})
  void pinnedHeadOutlivesCompactionRetentionAndCollection(String retention) throws IOException {
    TestTable source = createSource(retention);
    RestorePoint point = source.findRestorePoint(source.info, Long.MAX_VALUE);
    source.pinnedHeads = List.of(point.head());
    runLaterDays(source);
    source.runTask(new PurgeTask("stock", source.info.uuid(), /* keepsFiles= */ true));

    var restore = new TestRestore(source, point);
    source.verifyHistory(restore.openIndex());
    restore.copyCurrentRows();
    restore.copyOldHistory();
    purgeTable(source, source.info);

    assertThat(restore.getHead().countBorrowedBytes()).isZero();
    source.verifyHistory(restore.openIndex());
  }

  @Test
  void filesThatAnUnpinnedSourceHasReplacedAreReadThroughItsNewestHead() throws IOException {
    TestTable source = createSource("forever");
    var restore = new TestRestore(source, source.findRestorePoint(source.info, Long.MAX_VALUE));
    runLaterDays(source);
    assertThatThrownBy(() -> source.verifyHistory(restore.openIndex()))
        .isInstanceOf(IOException.class);

    restore.copyCurrentRows();
    restore.copyOldHistory();
    purgeTable(source, source.info);

    source.verifyHistory(restore.openIndex());
  }

  @Test
  void restoreOfIncompleteRestoreBorrowsFromBothTables() throws IOException {
    TestTable source = createSource("forever");
    var first = new TestRestore(source, source.findRestorePoint(source.info, Long.MAX_VALUE));
    first.copyCurrentRows();
    TableInfo firstTable = first.getHead().table();

    var second = new TestRestore(source, source.findRestorePoint(firstTable, Long.MAX_VALUE));
    source.verifyHistory(second.openIndex());
    second.copyOldHistory();
    purgeTable(source, source.info);
    purgeTable(source, firstTable);

    source.verifyHistory(second.openIndex());
  }

  @Test
  void secondRestoreIgnoresTheMarkerThatTheFirstHasCached() throws IOException {
    var source = new TestTable(io.openStore(), 2, 11, Map.of());
    source.tierChanges();
    HistoryStore store = source.reader.getStore();
    var reader = new HistoryReader(store, new MarkerTracker(store, () -> 0, Duration.ofHours(1)));
    var task = new FindRestorePointTask(source.info.uuid().toString(), Long.MAX_VALUE, null, 0);
    task.run(reader, 1);

    // A source with a shorter plan lifetime collects the markers that follow the cached one.
    runLaterDays(source);

    assertThat(task.run(reader, 2).restorePoint().endOffsets())
        .isEqualTo(source.getHead().tiered().offsets());
  }

  @Test
  void interruptedPurgeLeavesNoOlderMarkerAsTheNewest() throws IOException {
    var source = new TestTable(io.openStore(), 2, 11, Map.of());
    for (int round = 0; round < 5; round++) {
      source.tierChanges();
    }
    io.setFaultInjector(
        (operation, location) ->
            operation == MemoryFileIO.Operation.DELETE
                && location.endsWith(ObjectNames.getMarkerName(2)));

    assertThatThrownBy(() -> purgeTable(source, source.info)).isInstanceOf(RuntimeException.class);

    assertThat(source.store.findLatestSequence()).isEqualTo(5);
  }

  @Test
  void externalPinWithoutHeadStopsCollection() throws IOException {
    var source = new TestTable(io.openStore(), 2, 11, Map.of());
    var pinId = new UUID(1, 2);
    new ExternalPins(source.store).writePin(pinId, null);

    assertThatThrownBy(() -> runLaterDays(source)).hasMessageContaining(pinId.toString());

    assertThat(source.store.hasMarker(1)).isTrue();
  }

  @Test
  void expiredTimeIsRefused() throws IOException {
    TestTable source = createSource("1h");
    assertThatThrownBy(() -> source.restoreCopy(TestTable.START_MICROS))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("retention has removed");
  }

  @Test
  void ambiguousNameIsRefusedWithTheUuids() throws IOException {
    var first = new TestTable(io.openStore(), 1, 1, Map.of());
    var second = new TestTable(io.openStore(), 1, 2, Map.of());
    for (TestTable table : List.of(first, second)) {
      table.tierChanges();
      table.reader.getStore().registerName("stock", table.info.uuid());
    }
    assertThatThrownBy(
            () ->
                first.runTask(
                    new FindRestorePointTask("stock", Long.MAX_VALUE, null, first.nowMicros)))
        .hasMessageContainingAll(
            "several tables are named 'stock'",
            first.info.uuid().toString(),
            second.info.uuid().toString());
  }

  private static void purgeTable(TestTable runner, TableInfo table) throws IOException {
    runner.runTask(new PurgeTask(table.name(), table.uuid(), /* keepsFiles= */ false));
  }

  /** Replaces every file that is not final, and most bases. */
  private static void runLaterDays(TestTable source) throws IOException {
    for (int round = 0; round < 10; round++) {
      source.tierChanges();
      source.nowMicros += TimeUnit.HOURS.toMicros(12);
      source.runMaintenance();
    }
    source.collectGarbage();
  }

  private TestTable createSource(String retention) throws IOException {
    var source = new TestTable(io.openStore(), 4, 11, Map.of(Retention.OPTION, retention));
    for (int round = 0; round < 110; round++) {
      source.tierChanges();
      source.runMaintenance();
    }
    source.collectGarbage();
    return source;
  }
}
