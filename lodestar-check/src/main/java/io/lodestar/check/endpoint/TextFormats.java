package io.lodestar.check.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.client.Row;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.CellValues;
import io.lodestar.testkit.event.FilterTerm;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.VersionedItem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JSON and the parameters that the command line and the HTTP API share. */
public final class TextFormats {

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Schema schema;

  private String tableElement = "";

  TextFormats(Schema schema) {
    this.schema = schema;
  }

  /** Makes start offsets name this table, so that they are those of its current epochs. */
  void bindToTable(UUID tableUuid) {
    tableElement = ",table:" + tableUuid;
  }

  public static long toMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException("not JSON: " + text, e);
    }
  }

  ObjectNode formatKey(Key key) {
    return formatRow(ItemRows.toRow(schema, key));
  }

  String formatWrite(long writeId, List<Operation> operations) {
    return formatKeyedWrite(writeId, operations, null);
  }

  /** Formats a line of {@code lodestar write}. */
  String formatKeyedWrite(
      long writeId, List<Operation> operations, @Nullable String idempotencyKey) {
    List<ObjectNode> nodes =
        operations.stream().map(operation -> formatOperation(writeId, operation)).toList();
    ObjectNode write = nodes.getFirst();
    if (nodes.size() > 1) {
      write = MAPPER.createObjectNode().put("op", "batch");
      write.putArray("ops").addAll(nodes);
    }
    return (idempotencyKey == null ? write : write.put("idempotency_key", idempotencyKey))
        .toString();
  }

  /** Returns the parameters of a scan, under their names in the HTTP API. */
  Map<String, String> formatScanQuery(ScanParameters query) {
    Map<String, String> parameters = new TreeMap<>();
    if (query.timeMicros() != null) {
      parameters.put("as_of", toInstant(query.timeMicros()).toString());
    }
    if (query.endOffsets() != null) {
      parameters.put("as_of", formatOffsets(query.endOffsets(), -1));
    }
    if (!query.filter().isEmpty()) {
      parameters.put("where", formatFilter(query.filter()));
    }
    if (query.columns() != null) {
      parameters.put("columns", String.join(",", query.columns()));
    }
    return parameters;
  }

  String formatFilter(List<FilterTerm> filter) {
    return formatTerms(filter, type -> type.isNumeric() ? "%s" : "'%s'");
  }

  /** SQL casts a quoted literal to the type of its column. */
  String formatSqlFilter(List<FilterTerm> filter) {
    return formatTerms(filter, type -> type.equals(DataType.BYTES) ? "from_base64('%s')" : "'%s'");
  }

  /** Returns the start and the columns of a stream, under their names in the HTTP API. */
  Map<String, String> formatStreamQuery(StreamQuery query) {
    Map<String, String> parameters = new TreeMap<>();
    parameters.put(
        "from",
        switch (query.start()) {
          case EARLIEST, NAMED_READER -> "earliest";
          case LATEST -> "latest";
          case OFFSETS -> formatOffsets(query.offsets(), 0) + tableElement;
          case TIME -> toInstant(query.timeMicros()).toString();
        });
    if (query.columns() != null) {
      parameters.put("columns", String.join(",", query.columns()));
    }
    return parameters;
  }

  static Outcome parseOutcome(JsonNode result) {
    return new Outcome(
        Outcome.Status.valueOf(result.required("status").asText().toUpperCase(Locale.ROOT)),
        result.path("offset").asLong(-1));
  }

  Optional<VersionedItem> parseLookup(JsonNode result) {
    if (result.hasNonNull("error")) {
      throw new UnavailableException(result.required("error").asText());
    }
    return Optional.ofNullable(parseImage(result.required("row")))
        .map(
            row ->
                new VersionedItem(
                    ItemRows.toItem(schema, row), result.required("version").asLong()));
  }

  Row parseRow(JsonNode row) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (var field : row.properties()) {
      String column = field.getKey();
      values.put(
          column,
          field.getValue().isNull()
              ? null
              : CellValues.parseValue(getType(column), field.getValue().asText()));
    }
    return Row.copyOf(values);
  }

  /** Returns null for a line that holds only a position. */
  @Nullable RowChange parseChange(JsonNode line) {
    if (line.has("position")) {
      return null;
    }
    return new RowChange(
        line.required("bucket").asInt(),
        line.required("offset").asLong(),
        toMicros(Instant.parse(line.required("timestamp").asText())),
        parseImage(line.required("before")),
        parseImage(line.required("after")));
  }

  @Nullable Row parseImage(JsonNode row) {
    return row.isNull() ? null : parseRow(row);
  }

  /** The columns that are added during a run are INT. */
  private DataType getType(String column) {
    return schema.hasColumn(column) ? schema.getType(schema.getColumnIndex(column)) : DataType.INT;
  }

  private String formatTerms(List<FilterTerm> filter, Function<DataType, String> getLiteralFormat) {
    return filter.stream()
        .map(
            term ->
                term.column()
                    + " "
                    + term.operator()
                    + (term.literal() == null
                        ? ""
                        : " "
                            + getLiteralFormat
                                .apply(getType(term.column()))
                                .formatted(term.literal())))
        .collect(Collectors.joining(" AND "));
  }

  private static ObjectNode formatRow(Row row) {
    ObjectNode node = MAPPER.createObjectNode();
    row.toMap()
        .forEach(
            (column, value) -> {
              if (value == null
                  || value instanceof Boolean
                  || (value instanceof Number && !(value instanceof BigDecimal))) {
                node.putPOJO(column, value);
              } else {
                node.put(column, CellValues.formatValue(value));
              }
            });
    return node;
  }

  private static String formatOffsets(Map<Integer, Long> offsets, long shift) {
    return offsets.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + (entry.getValue() + shift))
        .collect(Collectors.joining(","));
  }

  private ObjectNode formatOperation(long writeId, Operation operation) {
    ObjectNode node = MAPPER.createObjectNode();
    ObjectNode key = formatKey(operation.key());
    ObjectNode columns = formatRow(ItemRows.getWrittenColumns(schema, writeId, operation));
    switch (operation.kind()) {
      case UPSERT -> node.put("op", "upsert").set("row", columns);
      case DELETE -> node.put("op", "delete").set("key", key);
      case ADD_STOCK, SET_NOTE -> {
        node.put("op", "update").set("key", key);
        node.set("set", columns);
        if (operation.kind() == Operation.Kind.ADD_STOCK) {
          node.putObject("add").put("stock", operation.amount());
        }
      }
    }
    return switch (operation.condition()) {
      case NONE -> node;
      case EXISTS -> node.put("if_exists", true);
      case ABSENT -> node.put("if_exists", false);
      case VERSION_EQUALS -> node.put("if_version", operation.operand());
      case STOCK_AT_LEAST -> node.put("if", "stock >= " + operation.operand());
    };
  }
}
