package io.lodestar.core.json;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction in JSON, whose operations are encoded once their tables' schemas are known. It is
 * not thread-safe. Invalid input throws {@link IllegalArgumentException}.
 *
 * <pre>
 * {"op": "transaction", "ops": [{"table": "inventory", "op": "update", ...}, ...]}
 * </pre>
 */
public final class JsonTransaction {
  static final String KIND = "transaction";

  private record Element(String tableName, int offset, int length) {}

  private final byte[] json;
  private final @Nullable String defaultTableName;
  private final List<Element> elements = new ArrayList<>();
  private final IdentityHashMap<Schema, JsonRequestParser> parsers = new IdentityHashMap<>(2);
  private @Nullable String idempotencyKey;

  private JsonTransaction(byte[] json, @Nullable String defaultTableName) {
    this.json = json;
    this.defaultTableName = defaultTableName;
    JsonRequestParser.parseDocument(json, 0, json.length, this::readTransaction);
    EncodedTransaction.checkOperationCount(elements.size());
  }

  /** Parses the body of an HTTP request, in which each operation names its table. */
  public static JsonTransaction parseBody(byte[] json) {
    var transaction = new JsonTransaction(json, null);
    checkArgument(
        transaction.idempotencyKey == null,
        "pass the idempotency key in the header Idempotency-Key, not as 'idempotency_key'");
    return transaction;
  }

  /** Parses a line of {@code lodestar write}, which may have an {@code idempotency_key}. */
  public static JsonTransaction parseLine(byte[] json, String defaultTableName) {
    return new JsonTransaction(json, defaultTableName);
  }

  /** Returns whether {@code json} starts an object whose {@code op} is that of a transaction. */
  public static boolean isTransaction(byte[] json, int offset, int length) {
    try (JsonParser parser = JsonValues.newParser(json, offset, length)) {
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null; parser.skipChildren()) {
        parser.nextToken();
        if (field.equals("op")) {
          return KIND.equals(parser.getText());
        }
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the table of each operation. */
  public List<String> getTableNames() {
    return elements.stream().map(Element::tableName).toList();
  }

  public @Nullable String getIdempotencyKey() {
    return idempotencyKey;
  }

  public byte[] encodeOperation(int index, Schema schema) {
    Element element = elements.get(index);
    return parsers
        .computeIfAbsent(schema, JsonRequestParser::new)
        .parseTransactionOperation(json, element.offset(), element.length());
  }

  private void readTransaction(JsonParser parser) throws IOException {
    checkArgument(
        parser.currentToken() == JsonToken.START_OBJECT, "a transaction must be a JSON object");
    for (String field; (field = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      switch (field) {
        case "op" ->
            checkArgument(KIND.equals(parser.getText()), "'op' must be '%s' or absent", KIND);
        case "ops" -> readElements(parser);
        case "idempotency_key" -> idempotencyKey = readString(parser, field);
        default ->
            throw new IllegalArgumentException(
                "a transaction has no field '" + field + "'; its operations are in 'ops'");
      }
    }
  }

  private void readElements(JsonParser parser) throws IOException {
    checkArgument(parser.currentToken() == JsonToken.START_ARRAY, "'ops' must be a JSON array");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      try {
        checkArgument(
            elements.size() < Limits.MAX_TRANSACTION_OPERATION_COUNT,
            "a transaction has at most %s operations",
            Limits.MAX_TRANSACTION_OPERATION_COUNT);
        elements.add(readElement(parser));
      } catch (IllegalArgumentException e) {
        throw OperationErrors.addIndex("ops", elements.size(), e);
      }
    }
  }

  private Element readElement(JsonParser parser) throws IOException {
    checkArgument(
        parser.currentToken() == JsonToken.START_OBJECT, "an operation must be a JSON object");
    int offset = (int) parser.currentTokenLocation().getByteOffset();
    checkArgument(offset >= 0, "the JSON must be encoded in UTF-8");
    String tableName = defaultTableName;
    for (String field; (field = parser.nextFieldName()) != null; parser.skipChildren()) {
      parser.nextToken();
      if (field.equals("table")) {
        tableName = readString(parser, field);
      }
    }
    checkArgument(tableName != null, "'table' is missing");
    int endOffset = (int) parser.currentTokenLocation().getByteOffset() + 1;
    return new Element(tableName, offset, endOffset - offset);
  }

  private static String readString(JsonParser parser, String field) throws IOException {
    checkArgument(parser.currentToken() == JsonToken.VALUE_STRING, "'%s' must be a string", field);
    return parser.getText();
  }
}
