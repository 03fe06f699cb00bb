package io.lodestar.core.units;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class UnitsTest {
  @Test
  void parsesSizes() {
    assertThat(Units.parseSize("0")).isZero();
    assertThat(Units.parseSize("1MiB")).isEqualTo(1 << 20);
    assertThat(Units.parseSize("1.5 gib")).isEqualTo(3L << 29);
    assertThat(Units.parseSize("2MB")).isEqualTo(2_000_000);
  }

  @Test
  void parsesDurations() {
    assertThat(Units.parseDuration("0")).isZero();
    assertThat(Units.parseDuration("250ms")).hasMillis(250);
    assertThat(Units.parseDuration("1.5h")).hasMinutes(90);
  }

  @Test
  void rejectsOnlyAmbiguousLetterCase() {
    assertThatThrownBy(() -> Units.parseDuration("6M")).hasMessageContaining("months or minutes");
    assertThatThrownBy(() -> Units.parseSize("100Mb")).hasMessageContaining("bits");
    assertThatThrownBy(() -> Units.parseSize("1 Gib")).hasMessageContaining("bits");
    assertThat(Units.parseDuration("6m")).hasMinutes(6);
    assertThat(Units.parseDuration("6MIN")).hasMinutes(6);
    assertThat(Units.parseDuration("7D")).hasDays(7);
  }

  @Test
  void rejectsInvalidQuantities() {
    assertThatThrownBy(() -> Units.parseDuration("5")).hasMessageContaining("such as 30s");
    assertThatThrownBy(() -> Units.parseSize("-1MiB")).hasMessageContaining("'-1MiB'");
    assertThatThrownBy(() -> Units.parseSize("99999999TiB")).hasMessageContaining("too large");
  }
}
