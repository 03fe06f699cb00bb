package io.lodestar.server.http;

import static io.lodestar.server.http.ReadPauses.MAX_ORDINARY_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadPausesTest {
  private final ReadPauses pauses = new ReadPauses();
  private long nowNanos;

  @Test
  void inputOfDeepPipelineWaitsOnlyForThePausesSinceItsArrival() {
    for (int round = 1; round <= 100; round++) {
      pauses.recordRead(1000, 3000);
      pauseReading(10);

      assertThat(pauses.getWaitNanos()).isEqualTo(10L * Math.min(round, 4));
    }
    pauses.recordRead(4000, 0);
    assertThat(pauses.getWaitNanos()).isZero();
  }

  @Test
  void longDelayCountsUntilTheClientsBufferIsRead() {
    pauseReading(5 * MAX_ORDINARY_DELAY_NANOS);

    pauses.recordRead(1000, 0);
    pauses.discardDelaysBefore(nowNanos - 1);
    assertThat(pauses.getWaitNanos()).isEqualTo(10 * MAX_ORDINARY_DELAY_NANOS);

    pauses.discardDelaysBefore(nowNanos);
    assertThat(pauses.getWaitNanos()).isZero();
  }

  private void pauseReading(long nanos) {
    pauses.startPause(nowNanos);
    nowNanos += nanos;
    pauses.endPause(nowNanos);
  }
}
