package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogLimitTest {
  private long nowNanos;
  private final BacklogLimit limit = new BacklogLimit(() -> nowNanos);

  @Test
  void limitFollowsTheRateAtWhichABacklogDrains() {
    assertLimit(BacklogLimit.MAX_BYTES, 1000);
    assertLimit((BacklogLimit.MAX_BYTES + 1) / 5, 10_000);
    assertLimit(BacklogLimit.MIN_BYTES, 1);
    assertLimit(BacklogLimit.MAX_BYTES, 1);
  }

  @Test
  void stallWithoutABacklogChangesNothing() {
    assertThat(limit.updateBacklog(1000)).isEqualTo(1000);
    nowNanos += TimeUnit.SECONDS.toNanos(5);
    assertThat(limit.updateBacklog(0)).isEqualTo(-1000);
    assertLimit(BacklogLimit.MAX_BYTES, 1);
  }

  /** Exceeds the limit by one byte, and drains that backlog in {@code drainMillis}. */
  private void assertLimit(long expectedBytes, long drainMillis) {
    limit.updateBacklog(expectedBytes + 1);
    assertThat(limit.isExceeded()).isTrue();
    limit.updateBacklog(expectedBytes);
    assertThat(limit.isExceeded()).isFalse();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(drainMillis);
    limit.updateBacklog(0);
  }
}
