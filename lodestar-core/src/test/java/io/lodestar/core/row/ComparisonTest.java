package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.row.Comparison.Operator;
import io.lodestar.core.schema.Schema;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonTest {
  /** {@code order} is the sign of the stored value's comparison with the literal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      TIMESTAMP     | 2027-01-01T00:00:00.000001Z | 2027-01-01T00:00:00.0000015Z | -1
      TIMESTAMP     | 2027-01-01T00:00:00.000002Z | 2027-01-01T00:00:00.0000015Z | 1
      TIMESTAMP     | 2027-01-01T00:00:00.000001Z | 2027-01-01T00:00:00.0000010Z | 0
      TIMESTAMP     | 1969-12-31T23:59:59.999999Z | 1969-12-31T23:59:59.9999995Z | -1
      TIMESTAMP     | 2027-01-01 | -999999-01-01T00:00:00Z | 1
      INT           | 1 | 1.5 | -1
      INT           | 2 | 1.5 | 1
      INT           | -1 | -1.5 | 1
      INT           | -2 | -1.5 | -1
      INT           | 2 | 2.0 | 0
      INT           | 0 | 1e-999999999 | -1
      INT           | 2147483647 | 2147483648 | -1
      INT           | -2147483648 | -1e999999999 | 1
      BIGINT        | -9223372036854775808 | 0.5 | -1
      DECIMAL(4,2)  | 1.89 | 1.895 | -1
      DECIMAL(4,2)  | -99.99 | -100 | 1
      DECIMAL(38,2) | 1.90 | 1.895 | 1
      FLOAT         | 0.1 | 0.1 | 0
      FLOAT         | 0.1 | 0.1000000001 | -1
      FLOAT         | 16777216 | 16777217 | -1
      FLOAT         | 1073741824 | 1073741823 | 1
      FLOAT         | 1073741824 | 1.0737418E9 | 0
      FLOAT         | -0.0 | 1e-60 | -1
      FLOAT         | Infinity | 1e60 | 1
      FLOAT         | -Infinity | -1e60 | -1
      FLOAT         | NaN | 1e60 | 1
      DOUBLE        | 9007199254740992 | 9007199254740993 | -1
      DOUBLE        | 0 | -0.0 | 0
      DOUBLE        | NaN | NaN | 0
      """)
  void comparesLiteralsExactly(String type, String stored, String literal, int order) {
    Schema schema = Schema.parse("id INT, v " + type, "id");
    RowReader row = createRow(schema, Values.parse(schema.getColumn(1), stored));
    Map.of(
            "=",
            order == 0,
            "!=",
            order != 0,
            "<",
            order < 0,
            "<=",
            order <= 0,
            ">",
            order > 0,
            ">=",
            order >= 0)
        .forEach(
            (symbol, expected) -> {
              Comparison comparison =
                  ComparisonParser.parse(schema, "v " + symbol + " " + literal).get(0);
              assertThat(comparison.test(row)).as(symbol).isEqualTo(expected);
              assertThat(comparison.test(createRow(schema, null))).as(symbol).isFalse();
            });
  }

  @Test
  void comparesJavaValuesExactly() {
    assertHolds("TIMESTAMP", Instant.EPOCH, Operator.LESS, Instant.EPOCH.plusNanos(1));
    assertHolds("FLOAT", 0.1f, Operator.EQUAL, 0.1);
    assertHolds("FLOAT", 0.1f, Operator.EQUAL, (double) 0.1f);
    assertHolds("FLOAT", 1f, Operator.LESS, Math.nextUp(1.0));
    assertHolds("DOUBLE", 0x1p63, Operator.GREATER, Long.MAX_VALUE);
    assertHolds("BIGINT", Long.MAX_VALUE, Operator.LESS, Double.POSITIVE_INFINITY);
  }

  private static void assertHolds(String type, Object stored, Operator operator, Object value) {
    Schema schema = Schema.parse("id INT, v " + type, "id");
    assertThat(Comparison.of(schema, "v", operator, value).test(createRow(schema, stored)))
        .as("%s %s %s", stored, operator, value)
        .isTrue();
  }

  private static RowReader createRow(Schema schema, @Nullable Object value) {
    RowBuilder row = new RowBuilder(schema).set("id", 1).set("v", value);
    return new RowReader(schema).wrap(row.toKey(), row.toValue());
  }
}
