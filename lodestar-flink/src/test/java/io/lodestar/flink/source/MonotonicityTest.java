package io.lodestar.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import io.lodestar.flink.source.Monotonicity.Direction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonotonicityTest {
  /**
   * The column {@code t} is metadata, {@code h} an unordered function of it, and {@code d} a later
   * time.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      (EXTRACT(YEAR, t) >= 2020) | INCREASING
      (EXTRACT(MONTH, t) >= 6) | UNKNOWN
      ((t + 86400000:INTERVAL DAY) > NOW()) | INCREASING
      ((t + 86400000:INTERVAL DAY) <= NOW()) | DECREASING
      ((t >= (NOW() - 86400000:INTERVAL DAY)) AND (t <= NOW())) | INCREASING
      (t <= (NOW() - 86400000:INTERVAL DAY)) | DECREASING
      ((t <= CURRENT_TIMESTAMP()) AND t IS NOT NULL) | CONSTANT
      (t <= PROCTIME_MATERIALIZE(PROCTIME())) | CONSTANT
      (CAST(t AS DATE) <= CURRENT_DATE()) | CONSTANT
      (CAST((Reinterpret((NOW() - t)) /INT 86400000) AS INTEGER) < 3) | INCREASING
      (CAST(t AS DATE) < CURRENT_DATE()) | DECREASING
      (CURRENT_DATE() > CAST(t AS DATE)) | DECREASING
      (t <= CURRENT_DATE()) | DECREASING
      (t <= CAST(CURRENT_DATE() AS TIMESTAMP(3))) | DECREASING
      (t < CAST((CURRENT_DATE() + 86400000:INTERVAL DAY) AS TIMESTAMP(3))) | CONSTANT
      (t < (CAST(CURRENT_DATE() AS TIMESTAMP(3)) + 3600000:INTERVAL HOUR)) | DECREASING
      (t <= CAST(NOW() AS TIMESTAMP_WITH_LOCAL_TIME_ZONE(0))) | DECREASING
      (d <= NOW()) | DECREASING
      (FLOOR(t, HOUR) <= NOW()) | CONSTANT
      (FLOOR(CAST(t AS TIMESTAMP(3)), DAY) < LOCALTIMESTAMP()) | CONSTANT
      (FLOOR(d, HOUR) <= NOW()) | DECREASING
      (CEIL(t, HOUR) <= NOW()) | DECREASING
      ((t - 3600000:INTERVAL HOUR) <= NOW()) | CONSTANT
      ((t - -3600000:INTERVAL HOUR) <= NOW()) | DECREASING
      (FLOOR(t, HOUR) <= FLOOR(NOW(), HOUR)) | CONSTANT
      (FLOOR(t, HOUR) < FLOOR(NOW(), HOUR)) | DECREASING
      (FLOOR(t, HOUR) <= FLOOR(NOW(), DAY)) | DECREASING
      (EXTRACT(YEAR, t) <= EXTRACT(YEAR, NOW())) | CONSTANT
      (FLOOR(t, DAY) >= x) | INCREASING
      (((t / 10) > 3) OR (((t * 2) - 1) > x)) | INCREASING
      ((t * -2) > x) | UNKNOWN
      ((t * x) > 5) | UNKNOWN
      ((100 / t) > 5) | UNKNOWN
      ((t > 3) AND (t < x)) | UNKNOWN
      SEARCH(t, Sarg[(3..10)]) | UNKNOWN
      (DATE_FORMAT(t, 'yyyy-MM-dd') >= '2020') | INCREASING
      (DATE_FORMAT(t, 'dd-MM-yyyy') >= '15') | UNKNOWN
      ((t > 5) AND (x > 1) IS NOT TRUE) | INCREASING
      (t > 5) IS NOT TRUE | DECREASING
      (COALESCE(x, t) >= NOW()) | INCREASING
      (h >= 1) | UNKNOWN
      (x <> 1) | CONSTANT
      """)
  void findsDirectionOfFilter(String filter, Direction expected) {
    List<String> names = List.of("t", "d", "h", "x");
    var columns =
        new Monotonicity(
            TrackedColumns.of(names, index -> index < 3),
            TrackedColumns.of(names, index -> index < 2),
            TrackedColumns.of(names, index -> index == 0));
    var description = OperatorDescription.parse("Calc(where=[" + filter + "])");

    assertThat(columns.findDirection(description.getAttribute("where"))).isEqualTo(expected);
  }
}
