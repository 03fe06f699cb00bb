package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;

import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.ValueKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;

/** Draws non-null values: small ones, boundary cases, and any of the type's range. */
public final class ValueGenerator {
  private static final List<Integer> INTS =
      List.of(Integer.MIN_VALUE, Integer.MIN_VALUE + 1, Integer.MAX_VALUE, -1, 0, 128, 65_536);
  private static final List<Long> LONGS =
      List.of(
          Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE, -1L, 0L, 1L << 31, (1L << 53) + 1);
  private static final List<Float> FLOATS =
      List.of(
          0f,
          -0f,
          Float.NaN,
          Float.POSITIVE_INFINITY,
          Float.NEGATIVE_INFINITY,
          Float.MIN_VALUE,
          Float.MAX_VALUE,
          -Float.MAX_VALUE,
          0.1f,
          1.234f);
  private static final List<Double> DOUBLES =
      List.of(
          0d,
          -0d,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY,
          Double.MIN_VALUE,
          Double.MAX_VALUE,
          -Double.MAX_VALUE,
          0.1,
          1.234);
  private static final List<String> STRINGS =
      List.of(
          "",
          " ",
          " a ",
          "null",
          "NULL",
          "\\N",
          "N/A",
          "it's",
          "\"",
          "a,b;c|d\te",
          "a\nb",
          "a\r\nb",
          "\r",
          "\\",
          "\0",
          "a\0b",
          "=1+1",
          "'=1",
          "-1",
          "1,5",
          "x AND y = 1",
          "%20+&#",
          "Iıİi",
          "ß",
          "e\u0301",
          "\u0663",
          "\uFEFFa",
          "\uFFFD",
          "\uFFFF",
          "\u2028",
          "😀",
          "x".repeat(127),
          "x".repeat(128),
          "é".repeat(300));
  private static final List<String> JSON_TEXTS =
      List.of(
          "null",
          "true",
          "\"\"",
          "-1",
          "-0.0E+400",
          "{}",
          " [1 ,\t2]\r\n",
          "{\"b\":1,\"a\":2,\"a\":3}",
          "\"\\u0000\\ud800 it's 😀\"");

  private static final List<String> HEX_STRINGS =
      List.of("", "00", "0000", "7f", "80", "ff", "fbff", "c328", "35e2cb", "ff".repeat(128));

  /** Calendar boundaries, and days that some calendar or time zone skips. */
  private static final List<String> DATES =
      List.of(
          "0000-01-01",
          "-0001-12-31",
          "0001-01-01",
          "0099-03-04",
          "1582-10-10",
          "1900-02-28",
          "2000-02-29",
          "2011-12-30",
          "2018-11-04",
          "9999-12-31",
          "+10000-01-01");

  /** Instants at which a tested time zone changes its offset. */
  private static final List<String> ZONE_TRANSITIONS =
      List.of(
          "2026-03-08T10:00:00Z",
          "2026-11-01T09:00:00Z",
          "2026-03-29T01:00:00Z",
          "2026-10-25T01:00:00Z",
          "1985-12-31T18:30:00Z",
          "2011-12-30T10:00:00Z");

  private static final Instant MIN_NESTED_TIMESTAMP = Instant.parse("-290308-12-22T00:00:00Z");

  private ValueGenerator() {}

  public static Object drawValue(Random random, ModelColumn column) {
    return switch (random.nextInt(3)) {
      case 0 -> drawSmallValue(random, column);
      case 1 -> drawBoundaryValue(random, column);
      default -> drawUniformValue(random, column);
    };
  }

  /**
   * Returns up to 48 KiB for a string or bytes, hundreds of items for an array or a map, and any
   * value for another type.
   */
  static Object drawLargeValue(Random random, ModelColumn column) {
    int length = pickOne(random, List.of(16_383, 16_384, random.nextInt(48 << 10)));
    return switch (column.kind()) {
      case STRING -> drawBytes(random, length).hex().substring(length);
      case BYTES -> drawBytes(random, length);
      case ARRAY, MAP -> drawNestedValue(random, column, length / 100);
      default -> drawValue(random, column);
    };
  }

  /** An array or a map gets up to {@code itemCount} items, and those inside it get few. */
  private static Object drawNestedValue(Random random, ModelColumn column, int itemCount) {
    List<ModelColumn> children = column.children();
    if (column.kind() == ValueKind.ROW) {
      return ModelRows.buildRow(children, field -> drawPart(random, field));
    }
    Stream<Object> items =
        Stream.generate(() -> drawPart(random, children.getFirst())).limit(itemCount);
    return column.kind() == ValueKind.ARRAY
        ? items.toList()
        : ModelValues.buildMap(
            items.distinct().toList(), key -> key, _ -> drawPart(random, children.getLast()));
  }

