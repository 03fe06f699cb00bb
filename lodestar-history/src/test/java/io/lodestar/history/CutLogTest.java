package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.history.EpochHistory;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.cut.CutLag;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PendingCut;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.HistoryStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CutLogTest {
  private final MemoryFileIO objects = new MemoryFileIO();
  private final CutLog log = new CutLog(new HistoryStore(objects.openStore(), 0), new UUID(0, 1));

  @Test
  void thinningKeepsRecentCutsAndTheLastOfEachOlderInterval() {
    long endMicros = TimeUnit.DAYS.toMicros(1000);
    long stepMicros = TimeUnit.SECONDS.toMicros(10);
    for (Duration age :
        List.of(Duration.ofDays(100), Duration.ofDays(2), Duration.ofHours(2), Duration.ZERO)) {
      for (int index = 24; index >= 1; index--) {
        writeCut(endMicros - TimeUnit.MICROSECONDS.convert(age) - index * stepMicros);
      }
    }

    log.thinCuts(endMicros);

    assertThat(log.listIds()).hasSize(24 + 8 + 2 + 1);
    assertThat(log.listIds().last())
        .isEqualTo(endMicros - TimeUnit.DAYS.toMicros(100) - stepMicros);
  }

  @Test
  void newestIntactCutReplacesADamagedCopy() {
    assertThat(log.readLatestCut()).isEqualTo(PublishedCut.INITIAL);
    writeCut(5);
    writeCut(6);
    writeCut(7);
    assertThat(log.isLatestCut(7)).isTrue();

    objects
        .getObjects()
        .replaceAll(
            (name, content) -> name.matches(".*(latest|7)") ? Arrays.copyOf(content, 9) : content);

    assertThat(log.isLatestCut(7)).isFalse();
    assertThat(log.readLatestCut().id()).isEqualTo(6);
  }

  @Test
  void lagOfACutIsFoundInsideACompactedRange() throws IOException {
    var table = new TestTable(objects.openStore(), 1, 1, Map.of());
    table.tierChanges();
    long[] cutOffsets = table.getHead().tiered().offsets();
    assertThat(CutLag.omitsChangeBefore(table.openIndex(), cutOffsets, Long.MAX_VALUE)).isFalse();
    table.nowMicros += TimeUnit.MINUTES.toMicros(10);
    table.tierChanges();
    table.nowMicros += TimeUnit.HOURS.toMicros(2);
    table.commitUpdate(table.prepareCompaction());

    long omittedMicros = table.changes.getFirst().get((int) cutOffsets[0]).timestamp();
    assertThat(CutLag.omitsChangeBefore(table.openIndex(), cutOffsets, omittedMicros)).isFalse();
    assertThat(CutLag.omitsChangeBefore(table.openIndex(), cutOffsets, omittedMicros + 1)).isTrue();
  }

  @Test
  void pendingCutIsReplacedOnlyByALaterEpochThatStartsBelowIt() throws IOException {
    var table = new TestTable(objects.openStore(), 1, 1, Map.of());
    table.tierChanges();
    long startOffset = table.getHead().tiered().offsets()[0];
    table.commitUpdate(
        new HistoryUpdate.StartEpochs(
            new TreeMap<>(Map.of(0, new EpochHistory.Start(1, startOffset)))));

    assertThat(isReplaced(table, startOffset, 0)).isFalse();
    assertThat(isReplaced(table, startOffset + 1, 0)).isTrue();
    assertThat(isReplaced(table, startOffset + 1, 1)).isFalse();
  }

  private static boolean isReplaced(TestTable table, long endOffset, int epoch) {
    return new PendingCut.Position(table.info.uuid(), new long[] {endOffset}, new int[] {epoch})
        .isReplacedIn(table.getHead());
  }

  private void writeCut(long id) {
    var cut = new PublishedCut(id, new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
    log.writeCut(cut);
    log.writeLatest(new CutLog.Latest(cut, List.of()));
  }
}
