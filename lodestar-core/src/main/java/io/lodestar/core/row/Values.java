package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.math.DoubleMath;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaMismatchException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts Java objects and text to column values. The classes of the types are Boolean, Integer,
 * Long, Float, Double, BigDecimal, String, byte[], LocalDate, Instant and UUID.
 */
public final class Values {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int NANOS_PER_MICRO = 1000;
  private static final Pattern UUID_SYNTAX =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private Values() {}

  /**
   * Returns {@code value} as the class of {@code column}. An integer or decimal column takes any
   * number that it can hold exactly.
   *
   * @throws IllegalArgumentException naming the column, if the value has another type or does not
   *     fit
   */
  public static Object convert(Column column, Object value) {
    DataType type = column.type();
    try {
      Object converted =
          switch (type.kind()) {
            case BOOLEAN -> value instanceof Boolean ? value : null;
            case INT ->
                value instanceof Integer
                    ? value
                    : value instanceof Number number
                        ? (Object) toFixedPoint(number).intValueExact()
                        : null;
            case BIGINT ->
                value instanceof Long
                    ? value
                    : value instanceof Number number
                        ? (Object) toFixedPoint(number).longValueExact()
                        : null;
            case FLOAT ->
                value instanceof Number number && !isOverflow(number, number.floatValue())
                    ? (Object) number.floatValue()
                    : null;
            case DOUBLE ->
                value instanceof Number number && !isOverflow(number, number.doubleValue())
                    ? (Object) number.doubleValue()
                    : null;
            case DECIMAL ->
                value instanceof Number number ? rescale(type, toFixedPoint(number)) : null;
            case STRING ->
                value instanceof String text && !hasUnpairedSurrogate(text) ? value : null;
            case BYTES -> value instanceof byte[] ? value : null;
            case DATE ->
                value instanceof LocalDate date && date.toEpochDay() == (int) date.toEpochDay()
                    ? value
                    : null;
            case TIMESTAMP ->
                value instanceof Instant instant
                    ? Timestamps.toInstant(Timestamps.toMicros(instant))
                    : null;
            case UUID -> value instanceof UUID ? value : null;
          };
      if (converted != null) {
        return converted;
      }
    } catch (ArithmeticException | NumberFormatException e) {
      throw newMismatchException(column, value, e);
    }
    throw newMismatchException(column, value, null);
  }

  /**
   * Parses the text form of a value: ISO 8601 for dates and timestamps, base64 for bytes.
   *
   * @throws IllegalArgumentException naming the column, if {@code text} is not such a value
   */
  public static Object parse(Column column, String text) {
    Object value = parseLiteral(column, text);
    checkTimestampPrecision(column, value);
    return convert(column, value);
  }

  /**
   * Throws {@link IllegalArgumentException} for an instant that {@link #convert} would truncate.
   */
  public static void checkTimestampPrecision(Column column, Object value) {
    if (value instanceof Instant time
        && time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO != 0) {
      throw new IllegalArgumentException(
          "column '"
              + column.name()
              + "' cannot hold "
              + time
              + ", which is more precise than microseconds");
    }
  }

  /** Like {@link #parse}, but the result may exceed the precision or range of {@code column}. */
  public static Object parseLiteral(Column column, String text) {
    try {
      return switch (column.type().kind()) {
        case BOOLEAN -> parseBoolean(text);
        case INT, BIGINT, DECIMAL -> parseDecimal(text);
        case FLOAT, DOUBLE -> parseFloatingPoint(text);
        case STRING -> text;
        case BYTES -> Base64.getDecoder().decode(text);
        case DATE -> LocalDate.parse(text);
        case TIMESTAMP -> Timestamps.parse(text);
        case UUID -> parseUuid(text);
      };
    } catch (IllegalArgumentException | DateTimeException e) {
      throw newMismatchException(column, text, e);
    }
  }

  /** Returns the text that {@link #parse} reads. */
  public static String format(Object value) {
    if (value instanceof byte[] bytes) {
      return Base64.getEncoder().encodeToString(bytes);
    }
    return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
  }

  /**
   * Returns the value that {@code number} has in an integer or decimal column. A large whole float
   * prints with zeros for its last digits, so only a fraction, such as 0.1, is taken as it prints.
   */
  static BigDecimal toFixedPoint(Number number) {
    boolean isBinary = number instanceof Double || number instanceof Float;
    return isBinary && DoubleMath.isMathematicalInteger(number.doubleValue())
        ? new BigDecimal(number.doubleValue())
        : toDecimal(number);
  }

  static BigDecimal toDecimal(Number number) {
    if (number instanceof Long || number instanceof Integer) {
      return BigDecimal.valueOf(number.longValue());
    }
    return number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
  }

  private static @Nullable BigDecimal rescale(DataType type, BigDecimal decimal) {
    // The digit counts come first, because setScale on an extreme exponent takes very long.
    BigDecimal stripped = decimal.stripTrailingZeros();
    long integerDigitCount =
        stripped.signum() == 0 ? 0 : (long) stripped.precision() - stripped.scale();
    boolean fits =
        stripped.scale() <= type.scale() && integerDigitCount <= type.precision() - type.scale();
    return fits ? stripped.setScale(type.scale(), RoundingMode.UNNECESSARY) : null;
  }

  private static boolean isOverflow(Number source, double converted) {
    return Double.isInfinite(converted) && !isNonFinite(source);
  }

  static boolean isNonFinite(Number number) {
    return (number instanceof Double || number instanceof Float)
        && !Double.isFinite(number.doubleValue());
  }

  /** UTF-8 encoding would replace such a character silently, and merge distinct keys. */
  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return !StandardCharsets.UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }

  private static Boolean parseBoolean(String text) {
    checkArgument(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
    return Boolean.valueOf(text);
  }

  private static Number parseFloatingPoint(String text) {
    if (text.equals("NaN") || text.endsWith("Infinity")) {
      return Double.valueOf(text);
    }
    BigDecimal decimal = parseDecimal(text);
    // BigDecimal has no negative zero.
    return decimal.signum() == 0 && text.startsWith("-") ? Double.valueOf(-0.0) : decimal;
  }

  private static BigDecimal parseDecimal(String text) {
    checkArgument(text.length() <= MAX_NUMBER_LENGTH);
    return new BigDecimal(text);
  }

  private static UUID parseUuid(String text) {
    checkArgument(UUID_SYNTAX.matcher(text).matches());
    return UUID.fromString(text);
  }

  private static IllegalArgumentException newMismatchException(
      Column column, Object value, @Nullable Exception cause) {
    String text =
        Ascii.truncate(
            value instanceof byte[] ? "bytes" : value.toString(), MAX_QUOTED_LENGTH, "...");
    String description = value instanceof String ? "the string '" + text + "'" : text;
    String message =
        "column '"
            + column.name()
            + "' has type "
            + column.type()
            + " and cannot hold "
            + description;
    return new SchemaMismatchException(message, cause);
  }
}
