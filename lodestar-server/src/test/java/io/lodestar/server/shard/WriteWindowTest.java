package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WriteWindowTest {
  private long roundTripNanos;
  private long nowNanos;
  private final WriteWindow window = new WriteWindow(() -> roundTripNanos);

  @Test
  void staysWideWithoutALightConnection() {
    serveWindows(20, /* hasLightConnection= */ false);
    assertThat(window.getLimitBytes()).isEqualTo(WriteWindow.MAX_BYTES);
  }

  @Test
  void followsTheServiceRateBesideALightConnection() {
    serveWindows(200, /* hasLightConnection= */ true);
    assertThat(window.getLimitBytes()).isCloseTo(2_000_000, withinPercentage(1));
    serveWindows(40, /* hasLightConnection= */ true);
    assertThat(window.getLimitBytes()).isCloseTo(400_000, withinPercentage(1));
    serveWindows(1, /* hasLightConnection= */ true);
    assertThat(window.getLimitBytes()).isEqualTo(WriteWindow.MIN_BYTES);
  }

  @Test
  void longRoundTripRaisesTheTarget() {
    roundTripNanos = TimeUnit.MILLISECONDS.toNanos(10);
    serveWindows(40, /* hasLightConnection= */ true);
    assertThat(window.getLimitBytes()).isCloseTo(2_400_000, withinPercentage(1));
  }

  @Test
  void widensAfterTheLastLightFrame() {
    serveWindows(40, /* hasLightConnection= */ true);
    serveWindows(40, /* hasLightConnection= */ false);
    assertThat(window.getLimitBytes()).isEqualTo(WriteWindow.MAX_BYTES);
  }

  /** Models a saturated shard, whose latency is the window divided by its rate. */
  private void serveWindows(int megabytesPerSecond, boolean hasLightConnection) {
    for (int index = 0; index < 1000; index++) {
      if (hasLightConnection) {
        window.recordLightFrame(window.getLimitBytes(), nowNanos);
      }
      long latencyNanos = window.getLimitBytes() * 1000 / megabytesPerSecond;
      nowNanos += latencyNanos;
      window.recordLatency(latencyNanos, nowNanos);
    }
  }
}
