package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import io.lodestar.client.internal.history.KeyValues;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds equalities and lists on key columns in the filter above one scan of DuckDB's JSON plan. */
final class PlanExpressions {
  private static final Set<String> EXACT_NUMERIC_TYPES =
      Set.of("INTEGER", "BIGINT", "HUGEINT", "DECIMAL");
  private static final Pattern BLOB_ESCAPE = Pattern.compile("\\\\x(\\p{XDigit}{2})");

  private final Schema schema;
  private final JsonNode scan;

  PlanExpressions(Schema schema, JsonNode scan) {
    this.schema = schema;
    this.scan = scan;
  }

  /** Returns what holds if all of {@code expressions} do. */
  KeyValues findValues(JsonNode expressions) {
    return Streams.stream(expressions)
        .map(this::findTermValues)
        .reduce(KeyValues.ANY, KeyValues::and);
  }

  private KeyValues findTermValues(JsonNode term) {
    List<JsonNode> children = ImmutableList.copyOf(term.path("children"));
    return switch (term.path("type").asText()) {
      case "CONJUNCTION_AND" -> findValues(term.path("children"));
      case "CONJUNCTION_OR" ->
          children.stream().map(this::findTermValues).reduce(KeyValues::or).orElse(KeyValues.ANY);
      case "COMPARE_EQUAL" ->
          matchList(term.path("left"), List.of(term.path("right")))
              .and(matchList(term.path("right"), List.of(term.path("left"))));
      case "COMPARE_IN" -> matchList(children.getFirst(), children.subList(1, children.size()));
      default -> KeyValues.ANY;
    };
  }

  private KeyValues matchList(JsonNode operand, List<JsonNode> constants) {
    Column column = findKeyColumn(operand);
    if (column == null
        || !constants.stream()
            .allMatch(node -> node.path("type").asText().equals("VALUE_CONSTANT"))) {
      return KeyValues.ANY;
    }
    return KeyValues.of(
        column.name(),
        constants.stream()
            .map(constant -> constant.path("value"))
            .filter(constant -> !constant.path("is_null").asBoolean())
            .map(constant -> convertConstant(column.type(), constant))
            .toList());
  }

  /** Returns the column of {@code scan} to which {@code expression} refers, or an empty string. */
  static String findColumnName(JsonNode scan, JsonNode expression) {
    if (!expression.path("type").asText().equals("BOUND_REF")
        || !scan.path("projection_ids").isEmpty()) {
      return "";
    }
    JsonNode field =
        scan.path("column_indexes").path(expression.path("index").asInt()).path("index");
    return scan.path("names").path(field.asInt(-1)).asText();
  }

  /** Returns the key column whose value {@code operand} has, or null. */
  private @Nullable Column findKeyColumn(JsonNode operand) {
    String type = operand.path("type").asText();
    boolean isCast = type.equals("OPERATOR_CAST");
    boolean isDecoding =
        type.equals("BOUND_FUNCTION") && operand.path("name").asText().equals("from_base64");
    JsonNode reference =
        isCast ? operand.path("child") : isDecoding ? operand.path("children").path(0) : operand;
    String name = findColumnName(scan, reference);
    if (!schema.getPrimaryKey().contains(name)) {
      return null;
    }
    Column column = schema.getColumn(schema.getColumnIndex(name));
    String resultType = operand.path("return_type").path("id").asText();
    // See RelationFunction.getSelectList. A cast of an integer to an exact type cannot round.
    boolean preservesValue =
        switch (column.type().kind()) {
          case UUID -> isCast && resultType.equals("UUID");
          case BYTES -> isDecoding;
          case ARRAY, MAP, ROW -> false;
          case INT, BIGINT -> EXACT_NUMERIC_TYPES.contains(resultType);
          default -> !isCast && !isDecoding;
        };
    return preservesValue ? column : null;
  }

  private static Object convertConstant(DataType type, JsonNode constant) {
    JsonNode value = constant.path("value");
    return switch (type.kind()) {
      case BOOLEAN -> value.asBoolean();
      case INT, BIGINT, DECIMAL ->
          new BigDecimal(
              value.isObject()
                  ? value
                      .path("upper")
                      .bigIntegerValue()
                      .shiftLeft(Long.SIZE)
                      .add(value.path("lower").bigIntegerValue())
                  : value.bigIntegerValue(),
              constant.path("type").path("type_info").path("scale").asInt());
      case FLOAT -> (float) value.asDouble();
      case DOUBLE -> value.asDouble();
      case STRING, JSON -> value.asText();
      case ARRAY, MAP, ROW -> throw new IllegalArgumentException("no key has the type " + type);
      case BYTES ->
          BLOB_ESCAPE
              .matcher(value.asText())
              .replaceAll(
                  escape ->
                      Matcher.quoteReplacement(
                          Character.toString(Integer.parseInt(escape.group(1), 16))))
              .getBytes(StandardCharsets.ISO_8859_1);
      case DATE -> LocalDate.ofEpochDay(value.asInt());
      case TIMESTAMP -> Timestamps.toInstant(value.asLong());
      // DuckDB flips the first bit, so that UUIDs sort as signed integers.
      case UUID ->
          new UUID(
              value.path("upper").asLong() ^ Long.MIN_VALUE,
              value.path("lower").bigIntegerValue().longValue());
    };
  }
}
