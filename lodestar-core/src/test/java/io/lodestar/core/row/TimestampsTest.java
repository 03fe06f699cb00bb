package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
  @Test
  void commonFormAgreesWithGeneralParser() {
    var random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      String seconds =
          Instant.ofEpochSecond(random.nextLong(-62_167_219_200L, 253_402_300_800L))
              .toString()
              .replace("Z", "");
      String digits =
          random.ints(i % 10, 0, 10).mapToObj(String::valueOf).collect(Collectors.joining());
      String local = digits.isEmpty() ? seconds : seconds + "." + digits;
      assertThat(List.of(local + "Z", local, local.replace('T', ' '), local + "+00:00"))
          .extracting(Timestamps::parse)
          .containsOnly(Instant.parse(local + "Z"));
    }
  }

  @Test
  void rejectsInvalidFields() {
    for (String text :
        List.of(
            "2027-02-29T00:00:00Z",
            "2027-01-01T24:00:00Z",
            "2027-01-01T00:00:60Z",
            "2027-01-+1T00:00:00Z",
            "2027-01-01T00:00:00.0123456789Z")) {
      assertThatThrownBy(() -> Timestamps.parse(text)).isInstanceOf(DateTimeException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-10 06:18:00+00",
        "2027-01-10 01:18:00.000-05",
        "2027-01-10T11:48+0530",
        "2027-01-10T11:48:00+05:30",
        "2027-01-10t06:18z",
        "2027-01-10T07:18:00+01:00[Europe/Paris]"
      })
  void acceptsEveryFormOfOffset(String text) {
    assertThat(Timestamps.parse(text)).isEqualTo("2027-01-10T06:18:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2027-02-30 06:18:00+00", "2027-01-10 06:18:00+19", "2027-01-10 06:18:00+053"})
  void refusesAnInvalidDateOrOffset(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Timestamps.parseArgument(text));
  }
}
