package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.stream.ChangeBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Readers with different columns and offsets catch up with buckets of different rates. */
class GroupCatchUpTest extends StreamFixture {
  private static final int BUCKET_COUNT = 24;
  private static final int READER_COUNT = 12;
  private static final Duration STEP = Duration.ofMillis(20);
  private static final int STEPS_PER_SECOND = 50;

  private final List<ChangeStream> streams = new ArrayList<>();
  private long sentChangeCount;

  GroupCatchUpTest() {
    super(BUCKET_COUNT, 48 << 20);
  }

  @Test
  void readersShareTheLogReadsAndAreSentLittleExcess() {
    long neededChangeCount = -openLateReaders();
    runSeconds(8);
    assertThat(getMaxLagSeconds()).isLessThan(1);
    neededChangeCount += streams.stream().mapToLong(GroupCatchUpTest::sumPositions).sum();
    long committedCount = changelogs.stream().mapToLong(FakeChangelog::getEndOffset).sum();
    assertThat(sentChangeCount).isLessThan(neededChangeCount * 115 / 100);
    assertThat(changelogs.stream().mapToLong(changelog -> changelog.readChangeCount).sum())
        .isLessThan(2 * committedCount);
  }

  @Test
  void readersCatchUpOverALongAndVariableRoundTrip() {
    openLateReaders();
    runSeconds(0.2);
    simulation.getNetwork().setLatency(Duration.ofMillis(150));
    runSeconds(10);
    assertThat(getMaxLagSeconds()).isLessThan(1);
  }

  /** Opens readers that are 19 to 30 s behind, and returns the sum of their offsets. */
  private long openLateReaders() {
    delayLogReads(Duration.ofMillis(30));
    runSeconds(30);
    simulation
        .getNetwork()
        .setFrameFilter(
            (source, _, frame) -> {
              if (source.equals("node") && frame[0] == FrameType.STREAM_CHANGES) {
                sentChangeCount +=
                    ChangeBlock.readRanges(frame).stream()
                        .mapToLong(OffsetRange::countChanges)
                        .sum();
              }
              return frame;
            });
    for (int reader = 0; reader < READER_COUNT; reader++) {
      Map<Integer, Long> offsets = new TreeMap<>();
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        offsets.put(bucket, (long) reader * STEPS_PER_SECOND * getChangesPerStep(bucket));
      }
      StreamOptions options =
          StreamOptions.DEFAULT
              .withStart(new StreamStart.AtOffsets(offsets))
              .withColumns(
                  reader % 3 == 0 ? List.of("data") : reader % 3 == 1 ? null : List.of("id"));
      streams.add(await(table.openStreamAsync(options)));
    }
    return streams.stream().mapToLong(GroupCatchUpTest::sumPositions).sum();
  }

  private void runSeconds(double seconds) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      serverLoop.execute(
          () -> {
            for (FakeChangelog changelog : changelogs) {
              changelog.timestampMicros += STEP.toNanos() / 1000;
              changelog.commitChanges(getChangesPerStep(changelog.getBucket()), 200);
            }
          });
      simulation.runFor(STEP);
      for (ChangeStream stream : streams) {
        while (stream.poll(Duration.ZERO).next()) {}
      }
    }
  }

  private double getMaxLagSeconds() {
    double maxLagSteps = 0;
    for (ChangeStream stream : streams) {
      for (Map.Entry<Integer, Long> position : stream.getPositions().getOffsets().entrySet()) {
        double lag = changelogs.get(position.getKey()).getEndOffset() - position.getValue();
        maxLagSteps = Math.max(maxLagSteps, lag / getChangesPerStep(position.getKey()));
      }
    }
    return maxLagSteps / STEPS_PER_SECOND;
  }

  private static int getChangesPerStep(int bucket) {
    return bucket == 0 ? 20 : 3 + bucket % 4;
  }

  private static long sumPositions(ChangeStream stream) {
    return stream.getPositions().getOffsets().values().stream().mapToLong(Long::longValue).sum();
  }
}
