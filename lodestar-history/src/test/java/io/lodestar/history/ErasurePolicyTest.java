package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.ErasurePolicy;
import io.lodestar.history.maintenance.PastBaseTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The bases that let changes expire within the default erasure time of one day. */
class ErasurePolicyTest {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int RETENTION_DAYS = Integer.getInteger("retentionDays", 8);

  private final TestTable table =
      new TestTable(
          new MemoryFileIO().openStore(), 2, 1, Map.of(Retention.OPTION, RETENTION_DAYS + "d"));
  private final Retention retention = Retention.of(table.info);

  @Test
  void changesLeaveHistoryWithinThreeQuartersOfTheErasureTime() throws IOException {
    // Only the retention then causes ordinary bases.
    table.options =
        new HistoryOptions(
            Duration.ofHours(1), Duration.ofHours(1), 1 << 20, Duration.ofDays(1000), 1_000_000);
    int roundCount = 0;
    long maxDelayMicros = 0;
    int maxSegmentCount = 0;
    for (int hour = 0; hour < 24 * (RETENTION_DAYS + 6); hour++) {
      table.tierChanges();
      table.nowMicros += HOUR_MICROS;
      roundCount += writePastBases() ? 1 : 0;
      table.runMaintenance();
      List<Segment> segments = table.getHead().segments();
      maxDelayMicros =
          Math.max(
              maxDelayMicros, getCutoff().timestampMicros() - segments.getFirst().minTimestamp());
      maxSegmentCount = Math.max(maxSegmentCount, segments.size());
    }
    assertThat(maxDelayMicros).isBetween(0L, 18 * HOUR_MICROS);
    assertThat(roundCount).as("rounds of bases in six days").isBetween(6, 24);
    assertThat(maxSegmentCount).isLessThan(40 + 4 * RETENTION_DAYS);
    table.verifyHistory(table.openIndex());
  }

  @Test
  void earlierBaseThatWasCommittedLaterDoesNotDelayExpiry() throws IOException {
    table.tierChanges();
    var task = new BaseTask(table.info, table.getHead().sequence(), List.of(0), 1 << 20);
    List<Base> slowBases = table.runTask(task).bases();
    for (int count = 0; count < 3; count++) {
      table.tierChanges();
    }
    table.nowMicros += 48 * HOUR_MICROS;
    table.commitUpdate(new HistoryUpdate.AddBases(slowBases));
    table.nowMicros += retention.micros() - 24 * HOUR_MICROS;

    assertThat(writePastBases()).isTrue();
    table.expireHistory();

    assertThat(slowBases.getFirst().endOffset())
        .isBetween(1L, table.getHead().tiered().offsets()[0] - 1);
    assertThat(table.getHead().segments()).isEmpty();
    table.verifyHistory(table.openIndex());
  }

  private boolean writePastBases() throws IOException {
    List<List<Base>> tasks =
        ErasurePolicy.selectBases(table.store, table.getHead(), retention, getCutoff(), 10);
    for (List<Base> targets : tasks) {
      var task = new PastBaseTask(table.info, table.getHead().sequence(), targets, 1 << 20);
      table.commitUpdate(new HistoryUpdate.InsertBases(table.runTask(task).bases()));
    }
    return !tasks.isEmpty();
  }

  private Retention.Cutoff getCutoff() {
    return retention.getCutoff(table.nowMicros, table.nowMicros);
  }
}
