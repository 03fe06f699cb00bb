package io.lodestar.storage.index;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FlushPacerTest {
  private static final long BUFFER_BYTES = 1 << 30;

  private final FlushPacer pacer = new FlushPacer(BUFFER_BYTES, 0);

  @Test
  void spreadsFlushOverPartOfLastInterval() {
    pacer.startFlush(BUFFER_BYTES, SECONDS.toNanos(16));
    assertThat(pacer.computePauseNanos(0.5, 0, SECONDS.toNanos(17))).isEqualTo(SECONDS.toNanos(5));
    assertThat(pacer.computePauseNanos(0.5, 0, SECONDS.toNanos(23))).isNegative();
  }

  @Test
  void keepsUpWithNextWriteBuffer() {
    pacer.startFlush(BUFFER_BYTES, SECONDS.toNanos(16));
    assertThat(pacer.computePauseNanos(0.5, BUFFER_BYTES / 2, SECONDS.toNanos(17))).isZero();
  }

  @Test
  void boundsDurationAfterLongInterval() {
    pacer.startFlush(BUFFER_BYTES, SECONDS.toNanos(1000));
    assertThat(pacer.computePauseNanos(1, 0, SECONDS.toNanos(1020))).isZero();
    pacer.startFlush(8_000_000, SECONDS.toNanos(2000));
    assertThat(pacer.computePauseNanos(1, 0, SECONDS.toNanos(2001))).isZero();
  }
}
