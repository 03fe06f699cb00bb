package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the simulated latency of lookups and failovers with ReadIndex and with a lease. */
class LeaseBenchmark {
  private static final int LOOKUP_COUNT = 3000;

  @ParameterizedTest
  @CsvSource({"off,200", "use,200", "off,2000", "use,2000"})
  void measureLookups(String leaseMode, long roundTripMicros) {
    var scenario = new Scenario(1, 3, Map.of("lease", leaseMode));
    // A frame takes 5/8 of the maximum on average.
    scenario.network.setLatency(Duration.ofNanos(roundTripMicros * 1000 / 2 * 8 / 5));
    long[] micros = new long[LOOKUP_COUNT];
    for (int index = 0; index < LOOKUP_COUNT; index++) {
      long startNanos = scenario.simulation.getNanoTime();
      assertThat(scenario.readStock(scenario.otherClient)).isZero();
      micros[index] = (scenario.simulation.getNanoTime() - startNanos) / 1000;
      scenario.runMillis(2);
    }
    Arrays.sort(micros);
    scenario.awaitLeader().kill();
    System.out.printf(
        "lease=%s, round trip %d us: lookup p50 %d us, p99 %d us; write after a kill %d ms%n",
        leaseMode,
        roundTripMicros,
        micros[LOOKUP_COUNT / 2],
        micros[LOOKUP_COUNT * 99 / 100],
        scenario.measureWrite().toMillis());
    scenario.verify();
  }
}
