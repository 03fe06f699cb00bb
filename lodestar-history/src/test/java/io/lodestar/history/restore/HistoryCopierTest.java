package io.lodestar.history.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.Retention;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.history.metadata.Frontier;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCopierTest {
  private final MemoryFileIO io = new MemoryFileIO();

  @ParameterizedTest
  @ValueSource(strings = {"forever", "1h"})
  void copyEndsAtTheTimeAndOutlivesItsSource(String retention) throws IOException {
    TestTable source = createSource(retention);
    // Within a file, between two of a bucket's batches.
    long time = source.nowMicros - TimeUnit.MINUTES.toMicros(30) - 8500;
    TableInfo whole = source.restoreCopy(Long.MAX_VALUE);
    TableInfo earlier = source.restoreCopy(time);
    source.runTask(new PurgeTask("stock", source.info.uuid()));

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
