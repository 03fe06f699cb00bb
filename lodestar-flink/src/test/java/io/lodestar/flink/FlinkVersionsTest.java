package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlinkVersionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"1.20.3", "2.2.0", "2.4-SNAPSHOT", "2.30.0"})
  void refusesOtherReleases(String version) {
    assertThatThrownBy(() -> FlinkVersions.checkSupported(version))
        .hasMessage("the Lodestar connector supports Flink 2.3.x, but this is Flink " + version);
  }
}
