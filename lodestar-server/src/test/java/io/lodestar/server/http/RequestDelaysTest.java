package io.lodestar.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestDelaysTest {
  private final RequestDelays delays = new RequestDelays(0);

  @Test
  void longPipelineAndIdleTimeAreNoDelay() {
    for (long startMillis = 10; startMillis < 5000; startMillis += 10) {
      assertThat(isDelayedAtStart(1, startMillis)).isFalse();
    }
    assertThat(isDelayedAtStart(60_000, 60_001)).isFalse();
  }

  @Test
  void pauseDelaysOnlyTheRequestsThatWaitedThroughIt() {
    assertThat(isDelayedAtStart(1, 2000)).isTrue();
    assertThat(isDelayedAtStart(1, 2010)).isTrue();
    assertThat(isDelayedAtStart(1, 2020)).isTrue();
    assertThat(isDelayedAtStart(2030, 2031)).isFalse();
  }

  @Test
  void slowRequestIsDelayedWithThoseBehindIt() {
    assertThat(isDelayedAtStart(1, 10)).isFalse();
    assertThat(delays.isRequestDelayed(MILLISECONDS.toNanos(2000))).isTrue();
    assertThat(isDelayedAtStart(20, 2010)).isTrue();
    assertThat(isDelayedAtStart(30, 2020)).isTrue();
  }

  private boolean isDelayedAtStart(long arrivalMillis, long startMillis) {
    delays.startRequest(MILLISECONDS.toNanos(arrivalMillis), MILLISECONDS.toNanos(startMillis));
    return delays.isRequestDelayed(MILLISECONDS.toNanos(startMillis));
  }
}
