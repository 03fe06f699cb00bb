package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingPolicyTest {
  private static final long MILLISECOND = 1_000_000;

  private final BatchingPolicy policy = new BatchingPolicy(ReplicationOptions.DEFAULT, 0);

  @ParameterizedTest
  @CsvSource({
    "1, 0, 0, 0",
    "11, 0, 0, 1",
    "500, 0, 0, 6",
    "1, 100, 0, 3",
    "500, 0, 5, 10",
    "500, 0, 50, 20"
  })
  void pauseGrowsWithGroupsReadsAndRoundTrip(
      int groupCount, long readCount, long roundTripMillis, long expectedMillis) {
    policy.recordRound(0, groupCount, readCount, roundTripMillis * MILLISECOND);

    assertThat(policy.getRoundDelayNanos(0)).isEqualTo(expectedMillis * MILLISECOND);
  }

  @Test
  void oneHotGroupGetsARoundEachMillisecond() {
    long nowNanos = 0;
    for (int round = 0; round < 104; round++) {
      nowNanos += Math.max(0, policy.getRoundDelayNanos(nowNanos));
      policy.recordRound(nowNanos, 1, 0, 0);
    }

    assertThat(nowNanos).isEqualTo(100 * MILLISECOND);
  }

  @Test
  void longPauseSpacesSyncsUntilRoundsEnd() {
    policy.recordRound(0, 500, 0, 9 * MILLISECOND);
    policy.recordSync(0);
    assertThat(policy.getSyncDelayNanos(0)).isEqualTo(3 * MILLISECOND);

    policy.recordSync(1000 * MILLISECOND);
    assertThat(policy.getSyncDelayNanos(1000 * MILLISECOND)).isNegative();
  }
}
