package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.math.DoubleMath;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaMismatchException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Converts Java objects and text to column values. The classes of the types are Boolean, Integer,
 * Long, Float, Double, BigDecimal, String, byte[], LocalDate, Instant and UUID. An {@code ARRAY} is
 * a List, a {@code MAP} is a Map, and a {@code ROW} is a Map from field names.
 */
public final class Values {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int NANOS_PER_MICRO = 1000;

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
    if (type.isNested()) {
      return NestedBuilder.convertValue(column, value);
    }
    try {
      Object converted = TypeCodec.of(type).convertValue(type, value);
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
      return TypeCodec.of(column.type()).parseText(text);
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

  static boolean isNonFinite(Number number) {
    return (number instanceof Double || number instanceof Float)
        && !Double.isFinite(number.doubleValue());
  }

  static BigDecimal parseDecimal(String text) {
    checkArgument(text.length() <= MAX_NUMBER_LENGTH);
    return new BigDecimal(text);
  }

  /**
   * Returns {@code failure}, which names {@code child}, with the path from {@code parent} instead.
   *
   * @param index the position in an array, the key in a map, or null for a field or a key itself
   */
  public static IllegalArgumentException addParent(
      IllegalArgumentException failure, Column parent, Column child, @Nullable Object index) {
    String prefix = "column '" + child.name();
    String message = String.valueOf(failure.getMessage());
    if (!message.startsWith(prefix)) {
      return failure;
    }
    String step =
        index == null
            ? "." + child.name()
            : "[" + Ascii.truncate(format(index), MAX_QUOTED_LENGTH, "...") + "]";
    return new SchemaMismatchException(
        "column '" + parent.name() + step + message.substring(prefix.length()), failure.getCause());
  }

  /**
   * Returns the exception for a {@code key} that occurs twice in a value of the map {@code column}.
   */
  public static IllegalArgumentException newDuplicateKeyException(Column column, Object key) {
    return new IllegalArgumentException(
        "column '%s' has the key '%s' twice"
            .formatted(column.name(), Ascii.truncate(format(key), MAX_QUOTED_LENGTH, "...")));
  }

  /** Returns the exception for a {@code name} that is no field of the row {@code column}. */
  static IllegalArgumentException newUnknownFieldException(Column column, @Nullable Object name) {
    return new SchemaMismatchException(
        "column '%s' has no field '%s'; its fields are %s"
            .formatted(
                column.name(),
                Ascii.truncate(String.valueOf(name), MAX_QUOTED_LENGTH, "..."),
                column.type().children().stream().map(Column::name).toList()),
        null);
  }

  static IllegalArgumentException newMismatchException(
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
