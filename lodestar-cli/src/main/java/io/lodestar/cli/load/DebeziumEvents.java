package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns Debezium's JSON change events of one source table into operations of {@code write}. */
public final class DebeziumEvents {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private @Nullable String sourceTable;

  /**
   * Returns the operation as JSON, or null for a tombstone.
   *
   * @throws IllegalArgumentException if the event is invalid, or cannot be applied
   */
  public byte @Nullable [] convertEvent(Schema schema, byte[] json, int offset, int length) {
    try (JsonParser parser = newExactParser(json, offset, length)) {
      ObjectNode operation = convertEvent(schema, MAPPER.readTree(parser));
      return operation == null ? null : MAPPER.writeValueAsBytes(operation);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable ObjectNode convertEvent(Schema schema, JsonNode event) {
    JsonNode envelope = event.has("payload") ? event.get("payload") : event;
    // A tombstone follows each delete, for Kafka's compaction.
    if (envelope.isNull()) {
      return null;
    }
    checkArgument(envelope.path("op").isTextual(), "the line is no change event: it has no 'op'");
    String type = envelope.get("op").asText();
    checkSourceTable(envelope.path("source"));
    Map<String, JsonNode> fields = indexFields(findImageSchema(event.path("schema")));
    return switch (type) {
      case "c", "r", "u" -> convertWrite(schema, envelope, fields);
      case "d" -> newOperation("delete").set("key", extractKey(schema, envelope, "before", fields));
      case "t" ->
          throw new IllegalArgumentException(
              "the source table was truncated, which cannot be applied; load a new table");
      default ->
          throw new IllegalArgumentException("unknown op '" + type + "'; expected c, r, u or d");
    };
  }

  private static ObjectNode convertWrite(
      Schema schema, JsonNode envelope, Map<String, JsonNode> fields) {
    ObjectNode key = extractKey(schema, envelope, "after", fields);
    for (String name : schema.getPrimaryKey()) {
      JsonNode oldValue = envelope.path("before").path(name);
      checkArgument(
          oldValue.isMissingNode()
              || oldValue.isNull()
              || oldValue.equals(envelope.get("after").get(name)),
          "the update changes the key column '%s'; the table needs the source's primary key",
          name);
    }
    ObjectNode row = MAPPER.createObjectNode();
    boolean isPartial = false;
    for (Map.Entry<String, JsonNode> entry : envelope.get("after").properties()) {
      if (DebeziumValues.isUnavailable(entry.getValue())) {
        isPartial = true;
      } else {
        row.set(entry.getKey(), convertValue(schema, entry.getKey(), entry.getValue(), fields));
      }
    }
    if (!isPartial) {
      return newOperation("upsert").set("row", row);
    }
    // The row must have the omitted values already. A change of its key makes it a new one.
    checkArgument(
        envelope.get("op").asText().equals("u"),
        "the new row lacks a large value; set REPLICA IDENTITY FULL on the source table");
    row.remove(schema.getPrimaryKey());
    return newOperation("update").<ObjectNode>set("key", key).set("set", row);
  }

  private static ObjectNode extractKey(
      Schema schema, JsonNode envelope, String image, Map<String, JsonNode> fields) {
    ObjectNode key = MAPPER.createObjectNode();
    for (String name : schema.getPrimaryKey()) {
      JsonNode value = envelope.path(image).path(name);
      checkArgument(
          !value.isMissingNode() && !value.isNull() && !DebeziumValues.isUnavailable(value),
          "the event's '%s' lacks the key column '%s'",
          image,
          name);
      key.set(name, convertValue(schema, name, value, fields));
    }
    return key;
  }

  private static JsonNode convertValue(
      Schema schema, String name, JsonNode value, Map<String, JsonNode> fields) {
    Column column = schema.getColumn(schema.getColumnIndex(name));
    return DebeziumValues.convertValue(
        column, value, fields.getOrDefault(name, MissingNode.getInstance()));
  }

  private void checkSourceTable(JsonNode source) {
    if (!source.has("table")) {
      return;
    }
    String table =
        source.path(source.hasNonNull("schema") ? "schema" : "db").asText()
            + "."
            + source.get("table").asText();
    if (sourceTable == null) {
      sourceTable = table;
    }
    checkArgument(
        table.equals(sourceTable),
        "the event is of table '%s', but earlier ones were of '%s'",
        table,
        sourceTable);
  }

  private static JsonNode findImageSchema(JsonNode envelopeSchema) {
    return indexFields(envelopeSchema).getOrDefault("after", MissingNode.getInstance());
  }

  private static Map<String, JsonNode> indexFields(JsonNode structSchema) {
    Map<String, JsonNode> fields = new HashMap<>();
    structSchema.path("fields").forEach(field -> fields.put(field.path("field").asText(), field));
    return fields;
  }

  private static ObjectNode newOperation(String type) {
    return MAPPER.createObjectNode().put("op", type);
  }

  /** A double would round a decimal, and a BigDecimal has no negative zero. */
  private static JsonParser newExactParser(byte[] json, int offset, int length) throws IOException {
    return new JsonParserDelegate(JsonValues.newParser(json, offset, length)) {
      @Override
      public NumberTypeFP getNumberTypeFP() throws IOException {
        return new BigDecimal(getText()).signum() == 0
            ? NumberTypeFP.DOUBLE64
            : NumberTypeFP.BIG_DECIMAL;
      }
    };
  }
}
