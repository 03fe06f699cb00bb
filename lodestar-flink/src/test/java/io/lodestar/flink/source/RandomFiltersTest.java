package io.lodestar.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.flink.plan.TrackedColumns;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomFiltersTest {
  /** The column {@code t} depends on the current time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      (RAND((id * 7919)) < 0.5) | false
      (RAND(HASH_CODE(CAST(ID AS VARCHAR(10)))) < 0.5) | false
      (RAND_INTEGER(MOD(id, 7), 10) = 0) | false
      ((RAND(id) < 0.5) AND (t < NOW())) | false
      (RAND() < 0.5) | true
      (RAND(-42) < 0.5) | true
      (RAND(CAST(42:BIGINT AS INTEGER)) < 0.5) | true
      (RAND_INTEGER(id) = 0) | true
      (RAND_INTEGER(MOD(id, 7)) = 0) | true
      (RAND_INTEGER(42, id) = 0) | true
      ((RAND(id) < 0.5) OR (RAND() < 0.5)) | true
      (RAND((id + RAND_INTEGER(10))) < 0.5) | true
      (RAND((id + CAST(UNIX_TIMESTAMP() AS INTEGER))) < 0.5) | true
      (RAND((id + t)) < 0.5) | true
      (UUID() < id) | true
      """)
  void detectsCallThatDiffersInRetraction(String filter, boolean expected) {
    var timeColumns = new TrackedColumns(List.of("t"), Set.of(0));

    assertThat(RandomFilters.hasRandomCall(filter, timeColumns)).isEqualTo(expected);
  }
}
