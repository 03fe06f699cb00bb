package io.lodestar.history.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.Retention;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.metadata.Head;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewRefreshTest {
  @Test
  void pinnedCommitServesOnlyWhileItIsCompleteOnceRetentionHasPassedItsBases() throws IOException {
    var table = new TestTable(new MemoryFileIO().openStore(), 1, 1, Map.of(Retention.OPTION, "1m"));
    table.tierChanges();
    Head pinned = table.getHead();
    assertThat(createRefresh(pinned, table).canReplayLatest()).isTrue();
    addBase(table, 0);
    table.nowMicros += TimeUnit.MINUTES.toMicros(10);
    table.expireHistory();
    assertThat(createRefresh(pinned, table).canReplayLatest()).isFalse();
    assertThat(createRefresh(pinned, table).isPinnedCompleteBefore(table.nowMicros)).isTrue();

    long beforeMicros = table.nowMicros;
    table.tierChanges();
    assertThat(createRefresh(pinned, table).isPinnedCompleteBefore(beforeMicros)).isTrue();
    assertThat(createRefresh(pinned, table).isPinnedCompleteBefore(table.nowMicros)).isFalse();
  }

  /** After a compaction, the range index no longer has the time of the bucket's next change. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleBucketIsReplayedUnlessItsNextChangePrecedesTheBound(boolean compacts)
      throws IOException {
    var table = new TestTable(new MemoryFileIO().openStore(), 2, 1, Map.of());
    while (table.getHead().tiered().offsets()[0] == 0) {
      table.tierChanges();
    }
    addBase(table, 0);
    Head idle = table.getHead();
    table.nowMicros += TimeUnit.MINUTES.toMicros(10);
    while (table.getHead().tiered().offsets()[0] == idle.tiered().offsets()[0]) {
      table.tierChanges();
    }
    long changeMicros = table.changes.getFirst().get((int) idle.tiered().offsets()[0]).timestamp();
    if (compacts) {
      table.nowMicros += TimeUnit.HOURS.toMicros(2);
      table.commitUpdate(table.prepareCompaction());
    }

    // Makes the other bucket as recent as if the change had been untiered for five minutes.
    idle.tiered().timestamps()[1] = changeMicros + TimeUnit.MINUTES.toMicros(5);
    assertThat(createRefresh(idle, table).canReplayLatest()).isTrue();
    idle.tiered().timestamps()[1]++;
    assertThat(createRefresh(idle, table).canReplayLatest()).isFalse();
  }

  private static ViewRefresh createRefresh(Head pinned, TestTable table) {
    return new ViewRefresh(pinned, table.openIndex());
  }

  private static void addBase(TestTable table, int bucket) throws IOException {
    var task = new BaseTask(table.info, table.getHead().sequence(), List.of(bucket), 1 << 20);
    table.commitUpdate(new HistoryUpdate.AddBases(table.runTask(task).bases()));
  }
}
