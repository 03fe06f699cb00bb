package io.lodestar.testkit.schema;

import io.lodestar.client.Row;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Columns of every type whose value is a function of another column's, and is written with it. A
 * model of a few columns thereby covers any schema, since each row that is read proves the rest.
 * The name {@code SOURCE__N} determines the source, the type and the function.
 */
public final class DerivedColumns {
  private static final String SEPARATOR = "__";
  private static final List<DataType> TYPES =
      Stream.of(
              "BOOLEAN",
              "INT",
              "BIGINT",
              "FLOAT",
              "DOUBLE",
              "DECIMAL(9,2)",
              "DECIMAL(18,0)",
              "DECIMAL(38,10)",
              "STRING",
              "BYTES",
              "DATE",
              "TIMESTAMP",
              "UUID")
          .map(DataType::parse)
          .toList();

  private DerivedColumns() {}

  public static Column createColumn(String source, int number) {
    return new Column(source + SEPARATOR + number, getType(number), /* nullable= */ true);
  }

  /** Returns {@code row} with those columns of {@code schema} that derive from its own. */
  public static Row extendRow(Schema schema, Row row) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>(row.toMap());
    for (Column column : schema.getColumns()) {
      String source = findSource(column.name());
      if (source != null && values.containsKey(source)) {
        values.put(column.name(), deriveValue(column.name(), values.get(source)));
      }
    }
    return Row.copyOf(values);
  }

  /** Returns {@code row} with each of its derived columns computed again from its source. */
  public static Row recomputeRow(Row row) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>(row.toMap());
    values.replaceAll(
        (name, value) -> {
          String source = findSource(name);
          return source == null ? value : deriveValue(name, values.get(source));
        });
    return Row.copyOf(values);
  }

  private static @Nullable String findSource(String name) {
    int index = name.indexOf(SEPARATOR);
    return index < 0 ? null : name.substring(0, index);
  }

  private static DataType getType(int number) {
    return TYPES.get(number % TYPES.size());
  }

  /** A column with an odd number is sometimes null, and so cannot be part of a key. */
  private static @Nullable Object deriveValue(String name, @Nullable Object source) {
    if (source == null) {
      return null;
    }
    int number = Integer.parseInt(name.substring(name.indexOf(SEPARATOR) + SEPARATOR.length()));
    long sourceHash = source instanceof Number value ? value.longValue() : source.hashCode();
    var random = new SplittableRandom(sourceHash * 1_000_003 + number);
    if (number % 2 == 1 && random.nextInt(3) == 0) {
      return null;
    }
    DataType type = getType(number);
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> (int) bits;
      case BIGINT -> bits;
      case FLOAT -> (float) bits / 8;
      case DOUBLE -> (double) bits / 1000;
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(bits).pow(3).remainder(BigInteger.TEN.pow(type.precision())),
              type.scale());
      case STRING -> "é€a".repeat(random.nextInt(4)) + (bits % 2 == 0 ? "" : bits);
      case JSON -> "[" + bits + "]";
      case ARRAY, MAP, ROW -> throw new IllegalArgumentException(type + " is not a scalar type");
      case BYTES -> BigInteger.valueOf(bits).toByteArray();
      case DATE -> LocalDate.ofEpochDay(bits % 700_000);
      case TIMESTAMP -> Timestamps.toInstant(bits >> 8);
      case UUID -> new UUID(bits, random.nextLong());
    };
  }
}
