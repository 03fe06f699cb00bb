package io.lodestar.history.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.history.Retention;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.RepairTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from a history whose damage no commit repairs, as that of a dropped table. */
class DamagedSourceTest {
  private final MemoryFileIO io = new MemoryFileIO();
  private TestTable table;

  @ParameterizedTest
  @CsvSource({"1, forever", "2, 40min", "3, forever", "4, 40min"})
  void lostRangeIndexesAreDerived(int seed, String retention) throws IOException {
    writeHistory(seed, retention);
    List<String> names = table.getHead().segments().stream().map(Segment::index).toList();
    assertThat(names).hasSizeGreaterThan(2);
    long maxTimestamp = table.nowMicros - 180_009_500;
    long[] expectedOffsets = table.findRestorePoint(table.info, maxTimestamp).endOffsets();
    for (List<String> lostNames : List.of(names.subList(0, 1), names.subList(1, 3), names)) {
      Map<String, byte[]> backup = Map.copyOf(io.getObjects());
      lostNames.forEach(
          name ->
              io.getObjects()
                  .compute(
                      table.store.getLocation(name),
                      (_, bytes) -> seed <= 2 ? null : Arrays.copyOf(bytes, 3)));

      assertThat(verifyRestore(maxTimestamp, point -> point).tiered().offsets())
          .isEqualTo(expectedOffsets);
      assertThat(verifyRestore(Long.MAX_VALUE, point -> point).tiered().offsets())
          .isEqualTo(table.getHead().tiered().offsets());
      verifyRestore(Long.MAX_VALUE, RestorePoint::withoutOldHistory);
      io.getObjects().putAll(backup);
    }
  }

  @Test
  void lostRangeIndexWithoutManifestIsNamed() throws IOException {
    writeHistory(1, "forever");
    Segment segment = table.getHead().segments().getLast();
    deleteObject(segment.index());
    deleteObject(segment.manifest().name());

    assertThatThrownBy(() -> verifyRestore(Long.MAX_VALUE, point -> point))
        .hasMessageContaining(segment.index());
  }

