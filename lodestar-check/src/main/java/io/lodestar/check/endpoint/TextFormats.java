package io.lodestar.check.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.check.event.Change;
import io.lodestar.check.event.Item;
import io.lodestar.check.event.Key;
import io.lodestar.check.event.Operation;
import io.lodestar.check.event.Outcome;
import io.lodestar.check.event.ScanQuery;
import io.lodestar.check.event.StreamQuery;
import io.lodestar.check.event.VersionedItem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JSON and the parameters that the command line and the HTTP API share. */
public final class TextFormats {
  static final List<String> PROJECTED_COLUMNS = List.of("stock", "owner", "item", "write_id");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private TextFormats() {}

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

  static ObjectNode formatKey(Key key) {
    return MAPPER.createObjectNode().put("owner", key.owner()).put("item", key.item());
  }

  static String formatWrite(long writeId, List<Operation> operations) {
    List<ObjectNode> nodes =
        operations.stream().map(operation -> formatOperation(writeId, operation)).toList();
    if (nodes.size() == 1) {
      return nodes.getFirst().toString();
    }
    ObjectNode batch = MAPPER.createObjectNode().put("op", "batch");
    batch.putArray("ops").addAll(nodes);
    return batch.toString();
  }

  /** Returns the parameters of a scan, under their names in the HTTP API. */
  static Map<String, String> formatScanQuery(ScanQuery query) {
    Map<String, String> parameters = new TreeMap<>();
    if (query.timeMicros() != null) {
      parameters.put("as_of", toInstant(query.timeMicros()).toString());
    }
    if (query.endOffsets() != null) {
      parameters.put("as_of", formatOffsets(query.endOffsets(), -1));
    }
    if (query.minStock() != null) {
      parameters.put("where", "stock >= " + query.minStock());
    }
    return parameters;
  }

  /** Returns the start and the columns of a stream, under their names in the HTTP API. */
  static Map<String, String> formatStreamQuery(StreamQuery query) {
    Map<String, String> parameters = new TreeMap<>();
    parameters.put(
        "from",
        switch (query.start()) {
          case EARLIEST, NAMED_READER -> "earliest";
          case LATEST -> "latest";
          case OFFSETS -> formatOffsets(query.offsets(), 0);
          case TIME -> toInstant(query.timeMicros()).toString();
        });
    if (query.omitsNote()) {
      parameters.put("columns", String.join(",", PROJECTED_COLUMNS));
    }
    return parameters;
  }

  static Outcome parseOutcome(JsonNode result) {
    return new Outcome(
        Outcome.Status.valueOf(result.required("status").asText().toUpperCase(Locale.ROOT)),
        result.path("offset").asLong(-1));
  }

  static Optional<VersionedItem> parseLookup(JsonNode result) {
    if (result.hasNonNull("error")) {
      throw new UnavailableException(result.required("error").asText());
    }
    return Optional.ofNullable(parseImage(result.required("row")))
        .map(item -> new VersionedItem(item, result.required("version").asLong()));
  }

  static Item parseItem(JsonNode row) {
    JsonNode stock = row.required("stock");
    return new Item(
        new Key(row.required("owner").asLong(), row.required("item").asLong()),
        row.required("write_id").asLong(),
        stock.isNull() ? null : stock.asLong(),
        row.path("note").textValue());
  }

  /** Returns null for a line that holds only a position. */
  static @Nullable Change parseChange(JsonNode line) {
    if (line.has("position")) {
      return null;
    }
    return new Change(
        line.required("bucket").asInt(),
        line.required("offset").asLong(),
        toMicros(Instant.parse(line.required("timestamp").asText())),
        parseImage(line.required("before")),
        parseImage(line.required("after")));
  }

  private static @Nullable Item parseImage(JsonNode row) {
    return row.isNull() ? null : parseItem(row);
  }

  private static String formatOffsets(Map<Integer, Long> offsets, long shift) {
    return offsets.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + (entry.getValue() + shift))
        .collect(Collectors.joining(","));
  }

  private static ObjectNode formatOperation(long writeId, Operation operation) {
    ObjectNode node = MAPPER.createObjectNode();
    ObjectNode key = formatKey(operation.key());
    switch (operation.kind()) {
      case UPSERT ->
          node.put("op", "upsert")
              .set("row", key.put("write_id", writeId).put("stock", operation.amount()));
      case DELETE -> node.put("op", "delete").set("key", key);
      case ADD_STOCK, SET_NOTE -> {
        node.put("op", "update").set("key", key);
        ObjectNode assignments = node.putObject("set").put("write_id", writeId);
        if (operation.kind() == Operation.Kind.SET_NOTE) {
          assignments.put("note", Operation.createNote(writeId));
        } else {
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
