package io.lodestar.core.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreTimesTest {
  @Test
  void computesRatiosOfSelectedCores() {
    var start =
        new CoreTimes(
            0,
            List.of(
                "cpu  9 9 9 9 9 9 9 9 0 0",
                "cpu0 0 0 0 5 0 0 0 1 0 0",
                "cpu1 0 0 0 0 0 0 0 0 0 0"));
    var end =
        new CoreTimes(
            1_000_000_000,
            List.of("cpu0 70 0 0 20 5 0 0 11 0 0", "cpu1 0 0 0 100 0 0 0 0 0 0", "ctxt 7"));

    assertThat(end.computeBusyRatio(start, List.of(0))).isCloseTo(0.7, within(1e-9));
    assertThat(end.computeStolenRatio(start, List.of(0, 1))).isCloseTo(0.05, within(1e-9));
    assertThat(end.computeBusyRatio(start, List.of(2))).isZero();
  }
}