  @ParameterizedTest
  @ValueSource(strings = {"forever", "40min"})
  void lostBasePageIsDerived(String retention) throws IOException {
    writeHistory(1, retention);
    deleteObject(table.getHead().basePages().get(0).name());

    assertThat(verifyRestore(Long.MAX_VALUE, point -> point).earliestOffsets())
        .isEqualTo(table.getHead().earliestOffsets());
    assertThat(verifyRestore(Long.MAX_VALUE, RestorePoint::withoutOldHistory).earliestOffsets())
        .doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostBasePageOfBackupIsDerived(boolean isCollected) throws IOException {
    writeHistory(1, "40min");
    if (isCollected) {
      table.collectGarbage();
    }
    table.store.listMarkerSequences().stream()
        .skip(1)
        .forEach(sequence -> deleteObject(ObjectNames.getMarkerName(sequence)));
    deleteObject(table.getHead().basePages().get(0).name());

    assertThat(verifyRestore(Long.MAX_VALUE, point -> point).earliestOffsets())
        .isEqualTo(table.getHead().earliestOffsets());
    verifyRestore(table.nowMicros - 180_009_500, point -> point);
    verifyRestore(Long.MAX_VALUE, RestorePoint::withoutOldHistory);
  }

  @ParameterizedTest
  @CsvSource({"1, forever, 0", "2, 40min, 0", "3, forever, 7", "4, 40min, 3", "5, forever, 50"})
  void skippedHistoryNeedsNoFileBelowTheBases(int seed, String retention, int minutesBack)
      throws IOException {
    writeHistory(seed, retention);
    // Without compaction, old and new files share merged segments.
    for (int round = 0; round < 16; round++) {
      table.tierChanges();
      if (round == 3 || round == 4 || round == 6) {
        var task =
            new BaseTask(table.info, table.getHead().sequence(), List.of(round / 2 - 1), 1 << 20);
        table.commitUpdate(new HistoryUpdate.AddBases(table.runTask(task).bases()));
      }
    }
    long maxTimestamp = table.nowMicros - minutesBack * 60_000_000L;
    long[] baseOffsets =
        verifyRestore(maxTimestamp, RestorePoint::withoutOldHistory).earliestOffsets();
    table.getHead().segments().stream()
        .flatMap(segment -> table.store.readIndex(segment).getFiles().stream())
        .filter(
            file ->
                file.ranges().stream()
                    .allMatch(range -> range.endOffset() <= baseOffsets[range.bucket()]))
        .forEach(file -> deleteObject(file.name()));

    Head copy = verifyRestore(maxTimestamp, RestorePoint::withoutOldHistory);

    assertThat(copy.countBorrowedBytes()).isZero();
    assertThat(copy.segments().stream().mapToLong(segment -> segment.manifest().countRows()).sum())
        .isEqualTo(Arrays.stream(copy.tiered().offsets()).sum() - Arrays.stream(baseOffsets).sum());
  }

  @Test
  void skippedHistoryNeedsNoEarliestBase() throws IOException {
    writeHistory(1, "40min");
    long[] endOffsets = table.getHead().tiered().offsets().clone();
    endOffsets[1] = table.getHead().earliestOffsets()[1];
    table.collectGarbage();
    table.openIndex().findEarliestBase(1).files().forEach(file -> deleteObject(file.name()));
    String pageName = table.getHead().basePages().get(0).name();
    deleteObject(pageName);

    verifyRestore(Long.MAX_VALUE, RestorePoint::withoutOldHistory);
    assertThatThrownBy(() -> verifyRestore(Long.MAX_VALUE, point -> point))
        .hasMessageContaining(pageName);
    var pointAtLostBase =
        new RestorePoint(
            table.info,
            table.commit.headName(),
            endOffsets,
            /* hasLaterChanges= */ true,
            /* skipsOldHistory= */ true,
            false,
            null);
    assertThatThrownBy(() -> verifyRestore(Long.MAX_VALUE, _ -> pointAtLostBase))
        .hasMessageContaining("no readable base");
  }

  @Test
  void linkerRefusesCopyWithOtherEarliestOffsets() throws IOException {
    writeHistory(1, "forever");
    RestorePoint point = table.findRestorePoint(table.info, Long.MAX_VALUE);
    var uuid = new UUID(2, 2);
    Head head = new HistoryLinker(table.reader.getStore(), point, uuid).createEmptyHead(0);
    var linker = new HistoryLinker(table.reader.getStore(), point.withoutOldHistory(), uuid);

    assertThatThrownBy(() -> linker.planStep(head)).hasMessageContaining("start it again");
  }

  @Test
  void earliestBaseIsRewrittenIfItsRowsAreReadable() throws IOException {
    writeHistory(1, "40min");
    Base base = table.openIndex().findEarliestBase(1);
    byte[] content = io.getObjects().get(table.store.getLocation(base.files().getFirst().name()));
    var task =
        new RepairTask(
            table.info, table.getHead().sequence(), ImmutableSortedMap.of(1, base.endOffset()));

    content[content.length - 1] ^= 1;
    Set<String> expectedLocations = Set.copyOf(io.getObjects().keySet());
    assertThatThrownBy(() -> table.runTask(task)).hasMessageContaining("cannot be recomputed");
    assertThat(io.getObjects().keySet()).isEqualTo(expectedLocations);
    content[content.length - 1] ^= 1;

    content[0] ^= 1;
    verifyRestore(Long.MAX_VALUE, point -> point);
    table.commitUpdate(new HistoryUpdate.ReplaceBases(table.runTask(task).bases()));
    assertThat(table.runTask(task).bases()).isEmpty();
    table.verifyHistory(table.openIndex());
  }

  private void writeHistory(int seed, String retention) throws IOException {
    table = new TestTable(io.openStore(), 3, seed, Map.of(Retention.OPTION, retention));
    for (int round = 0; round < 113; round++) {
      table.runMaintenance();
      table.tierChanges();
    }
    assertThat(table.getHead().earliestOffsets()[1] == 0).isEqualTo(retention.equals("forever"));
  }

  private void deleteObject(String name) {
    assertThat(io.getObjects().remove(table.store.getLocation(name))).isNotNull();
  }

  /** Restores with an empty cache, and returns the head of the copy. */
  @CanIgnoreReturnValue
  private Head verifyRestore(long maxTimestamp, UnaryOperator<RestorePoint> editor)
      throws IOException {
    var uncached = new TestTable(io.openStore(), 3, table.random.nextLong(), Map.of());
    uncached.info = table.info;
    uncached.nowMicros = table.nowMicros;
    RangeIndex copy = uncached.reader.openIndex(uncached.restoreCopy(maxTimestamp, editor));
    table.verifyHistory(copy);
    return copy.getHead();
  }
}
