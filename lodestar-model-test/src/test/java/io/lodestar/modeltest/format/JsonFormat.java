package io.lodestar.modeltest.format;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.Operation;
import io.lodestar.modeltest.model.Outcome;
import io.lodestar.modeltest.model.ValueKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Rows, operations and results in the JSON of the command line and the HTTP API. */
public final class JsonFormat {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private JsonFormat() {}

  public static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<JsonNode> parseLines(String text) {
    return text.lines().map(JsonFormat::parseJson).toList();
  }

  /** Formats a column value, or nested maps and lists of them. */
  public static String formatJson(Object value) {
    return MAPPER.valueToTree(toJsonValue(value)).toString();
  }

  public static String formatLines(List<?> values) {
    return values.stream().map(value -> formatJson(value) + "\n").collect(joining());
  }

  public static List<Map<String, Object>> parseRows(String lines, List<ModelColumn> columns) {
    return parseLines(lines).stream().map(line -> parseRow(line, columns)).toList();
  }

  /** Returns null for a JSON null. The object must have exactly the fields {@code columns}. */
  public static Map<String, Object> parseRow(JsonNode json, List<ModelColumn> columns) {
    if (json.isNull()) {
      return null;
    }
    checkState(json.size() == columns.size(), "expected the columns %s in row %s", columns, json);
    return ModelRows.buildRow(columns, column -> parseValue(column, json.required(column.name())));
  }

  public static Object parseValue(ModelColumn column, JsonNode json) {
    if (json.isNull()) {
      return null;
    }
    if (column.kind().isNested()) {
      return parseNested(column, json);
    }
    Object value = TextFormat.parseValue(column, json.asText());
    checkState(
        json.isTextual() == (toJsonValue(value) instanceof String),
        "value %s of column %s has the wrong JSON type",
        json,
        column);
    return value;
  }

  public static ModelChange parseChange(JsonNode json, List<ModelColumn> columns) {
    return new ModelChange(
        json.required("bucket").intValue(),
        json.required("offset").longValue(),
        Instant.parse(json.required("timestamp").textValue()),
        json.required("op").textValue(),
        parseRow(json.required("before"), columns),
        parseRow(json.required("after"), columns),
        json.path("expired").booleanValue());
  }

  public static Outcome parseOutcome(JsonNode json) {
    String status = json.required("status").textValue();
    return status.equals(Outcome.REJECTED.status())
        ? Outcome.REJECTED
        : new Outcome(
            status,
            json.required("bucket").intValue(),
            json.hasNonNull("offset") ? json.get("offset").longValue() : null);
  }

  /** Returns the fields of one operation, or of a batch. */
  public static Map<String, Object> toRequest(List<Operation> write) {
    if (write.size() > 1) {
      return Map.of(
          "op",
          "batch",
          "ops",
          write.stream().map(operation -> toRequest(List.of(operation))).toList());
    }
    Operation operation = write.getFirst();
    Map<String, Object> fields =
        new TreeMap<>(
            switch (operation.type()) {
              case UPSERT -> Map.of("op", "upsert", "row", operation.toRow());
              case UPDATE ->
                  Map.of(
                      "op",
                      "update",
                      "key",
                      operation.key(),
                      "set",
                      operation.values(),
                      "add",
                      operation.increments(),
                      "max",
                      operation.maxima(),
                      "min",
                      operation.minima());
              case DELETE -> Map.of("op", "delete", "key", operation.key());
            });
    Operation.Conditions conditions = operation.conditions();
    fields.put("if_exists", conditions.exists());
    fields.put("if_version", conditions.version());
    fields.put(
        "if", conditions.terms().isEmpty() ? null : TextFormat.formatFilter(conditions.terms()));
    fields.values().removeIf(Objects::isNull);
    return fields;
  }

  private static Object parseNested(ModelColumn column, JsonNode json) {
    checkState(
        column.kind() == ValueKind.ARRAY ? json.isArray() : json.isObject(),
        "value %s of column %s has the wrong JSON type",
        json,
        column);
    List<ModelColumn> children = column.children();
    return switch (column.kind()) {
      case ARRAY ->
          json.valueStream().map(element -> parseValue(children.getFirst(), element)).toList();
      case MAP ->
          ModelValues.buildMap(
              json.properties(),
              entry -> TextFormat.parseValue(children.getFirst(), entry.getKey()),
              entry -> parseValue(children.getLast(), entry.getValue()));
      default -> parseRow(json, children);
    };
  }

  private static Object toJsonValue(Object value) {
    return switch (value) {
      case null -> null;
      case Map<?, ?> fields ->
          ModelValues.buildMap(
              fields.keySet(), TextFormat::formatValue, key -> toJsonValue(fields.get(key)));
      case List<?> elements -> Lists.transform(elements, JsonFormat::toJsonValue);
      case Boolean _, Integer _, Long _ -> value;
      case Float number when Float.isFinite(number) -> value;
      case Double number when Double.isFinite(number) -> value;
      default -> TextFormat.formatValue(value);
    };
  }
}
