package io.lodestar.testkit.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;

/** The documented text form and order of values, implemented independently of the product. */
public final class CellValues {
  private CellValues() {}

  public static String formatValue(Object value) {
    return switch (value) {
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      default -> value.toString();
    };
  }

  public static Object parseValue(DataType type, String text) {
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.valueOf(text);
      case INT -> Integer.valueOf(text);
      case BIGINT -> Long.valueOf(text);
      case FLOAT -> Float.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      case DECIMAL -> new BigDecimal(text).setScale(type.scale(), RoundingMode.UNNECESSARY);
      case STRING, JSON -> text;
      case BYTES -> Base64.getDecoder().decode(text);
      case DATE -> LocalDate.parse(text);
      case TIMESTAMP -> Instant.parse(text);
      case UUID -> UUID.fromString(text);
      case ARRAY, MAP, ROW -> throw new IllegalArgumentException(type + " is not a scalar type");
    };
  }

  static int compareWithLiteral(Object value, String literal) {
    return switch (value) {
      case Number number -> new BigDecimal(number.toString()).compareTo(new BigDecimal(literal));
      case byte[] bytes -> Arrays.compareUnsigned(bytes, Base64.getDecoder().decode(literal));
      case LocalDate date -> date.compareTo(LocalDate.parse(literal));
      case Instant time -> time.compareTo(Instant.parse(literal));
      default -> Arrays.compareUnsigned(value.toString().getBytes(UTF_8), literal.getBytes(UTF_8));
    };
  }
}
