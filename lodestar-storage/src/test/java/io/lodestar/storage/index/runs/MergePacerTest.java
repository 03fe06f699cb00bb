package io.lodestar.storage.index.runs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class MergePacerTest {
  private static final long STEP_LENGTH = 1_000_000;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(1);
  private static final long PENDING_LENGTH = 800 * STEP_LENGTH;

  private final MergePacer pacer = new MergePacer(0);
  private long nowNanos;

  @BeforeEach
  void flushEveryTenSeconds() {
    for (int i = 0; i < 20; i++) {
      nowNanos += SECONDS.toNanos(10);
      pacer.recordFlush(nowNanos);
    }
  }

  @Test
  void spreadsPendingMergesOverFourFlushIntervals() {
    assertThat(800 * (STEP_NANOS + computePauseNanos(PENDING_LENGTH, 10)))
        .isCloseTo(SECONDS.toNanos(40), withinPercentage(1));
  }

  @Test
  void leavesMostOfTheTimeToReadsDuringLargeMerge() {
    assertThat(computePauseNanos(1000 * PENDING_LENGTH, 10)).isEqualTo(3 * STEP_NANOS);
  }

  @Test
  void yieldsToReadBacklogUntilItExpires() {
    long pauseNanos = computePauseNanos(PENDING_LENGTH, 10);
    pacer.recordReadBacklog(nowNanos);
    assertThat(computePauseNanos(PENDING_LENGTH, 10)).isGreaterThan(2 * pauseNanos);
    nowNanos += SECONDS.toNanos(1);
    assertThat(computePauseNanos(PENDING_LENGTH, 10)).isEqualTo(pauseNanos);
  }

  @Test
  void stopsPausingWellBeforeWritesWait() {
    pacer.recordReadBacklog(nowNanos);
    assertThat(computePauseNanos(PENDING_LENGTH, 36))
        .isPositive()
        .isLessThan(computePauseNanos(PENDING_LENGTH, 10));
    assertThat(computePauseNanos(PENDING_LENGTH, 48)).isZero();
  }

  private long computePauseNanos(long pendingLength, int maxRunCount) {
    return pacer.computePauseNanos(STEP_LENGTH, STEP_NANOS, pendingLength, maxRunCount, nowNanos);
  }
}
