package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.schema.Column;
import io.lodestar.server.bucket.epoch.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamProtocolTest extends StreamFixture {
  private static final int BUCKET_COUNT = 4;

  StreamProtocolTest() {
    super(BUCKET_COUNT, 8 << 20);
  }

  @Test
  void caughtUpReadersNeverReadTheLog() {
    List<Reader> readers =
        List.of(
            openReader(StreamOptions.DEFAULT),
            openReader(StreamOptions.DEFAULT.withColumns(List.of("id"))),
            openReader(StreamOptions.DEFAULT.withBuckets(List.of(1, 2))));
    commitRounds(100, 10);
    readers.forEach(this::awaitCaughtUp);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void lateReaderCatchesUpAndThenSharesPublications() {
    commitRounds(100, 1000);
    Reader reader = openReader(StreamOptions.DEFAULT);
    commitRounds(50, 1000);
    awaitCaughtUp(reader);
    int readCount = countLogReads();
    assertThat(readCount).isPositive();
    commitRounds(50, 1000);
    awaitCaughtUp(reader);
    assertThat(countLogReads()).isEqualTo(readCount);
  }

  @Test
  void lateReaderLeavesTheLogEvenIfEachReadSpansSeveralPublications() {
    delayLogReads(Duration.ofMillis(100));
    commitRounds(100, 100);
    Reader reader = openReader(StreamOptions.DEFAULT);
    commitRounds(100, 100);
    int readCount = countLogReads();
    commitRounds(100, 100);
    awaitCaughtUp(reader);
    assertThat(countLogReads()).isEqualTo(readCount).isPositive();
  }

  @Test
  void readerWhoseBucketsAreAtDifferentBlocksReplaysTheCache() {
    Reader live = openReader(StreamOptions.DEFAULT);
    commitRounds(200, 100);
    simulation.runFor(Duration.ofSeconds(20));
    var start = new StreamStart.AtOffsets(Map.of(0, 10L, 1, 30L, 2, 50L, 3, 70L));
    awaitCaughtUp(openReader(StreamOptions.DEFAULT.withStart(start)));
    awaitCaughtUp(live);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void singleLaggingBucketIsReadFromTheLogAndNotReplayedWithTheOthers() {
    openReader(StreamOptions.DEFAULT);
    commitRounds(200, 100);
    // Displaces the shard's recent changes.
    serverLoop.execute(() -> changelogs.get(0).commitChanges(3, 400_000));
    simulation.runFor(Duration.ofMillis(100));
    var start = new StreamStart.AtOffsets(Map.of(0, 603L, 1, 0L, 2, 600L, 3, 600L));
    awaitCaughtUp(openReader(StreamOptions.DEFAULT.withStart(start)));
    assertThat(changelogs.get(1).readChangeCount).isEqualTo(600);
  }

  @Test
  void newLeaderContinuesAReaderWithoutReadingTheLog() {
    Reader reader = openReader(StreamOptions.DEFAULT);
    commitRounds(10, 100);
    serverLoop.execute(() -> changelogs.get(1).setLeading(false));
    commitRounds(50, 100);
    serverLoop.execute(() -> changelogs.get(1).setLeading(true));
    commitRounds(50, 100);
    reader.drainChanges();
    assertThat(reader.positions.get(1)).isGreaterThan(300);
    awaitCaughtUp(reader);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void stalledReaderBuffersABoundedAmountAndDoesNotHoldBackOthers() {
    Reader stalled = openReader(StreamOptions.DEFAULT);
    Reader active = openReader(StreamOptions.DEFAULT.withColumns(List.of("id")));
    commitRounds(400, 20_000);
    awaitCaughtUp(active);
    simulation.runFor(Duration.ofSeconds(10));

    stalled.drainChanges();
    long bufferedCount = stalled.positions.values().stream().mapToLong(Long::longValue).sum();
    assertThat(bufferedCount * 20_000).isBetween(8L << 20, 24L << 20);
    awaitCaughtUp(stalled);
  }

  @Test
  void readersThatPauseBrieflyReplayCachedBlocks() {
    List<Reader> readers =
        IntStream.range(0, 6)
            .mapToObj(
                i ->
                    openReader(
                        StreamOptions.DEFAULT.withColumns(i % 2 == 0 ? null : List.of("id"))))
            .toList();
    clientProcess.pause();
    // 7 MB exceeds the credit, and fits in the cache.
    commitRounds(120, 5000);
    clientProcess.resume();
    readers.forEach(this::awaitCaughtUp);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void readersBehindTheCacheShareOneSweepOfTheLog() {
    commitRounds(200, 10_000);
    List<Reader> readers = new ArrayList<>();
    var streams =
        IntStream.range(0, 12)
            .mapToObj(
                i -> {
                  // Their positions differ, by up to a third of the log.
                  var start =
                      new StreamStart.AtOffsets(
                          Map.of(0, 17L * i, 1, 200 - 13L * i, 2, 0L, 3, 5L * i));
                  return table.openStreamAsync(
                      StreamOptions.DEFAULT.withStart(start).withColumns(List.of("id")));
                })
            .toList();
    streams.forEach(stream -> readers.add(new Reader(await(stream))));
    readers.forEach(this::awaitCaughtUp);
    long readChangeCount =
        changelogs.stream().mapToLong(changelog -> changelog.readChangeCount).sum();
    assertThat(readChangeCount).isLessThan(2 * BUCKET_COUNT * 600);
  }

  @Test
  void survivesResetsPartitionsAndLeadershipChanges() {
    List<Reader> readers =
        List.of(openReader(StreamOptions.DEFAULT), openReader(StreamOptions.DEFAULT));
    RandomGenerator random = simulation.getRandom();
    for (int round = 0; round < 300; round++) {
      FakeChangelog changelog = changelogs.get(random.nextInt(BUCKET_COUNT));
      switch (random.nextInt(20)) {
        case 0 -> simulation.getNetwork().resetConnections("client", 0.5);
        case 1 -> simulation.getNetwork().isolate("client");
        case 2, 3, 4, 5 -> simulation.getNetwork().heal();
        case 6, 7 -> serverLoop.execute(() -> changelog.setLeading(!changelog.leading));
        case 8 -> simulation.runFor(Duration.ofSeconds(2));
        default -> commitRounds(random.nextInt(5), 500);
      }
      readers.get(random.nextInt(2)).drainChanges();
    }
    simulation.getNetwork().heal();
    serverLoop.execute(() -> changelogs.forEach(changelog -> changelog.setLeading(true)));
    readers.forEach(this::awaitCaughtUp);
  }

  @Test
  void boundedReadStopsExactlyAtItsEndOffsets() {
    commitRounds(10, 10);
    Map<Integer, Long> ends = Map.of(0, 8L, 1, 5L, 3, 50L);
    Reader reader =
        openReader(
            StreamOptions.DEFAULT
                .withStart(new StreamStart.AtOffsets(Map.of(0, 1L, 1, 5L, 3, 29L)))
                .withEnd(new StreamEnd.AtOffsets(ends)));
    commitRounds(20, 10);
    runUntil(reader, reader.stream::isFinished);
    assertThat(reader.positions).isEqualTo(ends);
  }

  @Test
  void addedColumnAppearsInARunningStream() {
    ChangeStream stream = openReader(StreamOptions.DEFAULT.withBuckets(List.of(0))).stream;
    commitRounds(1, 10);
    simulation.runFor(Duration.ofSeconds(1));
    changelogs.getFirst().table =
        tableInfo.withSchema(tableInfo.schema().withColumn(Column.parse("note STRING")));
    commitRounds(1, 10);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(stream.poll(Duration.ZERO).getSchema().hasColumn("note")).isFalse();
    assertThat(stream.nextChange(Duration.ZERO).after().getValue("note")).isEqualTo("added");
  }

  @Test
  void startBeyondTheEndFails() {
    commitRounds(1, 10);
    Reader reader =
        openReader(StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(Map.of(2, 4L))));
    assertThatThrownBy(reader::drainChanges)
        .hasMessage("offset 4 is beyond the end offset 3 of bucket 2");
  }

  @Test
  void newEpochFailsOnlyReadersThatAreBeyondItsStart() {
    Reader safe = openReader(StreamOptions.DEFAULT.withBuckets(List.of(0)));
    Reader unsafe = openReader(StreamOptions.DEFAULT.withBuckets(List.of(1)));
    commitRounds(1, 10);
    awaitCaughtUp(safe);
    awaitCaughtUp(unsafe);
    changelogs.get(0).epoch = new Epoch(1, 3);
    changelogs.get(1).epoch = new Epoch(1, 2);
    commitRounds(1, 10);
    awaitCaughtUp(safe);
    assertThatThrownBy(() -> awaitCaughtUp(unsafe))
        .hasStackTraceContaining("may differ from those already read");
  }

  @Test
  void deposedLeaderCannotSendAReaderIntoTheHistoryOfANewEpoch() {
    commitRounds(1, 10);
    changelogs.get(0).tieredOffset = 10;
    var epochs =
        EpochHistory.EMPTY.withStarts(new TreeMap<>(Map.of(0, new EpochHistory.Start(1, 1))));
    var bucketPlan = new HistoryPlan.BucketPlan(0, 0, 10, false, List.of(), 2, 2, List.of());
    rpcServer.registerImmediate(
        HistoryRpcs.PLAN_CHANGES,
        (_, _) ->
            new HistoryPlan(List.of(), List.of(bucketPlan), 1000, epochs, tableInfo.schema()));

    Reader reader =
        openReader(
            StreamOptions.DEFAULT
                .withStart(new StreamStart.AtOffsets(Map.of(0, 2L)))
                .withPreferHistory(true));

    assertThatThrownBy(reader::drainChanges).hasMessageContaining("from offset 1 on may differ");
  }

  @Test
  void leaderlessBucketFailsAfterTheOutageTimeout() {
    Reader reader = openReader(StreamOptions.DEFAULT.withOutageTimeout(Duration.ofSeconds(5)));
    serverLoop.execute(() -> changelogs.get(2).setLeading(false));
    simulation.runFor(Duration.ofSeconds(4));
    reader.drainChanges();
    simulation.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(reader::drainChanges)
        .hasMessage("bucket 2 of table 't' had no reachable leader for 5000 ms");
  }

  @Test
  void invalidOptionsNameTheirCause() {
    assertThatThrownBy(() -> openReader(StreamOptions.DEFAULT.withBuckets(List.of(4))))
        .hasStackTraceContaining("bucket 4 is outside 0..3 of table 't'");
    assertThatThrownBy(() -> openReader(StreamOptions.DEFAULT.withColumns(List.of("price"))))
        .hasStackTraceContaining("unknown column 'price'");
  }
}