  private static Object drawPart(Random random, ModelColumn part) {
    if (part.nullable() && random.nextInt(5) == 0) {
      return null;
    }
    Object value =
        part.kind().isNested()
            ? drawNestedValue(random, part, random.nextInt(3))
            : drawValue(random, part);
    // Inside a nested value, 'lodestar sql' refuses the few times that DuckDB cannot parse.
    boolean isTooEarly =
        value.equals(LocalDate.ofEpochDay(Integer.MIN_VALUE))
            || (value instanceof Instant time
                && time.isBefore(MIN_NESTED_TIMESTAMP)
                && ModelValues.toEpochMicros(time) != -Long.MAX_VALUE);
    return isTooEarly ? drawPart(random, part) : value;
  }

  static Object drawSmallValue(Random random, ModelColumn column) {
    int number = random.nextInt(-3, 10);
    return switch (column.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> number;
      case BIGINT -> (long) number;
      case FLOAT -> number / 4f;
      case DOUBLE -> number / 10d;
      case DECIMAL -> BigDecimal.valueOf(number, column.scale());
      case STRING -> "item" + number;
      case JSON -> Integer.toString(number);
      case BYTES -> ByteString.copyOf(new byte[] {(byte) number});
      case DATE -> LocalDate.of(2027, 1, 1).plusDays(number);
      case TIMESTAMP ->
          Instant.parse(pickOne(random, ZONE_TRANSITIONS))
              .plusSeconds(1800L * random.nextInt(-20, 21));
      case UUID -> new UUID(0, number);
      case ARRAY, MAP, ROW -> drawNestedValue(random, column, random.nextInt(2));
    };
  }

  private static Object drawBoundaryValue(Random random, ModelColumn column) {
    return switch (column.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> pickOne(random, INTS);
      case BIGINT -> pickOne(random, LONGS);
      case FLOAT -> pickOne(random, FLOATS);
      case DOUBLE -> pickOne(random, DOUBLES);
      case DECIMAL ->
          applyRandomSign(
              random,
              column,
              pickOne(
                  random,
                  List.of(
                      BigInteger.ZERO,
                      BigInteger.TEN.pow(column.precision() - 1),
                      BigInteger.TEN.pow(column.precision()).subtract(BigInteger.ONE))));
      case STRING -> pickOne(random, STRINGS);
      case JSON -> pickOne(random, JSON_TEXTS);
      case BYTES -> new ByteString(pickOne(random, HEX_STRINGS));
      case DATE ->
          random.nextBoolean()
              ? LocalDate.parse(pickOne(random, DATES))
              : LocalDate.ofEpochDay(pickOne(random, INTS));
      case TIMESTAMP ->
          random.nextBoolean()
              ? Instant.parse(
                  pickOne(random, DATES)
                      + (random.nextBoolean() ? "T00:00:00Z" : "T23:59:59.999999Z"))
              : ModelValues.toInstant(pickOne(random, LONGS));
      case UUID -> new UUID(pickOne(random, LONGS), pickOne(random, LONGS));
      case ARRAY, MAP, ROW -> drawNestedValue(random, column, random.nextInt(4));
    };
  }

  private static Object drawUniformValue(Random random, ModelColumn column) {
    // The shifts spread the values over all magnitudes.
    int intValue = random.nextInt() >> random.nextInt(24);
    long longValue = random.nextLong() >> random.nextInt(48);
    return switch (column.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> intValue;
      case BIGINT -> longValue;
      case FLOAT -> canonicalizeNan(Float.intBitsToFloat(random.nextInt()), Float.NaN);
      case DOUBLE -> canonicalizeNan(Double.longBitsToDouble(random.nextLong()), Double.NaN);
      case DECIMAL ->
          applyRandomSign(
              random,
              column,
              new BigInteger(random.nextInt(1, 140), random)
                  .mod(BigInteger.TEN.pow(column.precision())));
      case STRING -> drawText(random);
      case JSON -> "{\"n\": %s, \"s\": \"%s\"}".formatted(longValue, drawBytes(random, 6).hex());
      case BYTES -> drawBytes(random, random.nextInt(40));
      case DATE -> LocalDate.ofEpochDay(intValue);
      case TIMESTAMP -> ModelValues.toInstant(longValue);
      case UUID -> new UUID(random.nextLong(), random.nextLong());
      case ARRAY, MAP, ROW -> drawNestedValue(random, column, random.nextInt(12));
    };
  }

  /** Text has only one NaN, so the model does not distinguish payloads. */
  private static Number canonicalizeNan(Number number, Number canonicalNan) {
    return Double.isNaN(number.doubleValue()) ? canonicalNan : number;
  }

  private static BigDecimal applyRandomSign(
      Random random, ModelColumn column, BigInteger unscaled) {
    return new BigDecimal(random.nextBoolean() ? unscaled : unscaled.negate(), column.scale());
  }

  private static String drawText(Random random) {
    var text = new StringBuilder();
    int codePointBound = pickOne(random, List.of(0x80, 0x800, Character.MAX_CODE_POINT + 1));
    random
        .ints(random.nextInt(1, 20), 0, codePointBound)
        .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
        .forEach(text::appendCodePoint);
    return text.toString();
  }

  private static ByteString drawBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyOf(bytes);
  }
}
