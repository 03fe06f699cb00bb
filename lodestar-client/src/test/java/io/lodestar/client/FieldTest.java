package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldTest {
  private static final Field<Integer> ID = Field.ofInt("id");
  private static final Field<Long> STOCK = Field.ofLong("stock");

  @Test
  void eachFieldReadsBackAValueOfItsJavaType() {
    assertRoundTrip(Field.ofBoolean("value"), true);
    assertRoundTrip(Field.ofInt("value"), -7);
    assertRoundTrip(Field.ofLong("value"), 1L << 40);
    assertRoundTrip(Field.ofFloat("value"), 1.5f);
    assertRoundTrip(Field.ofDouble("value"), 0.1);
    assertRoundTrip(Field.ofDecimal("value", 10, 2), new BigDecimal("1.89"));
    assertRoundTrip(Field.ofString("value"), "milk");
    assertRoundTrip(Field.ofBytes("value"), new byte[] {0, -1});
    assertRoundTrip(Field.ofDate("value"), LocalDate.of(2027, 1, 7));
    assertRoundTrip(Field.ofTimestamp("value"), Instant.parse("2027-01-07T12:00:00.000001Z"));
    assertRoundTrip(Field.ofUuid("value"), new UUID(1, -2));
  }

  @Test
  void eachGuardSelectsTheExpectedValues() {
    assertMatches(STOCK.isEqualTo(2L), 2L);
    assertMatches(STOCK.isNotEqualTo(2L), 1L, 3L);
    assertMatches(STOCK.isLessThan(2L), 1L);
    assertMatches(STOCK.isAtMost(2L), 1L, 2L);
    assertMatches(STOCK.isGreaterThan(2L), 3L);
    assertMatches(STOCK.isAtLeast(2L), 2L, 3L);
    assertMatches(STOCK.isNull(), (Long) null);
    assertMatches(STOCK.isNotNull(), 1L, 2L, 3L);
  }

  private static <T> void assertRoundTrip(Field<T> field, T value) {
    assertThat(Row.copyOf(encodeRow(field, value)).getValue(field)).isEqualTo(value);
  }

  private static void assertMatches(Guard guard, Long... expectedValues) {
    var comparison = (Comparison) guard.bind(createSchema(STOCK)).get(0);
    assertThat(
            Stream.of(1L, 2L, 3L, null).filter(value -> comparison.test(encodeRow(STOCK, value))))
        .containsExactly(expectedValues);
  }

  private static <T> RowReader encodeRow(Field<T> field, T value) {
    Schema schema = createSchema(field);
    RowBuilder row = new RowBuilder(schema).set(ID.getName(), 1).set(field.getName(), value);
    return new RowReader(schema).wrap(row.toKey(), row.toValue());
  }

  private static Schema createSchema(Field<?> field) {
    return TableSpec.of("items", ID, field).withPrimaryKey(ID).toSchema();
  }
}
