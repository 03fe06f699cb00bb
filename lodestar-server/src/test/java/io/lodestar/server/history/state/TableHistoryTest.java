package io.lodestar.server.history.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TableHistoryTest {
  private final TableHistory history = new TableHistory(2);

  @Test
  void fileWithOneConflictingRangeChangesNothing() {
    acceptFile(0, createRange(1, 0, 5));
    for (long start : new long[] {4, 6}) {
      assertThatThrownBy(() -> acceptFile(0, createRange(0, 0, 3), createRange(1, start, 9)))
          .hasMessageContaining("accepted offset 5");
    }
    assertThat(history.getAcceptedOffset(0)).isZero();
    assertThat(history.getAcceptedFiles()).hasSize(1);
  }

  @Test
  void commitPublishesOnlyItsFilesAndAppliesOnce() {
    acceptFile(0, createRange(0, 0, 3));
    acceptFile(0, createRange(0, 3, 8));
    publish(1, 1, Long.MAX_VALUE);
    assertThatThrownBy(() -> publish(1, 1, Long.MAX_VALUE)).hasMessageContaining("does not follow");
    assertThat(history.getPublished().tieredOffsets()).containsExactly(3, 0);
    assertThat(history.getAcceptedOffset(0)).isEqualTo(8);
  }

  @Test
  void fenceRefusesOlderStampsOfTieringAndOfTasks() {
    publish(1, 0, Long.MAX_VALUE);
    assertThatThrownBy(() -> history.raiseFence(2)).hasMessageContaining("exceeds commit 1");
    history.raiseFence(1);
    history.raiseFence(0);
    assertThatThrownBy(() -> acceptFile(0, createRange(0, 0, 3))).hasMessageContaining("fence 1");
    assertThatThrownBy(() -> publish(2, 0, 0)).hasMessageContaining("fence 1");
    acceptFile(1, createRange(0, 0, 3));
  }

  @Test
  void rangeFromEarlierEpochIsRefused() {
    history.raiseEpoch(1, 1);
    acceptFile(0, createRange(0, 0, 3));
    assertThatThrownBy(() -> acceptFile(0, createRange(1, 0, 3))).hasMessageContaining("epoch 1");
  }

  @Test
  void adoptedMarkerReplacesAcceptedFilesAndFencesTheirWriters() {
    acceptFile(0, createRange(0, 0, 3));
    history.adoptMarker(new Marker(7, "head", new long[] {20, 10}));
    assertThat(history.getAcceptedFiles()).isEmpty();
    assertThatThrownBy(() -> acceptFile(6, createRange(0, 20, 21))).hasMessageContaining("fence 7");
    acceptFile(7, createRange(0, 20, 21));
  }

  @Test
  void snapshotKeepsTheStateAndDoesNotGrowWithCommits() {
    for (int sequence = 1; sequence <= 1000; sequence++) {
      acceptFile(sequence - 1, createRange(0, sequence - 1, sequence));
      publish(sequence, 1, Long.MAX_VALUE);
    }
    history.raiseFence(900);
    history.raiseEpoch(1, 2);
    acceptFile(1000, createRange(0, 1000, 1005));
    byte[] snapshot = Json.encode(history.createSnapshot());

    var restored = new TableHistory(Json.decode(snapshot, TableHistory.Snapshot.class));
    assertThat(snapshot).hasSizeLessThan(400);
    assertThat(Json.encode(restored.createSnapshot())).isEqualTo(snapshot);
    assertThat(restored.getAcceptedOffset(0)).isEqualTo(1005);
  }

  @Test
  void acceptedFilesOfAllTablesAreBoundedAndLeaveSpaceForTablesThatPublish() {
    var times = UnreliableTimes.NONE.openRange(Long.MIN_VALUE + 1);
    for (int index = 0; index < 1000; index++) {
      var range = new FileRange(0, (long) index << 50, (index + 1L) << 50, 1L << 51, 1L << 51);
      history.acceptFile(
          new ChangelogFile(new ObjectNames(0, 1).newChangelogName(), 1L << 40, 0, List.of(range))
              .withLogs(
                  new TreeMap<>(
                      Map.of(
                          0,
                          new LogSummary(
                              Long.MIN_VALUE,
                              times,
                              new TermLog(
                                  Collections.nCopies(
                                      TermLog.MAX_PUBLISHED_TERM_COUNT,
                                      new TermLog.Term(Long.MAX_VALUE, Integer.MAX_VALUE))))))),
          new int[1]);
    }
    assertThat(history.getAcceptedBytes())
        .isGreaterThan(Json.encode(history.createSnapshot()).length);
    long limitBytes = TableHistory.MAX_TOTAL_ACCEPTED_BYTES;
    assertThatThrownBy(() -> history.checkTotalCapacity(limitBytes / 2))
        .hasMessageContaining("await publication");

    publish(1, 1000, Long.MAX_VALUE);

    assertThat(history.getAcceptedBytes()).isZero();
    history.checkTotalCapacity(limitBytes - 1);
    assertThatThrownBy(() -> history.checkTotalCapacity(limitBytes))
        .hasMessageContaining("await publication");
  }

  private void acceptFile(long stamp, FileRange... ranges) {
    String name = new ObjectNames(stamp, 1).newChangelogName();
    history.acceptFile(new ChangelogFile(name, 100, 0, List.of(ranges)), new int[ranges.length]);
  }

  private void publish(long sequence, int fileCount, long minStamp) {
    history.publish(new HistoryCommand.Publish(1, sequence, "head", fileCount, minStamp));
  }

  private static FileRange createRange(int bucket, long startOffset, long endOffset) {
    return new FileRange(bucket, startOffset, endOffset, 1, 1);
  }
}
