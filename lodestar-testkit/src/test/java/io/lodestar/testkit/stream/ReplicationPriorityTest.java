package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.stream.StreamOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Streams give up bandwidth while a bucket's replication is behind. */
class ReplicationPriorityTest extends StreamFixture {
  private static final int READER_COUNT = 20;
  private static final long FULL_WINDOW_BYTES = 4 << 20;
  private static final Duration LONG_COMMIT = Duration.ofMillis(600);
  private static final Duration STEP = Duration.ofMillis(50);

  private List<Reader> readers;

  ReplicationPriorityTest() {
    super(2, 16 << 20);
  }

  @BeforeEach
  void openReaders() {
    readers = Stream.generate(() -> openReader(StreamOptions.DEFAULT)).limit(READER_COUNT).toList();
    simulation.getNetwork().setLossProbability(0.1);
  }

  @Test
  void readersTakeTurnsAndThenCatchUp() {
    commitChanges(Duration.ofSeconds(5), FULL_WINDOW_BYTES, LONG_COMMIT);
    assertThat(countCurrentReaders()).isBetween(1L, 3L);

    long endOffset = changelogs.getFirst().getEndOffset();
    commitChanges(Duration.ofSeconds(12), FULL_WINDOW_BYTES, LONG_COMMIT);
    assertThat(readers).allMatch(reader -> reader.positions.get(0) > endOffset);

    commitChanges(Duration.ofSeconds(25), 0, Duration.ZERO);
    assertThat(countCurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void suspendedReadersResumeWithoutFurtherChanges() {
    commitChanges(Duration.ofSeconds(5), FULL_WINDOW_BYTES, LONG_COMMIT);
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(countCurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void burstOrFastReplicationOrIdleBucketSuspendsNoReader() {
    commitChanges(Duration.ofMillis(900), FULL_WINDOW_BYTES, LONG_COMMIT);
    assertThat(countCurrentReaders()).isEqualTo(READER_COUNT);
    commitChanges(Duration.ofSeconds(3), FULL_WINDOW_BYTES, Duration.ofMillis(50));
    assertThat(countCurrentReaders()).isEqualTo(READER_COUNT);
    commitChanges(Duration.ofSeconds(3), 100_000, LONG_COMMIT);
    assertThat(countCurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void delayWithoutPacketLossSuspendsNoReader() {
    simulation.getNetwork().setLossProbability(0);
    commitChanges(Duration.ofSeconds(5), FULL_WINDOW_BYTES, LONG_COMMIT);
    assertThat(countCurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void bucketWithFewReadersSuspendsNone() {
    readers.subList(3, READER_COUNT).forEach(reader -> reader.stream.close());
    readers = readers.subList(0, 3);
    for (int index = 0; index < READER_COUNT; index++) {
      openReader(StreamOptions.DEFAULT.withBuckets(List.of(1)));
    }
    commitChanges(Duration.ofSeconds(5), FULL_WINDOW_BYTES, LONG_COMMIT);
    assertThat(countCurrentReaders()).isEqualTo(3);
  }

  private void commitChanges(Duration duration, long backlogBytes, Duration commitLatency) {
    FakeChangelog changelog = changelogs.getFirst();
    changelog.backlogBytes = backlogBytes;
    for (long step = duration.dividedBy(STEP); step > 0; step--) {
      serverLoop.execute(
          () -> {
            changelog.timestampMicros =
                serverLoop.getCurrentTimeMicros() - commitLatency.toNanos() / 1000;
            changelog.commitChanges(3, 100);
          });
      simulation.runFor(STEP);
      readers.forEach(Reader::drainChanges);
    }
  }

  /** Lets the retransmissions end, which takes less time than a suspension. */
  private long countCurrentReaders() {
    simulation.runFor(Duration.ofMillis(700));
    readers.forEach(Reader::drainChanges);
    long endOffset = changelogs.getFirst().getEndOffset();
    return readers.stream().filter(reader -> reader.positions.get(0) == endOffset).count();
  }
}
