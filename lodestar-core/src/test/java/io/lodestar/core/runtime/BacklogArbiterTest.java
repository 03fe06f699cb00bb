package io.lodestar.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogArbiterTest {
  private final BacklogArbiter arbiter = new BacklogArbiter(0);

  @Test
  void runsAllWorkThatIsOnSchedule() {
    assertThat(tryRun(0.2, 1)).isTrue();
    assertThat(tryRun(-0.5, 2)).isTrue();
    assertThat(tryRun(0, 3)).isTrue();
  }

  @Test
  void pausesWorkWhileOtherWorkIsMuchFurtherBehind() {
    for (int millis = 0; millis < 100; millis += 10) {
      assertThat(tryRun(0.6, millis)).isTrue();
      assertThat(tryRun(0.4, millis + 1)).isTrue();
      assertThat(tryRun(0.3, millis + 2)).isFalse();
    }
  }

  @Test
  void resumesWorkOnceTheUrgentWorkHasBlocked() {
    assertThat(tryRun(0.8, 0)).isTrue();
    assertThat(tryRun(0, 19)).isFalse();
    assertThat(tryRun(0, 20)).isTrue();
  }

  private boolean tryRun(double backlog, long nowMillis) {
    return arbiter.tryRun(backlog, MILLISECONDS.toNanos(nowMillis));
  }
}
