package io.lodestar.cli.data;

import static io.lodestar.cli.data.BucketsCommand.getTieredOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.HistoryRpcs.HistoryOffsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BucketsCommandTest {
  private static final HistoryOffsets HISTORY =
      new HistoryOffsets(new long[] {0}, new long[] {70}, EpochHistory.EMPTY, Map.of());

  @Test
  void takesTieredOffsetOfRestartedLeaderFromHistory() {
    assertThat(getTieredOffset(createStatus(10, 10, 90), HISTORY)).isEqualTo(70);
    assertThat(getTieredOffset(createStatus(10, 10, 60), HISTORY)).isEqualTo(60);
    assertThat(getTieredOffset(createStatus(10, 10, 90), null)).isNull();
  }

  @Test
  void keepsTieredOffsetThatLeaderKnows() {
    assertThat(getTieredOffset(createStatus(10, 50, 90), null)).isEqualTo(50);
    assertThat(getTieredOffset(createStatus(90, 90, 90), null)).isEqualTo(90);
  }

  private static BucketStatus createStatus(long hotStartOffset, long tieredOffset, long endOffset) {
    return new BucketStatus(0, 1, hotStartOffset, tieredOffset, endOffset, 0, 0, 0);
  }
}
