package io.lodestar.server.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.replication.SlowPeerDetector.Vote;
import org.junit.jupiter.api.Test;

class SpeedVoteTest {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);

  private final LinkDelay delay = new LinkDelay(0);
  private final SpeedVote vote = new SpeedVote();
  private long nowNanos;
  private long baselineMillis = 1;

  @Test
  void burstOfFiveSecondsIsNotSlow() {
    for (int window = 0; window < 30; window++) {
      assertThat(runWindow(window < 5 ? 500 : 1)).isEqualTo(Vote.NORMAL);
    }
  }

  @Test
  void relapsesAreRecognizedSoonerAndHeldLonger() {
    assertThat(countWindowsUntil(Vote.SLOW, 50)).isEqualTo(9);
    assertThat(countWindowsUntil(Vote.NORMAL, 1)).isEqualTo(12);

    for (int holdWindows : new int[] {60, 120, 240, 480, 480}) {
      assertThat(countWindowsUntil(Vote.SLOW, 50)).isEqualTo(2);
      assertThat(countWindowsUntil(Vote.NORMAL, 1)).isEqualTo(holdWindows);
    }

    for (int window = 0; window < 600; window++) {
      assertThat(runWindow(1)).isEqualTo(Vote.NORMAL);
    }
    assertThat(countWindowsUntil(Vote.SLOW, 50)).isEqualTo(9);
    assertThat(countWindowsUntil(Vote.NORMAL, 1)).isEqualTo(12);
  }

  @Test
  void holdEndsOnceTheOtherPeersAreSlower() {
    assertThat(countWindowsUntil(Vote.SLOW, 50)).isEqualTo(9);
    assertThat(countWindowsUntil(Vote.NORMAL, 1)).isEqualTo(12);
    assertThat(countWindowsUntil(Vote.SLOW, 50)).isEqualTo(2);

    baselineMillis = 100;

    assertThat(runWindow(1)).isEqualTo(Vote.NORMAL);
  }

  private int countWindowsUntil(Vote expected, long roundTripMillis) {
    int windowCount = 1;
    while (runWindow(roundTripMillis) != expected && windowCount < 1000) {
      windowCount++;
    }
    return windowCount;
  }

  private Vote runWindow(long roundTripMillis) {
    nowNanos += SECONDS.toNanos(1);
    delay.addSample(nowNanos, MILLISECONDS.toNanos(roundTripMillis));
    delay.closeWindow();
    vote.update(delay, MILLISECONDS.toNanos(baselineMillis), MIN_DELAY_NANOS);
    return vote.getVote();
  }
}
