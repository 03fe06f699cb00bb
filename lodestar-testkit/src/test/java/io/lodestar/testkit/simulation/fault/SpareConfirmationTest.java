package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup asks one follower first, and must not wait for it. All times are simulated. */
class SpareConfirmationTest {
  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void lookupsStayFastWithoutEitherFollower(int followerIndex, boolean isKilled) {
    var scenario = new Scenario(1);
    scenario.network.setLatency(Duration.ofNanos(200_000));
    scenario.runMillis(1000);
    var follower = scenario.listFollowers().get(followerIndex);
    if (isKilled) {
      follower.kill();
    } else {
      follower.getProcess().pause();
    }

    for (int index = 0; index < 300; index++) {
      long startNanos = scenario.simulation.getNanoTime();
      assertThat(scenario.readStock(scenario.otherClient)).isZero();
      // A repeated request would take until the next tick, up to 50 ms.
      assertThat(Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos))
          .isLessThan(Duration.ofMillis(5));
      scenario.runMillis(7);
    }
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lookupsStopWaitingForSlowFollower(int followerIndex) {
    var scenario = new Scenario(1);
    scenario.network.setLatency(Duration.ofNanos(100_000));
    scenario.listFollowers().get(followerIndex).getHost().setFrameDelay(_ -> 3_000_000);
    for (int index = 0; index < 100; index++) {
      assertThat(scenario.readStock(scenario.otherClient)).isZero();
      scenario.runMillis(10);
    }

    for (int index = 0; index < 100; index++) {
      long startNanos = scenario.simulation.getNanoTime();
      assertThat(scenario.readStock(scenario.otherClient)).isZero();
      // A confirmation is late only after 0.7 ms.
      assertThat(Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos))
          .isLessThan(Duration.ofNanos(700_000));
      scenario.runMillis(10);
    }
    scenario.verify();
  }
}
