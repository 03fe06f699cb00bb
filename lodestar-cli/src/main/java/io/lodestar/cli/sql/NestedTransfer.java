package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;

/**
 * Passes nested values to DuckDB. Its driver lets a table function return only scalars, so they
 * travel as JSON, in the spellings that DuckDB parses exactly. See journal/nested-types.md.
 */
final class NestedTransfer {
  private static final HexFormat BLOB_ESCAPES = HexFormat.of().withPrefix("\\x");

  /** The earliest timestamp whose text DuckDB parses. */
  private static final Instant MIN_TIMESTAMP = Instant.parse("-290308-12-22T00:00:00Z");

  private NestedTransfer() {}

  /**
   * Returns the SQL expression that converts the text of the column {@code name} to {@code type}.
   */
  static String formatExpression(String name, DataType type) {
    // The escapes of a BLOB are decoded only by a cast from VARCHAR.
    return "from_json_strict(\"%s\", '%s')::%s"
        .formatted(name, JsonValues.format(formatType(type, "VARCHAR")), formatType(type, "BLOB"));
  }

  static String formatValue(NestedValue nested, InfiniteTimes infiniteTimes) {
    var output = new ByteArrayOutputStream(3 * nested.getCellLength());
    try (JsonGenerator generator = JsonValues.newGenerator(output)) {
      JsonValues.writeNested(generator, nested, value -> convertScalar(value, infiniteTimes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  private static String formatType(DataType type, String bytesType) {
    List<Column> children = type.children();
    return switch (type.kind()) {
      case BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, DECIMAL, DATE, UUID -> type.toString();
      case STRING, JSON -> "VARCHAR";
      case BYTES -> bytesType;
      case TIMESTAMP -> "TIMESTAMPTZ";
      case ARRAY -> formatType(children.getFirst().type(), bytesType) + "[]";
      case MAP ->
          children.stream()
              .map(child -> formatType(child.type(), bytesType))
              .collect(joining(", ", "MAP(", ")"));
      case ROW ->
          children.stream()
              .map(field -> '"' + field.name() + "\" " + formatType(field.type(), bytesType))
              .collect(joining(", ", "STRUCT(", ")"));
    };
  }

  private static Object convertScalar(Object value, InfiniteTimes infiniteTimes) {
    infiniteTimes.observeValue(value);
    return switch (value) {
      // DuckDB parses a number as a double, and would round a float's shortest digits twice.
      case Float number -> number.doubleValue();
      case byte[] bytes -> BLOB_ESCAPES.formatHex(bytes);
      case LocalDate date ->
          formatTime(
              date, date.toEpochDay(), Integer.MAX_VALUE, date.toEpochDay() > Integer.MIN_VALUE);
      case Instant time ->
          formatTime(
              time, Timestamps.toMicros(time), Long.MAX_VALUE, !time.isBefore(MIN_TIMESTAMP));
      default -> value;
    };
  }

  /**
   * {@code count} is the value's days or microseconds, and {@code infinity} is DuckDB's count for
   * that.
   */
  private static String formatTime(Object value, long count, long infinity, boolean isInRange) {
    if (count == infinity || count == -infinity) {
      return count > 0 ? "infinity" : "-infinity";
    }
    checkArgument(
        isInRange, "a nested column has the value %s, which is before the range of DuckDB", value);
    String text = value.toString();
    return text.startsWith("+") ? text.substring(1) : text;
  }
}
