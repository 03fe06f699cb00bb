package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lodestar.core.metadata.GroupIds;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LeadershipRampTest {
  @Test
  void doublesReturnedBucketsAtEqualIntervals() {
    long[] delays =
        IntStream.range(0, 3200)
            .mapToLong(bucket -> LeadershipRamp.computeDelayNanos(GroupIds.of(1, bucket), 5000))
            .toArray();
    for (int step = 0; step <= 5; step++) {
      long elapsedNanos = 1000L * step;
      assertThat(Arrays.stream(delays).filter(delay -> delay <= elapsedNanos).count())
          .isCloseTo(100L << step, withinPercentage(25));
    }
    assertThat(Arrays.stream(delays).max().orElseThrow()).isLessThanOrEqualTo(5000);
  }
}
