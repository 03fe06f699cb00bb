package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.cluster.KeyedLoad;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Repeats idempotency keys of any age, while they expire and nodes fail. */
class ExpiringKeysScenarioTest {
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(3);
  private static final Set<FaultKind> FAULTS =
      EnumSet.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.POWER_LOSS,
          FaultKind.NODE_PARTITION,
          FaultKind.CLIENT_PARTITION,
          FaultKind.CONNECTION_RESET,
          FaultKind.WIPED_DISK,
          FaultKind.DAMAGED_FILE,
          FaultKind.LEADERSHIP_TRANSFER);

  /** {@code -DseedCount} runs more. */
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noKeyAppliesTwiceOrExpiresEarly(long seed) {
    var scenario =
        new Scenario(
            seed,
            3,
            Map.of("session.timeout", SESSION_TIMEOUT.toSeconds() + "s", "wal.retained-size", "0"));
    scenario.stopLoad();
    var load = new KeyedLoad(scenario.cluster, SESSION_TIMEOUT);
    var faults =
        new FaultSchedule(scenario.cluster, scenario.workload, FAULTS, Duration.ofSeconds(2));
    scenario.runMillis(40_000);
    faults.stop();
    scenario.cluster.awaitHealthy();
    scenario.runMillis(8000);

    load.verify();
    load.verifyNewKeys();
    assertThat(load.getExpiredAttemptCount()).isPositive();
  }
}
