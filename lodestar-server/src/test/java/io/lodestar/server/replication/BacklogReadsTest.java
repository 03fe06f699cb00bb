package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogReadsTest {
  private static final int READ_LENGTH = 256 << 10;
  private static final long READ_NANOS = 100_000;

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final BacklogReads reads = new BacklogReads(loop);
  private final long[] readBytesByGroup = new long[4];

  @ParameterizedTest
  @CsvSource({"0, 32", "20, 72", "300, 632"})
  void readsTwiceTheProposedBytesOnTopOfBaseRate(int proposedMibPerSecond, long expectedMib) {
    readRepeatedly(0);

    for (int round = 0; round < 125; round++) {
      reads.recordProposal((proposedMibPerSecond << 20) / 125);
      loop.runFor(Duration.ofMillis(8));
    }

    assertThat(readBytesByGroup[0] >> 20).isBetween(expectedMib - 2, expectedMib + 2);
  }

  @Test
  void groupsTakeTurns() {
    for (int group = 0; group < readBytesByGroup.length; group++) {
      readRepeatedly(group);
    }

    loop.runFor(Duration.ofSeconds(1));

    for (long byteCount : readBytesByGroup) {
      assertThat(byteCount >> 20).isBetween(7L, 8L);
    }
  }

  private void readRepeatedly(int group) {
    reads.submitRead(
        onDone ->
            loop.schedule(
                READ_NANOS,
                () -> {
                  readBytesByGroup[group] += READ_LENGTH;
                  onDone.accept(READ_LENGTH);
                  readRepeatedly(group);
                }));
  }
}
