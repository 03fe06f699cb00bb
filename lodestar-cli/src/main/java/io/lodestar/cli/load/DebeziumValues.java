package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts Debezium's encodings of decimals, dates and timestamps to the JSON of a column. */
final class DebeziumValues {
  /** Stands for a large value that PostgreSQL did not log, because the update did not change it. */
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  private static final Set<String> PLACEHOLDER_TEXTS =
      Set.of(PLACEHOLDER, Base64.getEncoder().encodeToString(PLACEHOLDER.getBytes(UTF_8)));

  private static final String PLACEHOLDER_UUID =
      UUID.nameUUIDFromBytes(PLACEHOLDER.getBytes(UTF_8)).toString();

  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "io.debezium.time.Date", ChronoUnit.DAYS,
          "org.apache.kafka.connect.data.Date", ChronoUnit.DAYS,
          "io.debezium.time.Timestamp", ChronoUnit.MILLIS,
          "org.apache.kafka.connect.data.Timestamp", ChronoUnit.MILLIS,
          "io.debezium.time.MicroTimestamp", ChronoUnit.MICROS,
          "io.debezium.time.NanoTimestamp", ChronoUnit.NANOS);

  private static final Pattern BASE64_ALPHABET = Pattern.compile("[A-Za-z0-9+/=]+");
  private static final String SCHEMA_ADVICE = "enable the JSON converter's schemas.enable";

  private DebeziumValues() {}

  /** An array has the placeholder as its only element, or the placeholder's bytes as integers. */
  static boolean isUnavailable(JsonNode value) {
    if (value.isArray() && value.size() == PLACEHOLDER.length()) {
      return IntStream.range(0, value.size())
          .allMatch(
              index ->
                  value.get(index).isInt()
                      && value.get(index).intValue() == PLACEHOLDER.charAt(index));
    }
    if (value.isArray() && value.size() == 1) {
      return PLACEHOLDER_UUID.equals(value.get(0).textValue()) || isUnavailable(value.get(0));
    }
    return (value.isTextual() && PLACEHOLDER_TEXTS.contains(value.asText()))
        || (value.size() == 1 && PLACEHOLDER.equals(value.path(PLACEHOLDER).textValue()));
  }

  /** {@code field} is the value's Kafka Connect schema, and missing if the event has none. */
  static JsonNode convertValue(Column column, JsonNode value, JsonNode field) {
    if (value.isNull()) {
      return value;
    }
    if (column.type().isNested()) {
      return convertNested(column, value, field);
    }
    String logicalType = field.path("name").asText();
    Kind kind = column.type().kind();
    if (logicalType.equals("org.apache.kafka.connect.data.Decimal") && value.isTextual()) {
      return decodeDecimal(column, value, field.path("parameters").path("scale"));
    }
    if (value.has("scale") && value.has("value")) {
      return decodeDecimal(column, value.get("value"), value.get("scale"));
    }
    if (kind == Kind.DECIMAL && value.isTextual() && field.isMissingNode()) {
      String text = value.asText();
      checkArgument(
          text.length() % 4 != 0 || !BASE64_ALPHABET.matcher(text).matches(),
          "'%s' in column '%s' may be a decimal in base64, whose scale is unknown; %s",
          text,
          column.name(),
          SCHEMA_ADVICE);
    }
    if ((kind == Kind.DATE || kind == Kind.TIMESTAMP) && value.isIntegralNumber()) {
      ChronoUnit unit = TIME_UNITS.get(logicalType);
      checkArgument(
          unit != null || (kind == Kind.DATE && field.isMissingNode()),
          "%s in column '%s' has no known unit of time; %s",
          value,
          column.name(),
          SCHEMA_ADVICE);
      return formatTime(column, value, unit == null ? ChronoUnit.DAYS : unit);
    }
    return value;
  }

  private static JsonNode convertNested(Column column, JsonNode value, JsonNode field) {
    Kind kind = column.type().kind();
    List<Column> children = column.type().children();
    if (value.isTextual()) {
      // The source's json, jsonb and hstore columns arrive as text.
      String json = JsonValues.format(JsonValues.parse(column, value.asText()));
      return JsonNodeFactory.instance.rawValueNode(new RawValue(json));
    }
    if (kind == Kind.ARRAY && value.isArray()) {
      ArrayNode elements = JsonNodeFactory.instance.arrayNode();
      for (JsonNode element : value) {
        elements.add(
            convertChild(
                column, children.getFirst(), elements.size(), element, field.path("items")));
      }
      return elements;
    }
    if (kind == Kind.ARRAY || !value.isObject()) {
      return value;
    }
    ObjectNode entries = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) value);
    if (kind == Kind.MAP) {
      value.forEachEntry(
          (key, entry) ->
              entries.set(
                  key, convertChild(column, children.getLast(), key, entry, field.path("values"))));
      return entries;
    }
    for (Column child : children) {
      if (value.has(child.name())) {
        JsonNode childField =
            field
                .path("fields")
                .valueStream()
                .filter(candidate -> candidate.path("field").asText().equals(child.name()))
                .findFirst()
                .orElse(MissingNode.getInstance());
        entries.set(
            child.name(), convertChild(column, child, null, value.get(child.name()), childField));
      }
    }
    return entries;
  }

  private static JsonNode convertChild(
      Column parent, Column child, @Nullable Object index, JsonNode value, JsonNode field) {
    try {
      return convertValue(child, value, field);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, parent, child, index);
    }
  }

  private static JsonNode decodeDecimal(Column column, JsonNode unscaled, JsonNode scale) {
    try {
      return new DecimalNode(
          new BigDecimal(
              new BigInteger(Base64.getDecoder().decode(unscaled.asText())),
              Integer.parseInt(scale.asText())));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "column '%s' has an invalid decimal: %s".formatted(column.name(), e.getMessage()), e);
    }
  }

  private static JsonNode formatTime(Column column, JsonNode value, ChronoUnit unit) {
    try {
      long amount = value.bigIntegerValue().longValueExact();
      return new TextNode(
          unit == ChronoUnit.DAYS
              ? LocalDate.ofEpochDay(amount).toString()
              : Instant.EPOCH.plus(amount, unit).toString());
    } catch (ArithmeticException | DateTimeException e) {
      throw new IllegalArgumentException(
          "%s %s is out of range for column '%s'".formatted(value, unit, column.name()), e);
    }
  }
}
