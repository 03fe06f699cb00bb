package io.lodestar.core.json;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.UpdateOperands;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.ComparisonParser;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes write operations and keys from their JSON form, for one schema. It is reusable and not
 * thread-safe. Invalid input throws {@link IllegalArgumentException}, which names the cause.
 *
 * <pre>
 * {"op": "upsert", "row": {...}}
 * {"op": "update", "key": {...}, "set": {...}, "add": {...}, "max": {...}, "min": {...}}
 * {"op": "delete", "key": {...}}
 * {"op": "batch", "ops": [...]}
 * </pre>
 *
 * All but a batch may have the conditions {@code if}, {@code if_version} and {@code if_exists}. A
 * single upsert or update may have {@code "returning": true}.
 */
public final class JsonRequestParser {
  /** Leaves space for base64 and escapes in an operation of the maximum size. */
  public static final int MAX_JSON_BYTES = 8 * Limits.MAX_OPERATION_BYTES;

  interface Reader {
    void read(JsonParser parser) throws IOException;
  }

  /** The columns that an object may name. */
  private enum Scope {
    ANY,
    KEY,
    BUCKET_KEY,
    VALUE
  }

  private static final Map<String, List<String>> FIELDS_BY_OPERATION =
      Map.of(
          "upsert", List.of("row", "if", "if_version", "if_exists", "returning"),
          "update",
              List.of(
                  "key", "set", "add", "max", "min", "if", "if_version", "if_exists", "returning"),
          "delete", List.of("key", "if", "if_version", "if_exists"),
          "batch", List.of("ops"));

  private static final String RETURNING_ERROR =
      "'returning' is only for a single write, not in a batch, a transaction or a multi-write";

  private final Schema schema;
  private final RowBuilder row;
  private final UpdateOperands operands;
  private final RowBuilder beforeImage;
  private final List<Condition> conditions = new ArrayList<>();
  private final ByteWriter output = new ByteWriter();
  private boolean acceptsIdempotencyKey;
  private boolean isInTransaction;
  private boolean returnsRow;
  private @Nullable String idempotencyKey;
  private String lastExpression = "";
  private List<Comparison> lastComparisons = List.of();

  public JsonRequestParser(Schema schema) {
    this.schema = schema;
    row = new RowBuilder(schema);
    operands = new UpdateOperands(schema);
    beforeImage = new RowBuilder(schema);
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the encoded operation, in a buffer that the next call reuses. */
  public ByteWriter parseOperation(byte[] json, int offset, int length) {
    output.clear();
    parseDocument(json, offset, length, parser -> readOperation(parser, false));
    return output;
  }

  /** Returns the primary key of the last operation if that has {@code returning}, else null. */
  public byte @Nullable [] getReturningKey() {
    return returnsRow ? row.toKey() : null;
  }

  /** An encoded operation, in a buffer that the next call reuses, and its idempotency key. */
  public record KeyedOperation(ByteWriter operation, @Nullable String idempotencyKey) {}

  /** Like {@link #parseOperation}, but the outermost object may have an {@code idempotency_key}. */
  public KeyedOperation parseKeyedOperation(byte[] json, int offset, int length) {
    acceptsIdempotencyKey = true;
    idempotencyKey = null;
    try {
      return new KeyedOperation(parseOperation(json, offset, length), idempotencyKey);
    } finally {
      acceptsIdempotencyKey = false;
    }
  }

  /** Encodes an operation of a {@link JsonTransaction}, which has already read its table. */
  byte[] parseTransactionOperation(byte[] json, int offset, int length) {
    isInTransaction = true;
    try {
      return parseOperation(json, offset, length).toByteArray();
    } finally {
      isInTransaction = false;
    }
  }

  /**
   * Encodes the write that repeats a line of a change stream, in a buffer that the next call
   * reuses. Columns that the line's image lacks keep their values. Returns null for a line with a
   * position.
   */
  public @Nullable ByteWriter parseChange(byte[] json, int offset, int length) {
    output.clear();
    parseDocument(json, offset, length, this::readChange);
    return output.getLength() == 0 ? null : output;
  }

  /**
   * Returns the encoded elements of a JSON array of at most {@code maxCount} operations or batches.
   */
  public List<byte[]> parseOperations(byte[] json, int maxCount) {
    List<byte[]> operations = new ArrayList<>();
    parseDocument(
        json,
        0,
        json.length,
        parser -> {
          checkArgument(
              parser.currentToken() == JsonToken.START_ARRAY, "the writes must be a JSON array");
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            checkArgument(operations.size() < maxCount, "there are more than %s writes", maxCount);
            output.clear();
            try {
              readOperation(parser, false);
              checkArgument(!returnsRow, RETURNING_ERROR);
            } catch (IllegalArgumentException e) {
              throw OperationErrors.addIndex("writes", operations.size(), e);
            }
            operations.add(output.toByteArray());
          }
        });
    return operations;
  }

  /** Returns the primary key that an object holds, in a builder that the next call reuses. */
  public RowBuilder parseKey(byte[] json, int offset, int length) {
    parseDocument(
        json, offset, length, parser -> readColumns(parser, "the key", Scope.KEY, row.clear()));
    return row;
  }

  public RowBuilder parseKey(String json) {
    byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
    return parseKey(bytes, 0, bytes.length);
  }

  /** Returns the encoded primary keys of a JSON array of at most {@code maxCount} objects. */
  public List<byte[]> parseKeys(byte[] json, int maxCount) {
    return parseKeys(json, maxCount, Scope.KEY);
  }

  /** Like {@link #parseKeys(byte[], int)}, for bucket keys. */
  public List<byte[]> parseBucketKeys(byte[] json, int maxCount) {
    return parseKeys(json, maxCount, Scope.BUCKET_KEY);
  }

  private List<byte[]> parseKeys(byte[] json, int maxCount, Scope scope) {
    List<byte[]> keys = new ArrayList<>();
    parseDocument(
        json,
        0,
        json.length,
        parser -> {
          checkArgument(
              parser.currentToken() == JsonToken.START_ARRAY, "the keys must be a JSON array");
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            checkArgument(keys.size() < maxCount, "there are more than %s keys", maxCount);
            readColumns(parser, "a key", scope, row.clear());
            keys.add(scope == Scope.KEY ? row.toKey() : row.toBucketKey());
          }
        });
    return keys;
  }

  /** Like {@link #parseKey}, for the columns of the bucket key. */
  public RowBuilder parseBucketKey(byte[] json) {
    parseDocument(
        json,
        0,
        json.length,
        parser -> readColumns(parser, "the bucket key", Scope.BUCKET_KEY, row.clear()));
    return row;
  }

  /** Returns the value of an object whose only field is the string {@code name}. */
  public static String parseStringField(byte[] json, String name) {
    var value = new StringBuilder();
    String error = "expected a JSON object with only the string field '" + name + "'";
    parseDocument(
        json,
        0,
        json.length,
        parser -> {
          checkArgument(
              name.equals(parser.nextFieldName()) && parser.nextToken() == JsonToken.VALUE_STRING,
              error);
          value.append(parser.getText());
          checkArgument(parser.nextToken() == JsonToken.END_OBJECT, error);
        });
    return value.toString();
  }

  static void parseDocument(byte[] json, int offset, int length, Reader reader) {
    try (JsonParser parser = JsonValues.newParser(json, offset, length)) {
      parser.nextToken();
      reader.read(parser);
      checkArgument(parser.nextToken() == null, "invalid JSON: more follows the first value");
    } catch (IOException e) {
      throw new IllegalArgumentException(JsonValues.describeSyntaxError(e), e);
    }
  }

  private void readOperation(JsonParser parser, boolean inBatch) throws IOException {
    checkArgument(
        parser.currentToken() == JsonToken.START_OBJECT, "an operation must be a JSON object");
    row.clear();
    operands.clear();
    conditions.clear();
    returnsRow = false;
    String kind = null;
    List<String> fields = new ArrayList<>(4);
    for (String field; (field = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      if (field.equals("op")) {
        kind = parser.getText();
        parser.skipChildren();
        checkArgument(
            !kind.equals(JsonTransaction.KIND),
            "a transaction must be a whole line of 'lodestar write', or the body of POST /v1/transactions");
      } else if (isInTransaction && field.equals("table")) {
        parser.skipChildren();
      } else if (acceptsIdempotencyKey && !inBatch && field.equals("idempotency_key")) {
        checkArgument(
            parser.currentToken() == JsonToken.VALUE_STRING, "'idempotency_key' must be a string");
        idempotencyKey = parser.getText();
      } else {
        fields.add(field);
        readField(parser, field, inBatch);
      }
    }
    checkFields(kind, fields);
    switch (requireNonNull(kind)) {
      case "upsert" -> OperationWriter.writeUpsert(output, row, conditions);
      case "update" -> OperationWriter.writeUpdateWithOperands(output, row, operands, conditions);
      case "delete" -> OperationWriter.writeDelete(output, row, conditions);
      default -> {} // readBatch has encoded it.
    }
    OperationWriter.checkOperationLength(output.getLength());
  }

  private void readChange(JsonParser parser) throws IOException {
    checkArgument(
        parser.currentToken() == JsonToken.START_OBJECT, "a change must be a JSON object");
    row.clear();
    beforeImage.clear();
    String kind = null;
    boolean hasPosition = false;
    for (String field; (field = parser.nextFieldName()) != null; ) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (field) {
        case "op" -> kind = parser.getText();
        case "before" -> readColumns(parser, "'before'", Scope.ANY, beforeImage);
        case "after" -> readColumns(parser, "'after'", Scope.ANY, row);
        case "position" -> hasPosition = true;
        case "bucket", "offset", "timestamp" -> {}
        default ->
            throw new IllegalArgumentException(
                "a change has no field '" + field + "'; expected a line of 'lodestar changes'");
      }
      parser.skipChildren();
    }
    if (kind == null) {
      checkArgument(hasPosition, "'op' is missing; expected insert, update or delete");
      return;
    }
    checkArgument(
        List.of("insert", "update", "delete").contains(kind),
        "unknown op '%s'; expected insert, update or delete",
        kind);
    if (kind.equals("delete")) {
      OperationWriter.writeDelete(output, beforeImage, List.of());
    } else if (IntStream.of(schema.getColumnIndexes()).allMatch(row::isAssigned)) {
      OperationWriter.writeUpsert(output, row, List.of());
    } else {
      OperationWriter.writeUpdate(output, row, null, List.of());
    }
    OperationWriter.checkOperationLength(output.getLength());
  }

  private void readField(JsonParser parser, String field, boolean inBatch) throws IOException {
    JsonToken token = parser.currentToken();
    switch (field) {
      case "row" -> readColumns(parser, "'row'", Scope.ANY, row);
      case "key" -> readColumns(parser, "'key'", Scope.KEY, row);
      case "set" -> readColumns(parser, "'set'", Scope.VALUE, row);
      case "add" -> readOperands(parser, "'add'", OperationWriter.ADD);
      case "max" -> readOperands(parser, "'max'", OperationWriter.MAX);
      case "min" -> readOperands(parser, "'min'", OperationWriter.MIN);
      case "ops" -> {
        checkArgument(!isInTransaction, "a transaction cannot contain a batch");
        checkArgument(!inBatch, "a batch cannot contain a batch");
        readBatch(parser);
      }
      case "if" -> {
        checkArgument(
            token == JsonToken.VALUE_STRING, "'if' must be a string, such as \"stock >= 2\"");
        conditions.addAll(parseExpression(parser.getText()));
      }
      case "if_version" -> {
        checkArgument(
            token == JsonToken.VALUE_NUMBER_INT && parser.getLongValue() >= 0,
            "'if_version' must be a non-negative integer");
        conditions.add(new Condition.VersionEquals(parser.getLongValue()));
      }
      case "if_exists" -> {
        checkArgument(token.isBoolean(), "'if_exists' must be true or false");
        conditions.add(parser.getBooleanValue() ? Condition.ROW_EXISTS : Condition.ROW_ABSENT);
      }
      case "returning" -> {
        checkArgument(token.isBoolean(), "'returning' must be true or false");
        returnsRow = parser.getBooleanValue();
        checkArgument(!returnsRow || !(inBatch || isInTransaction), RETURNING_ERROR);
      }
      default -> parser.skipChildren(); // checkFields reports it, once the operation is known.
    }
  }

  private void readBatch(JsonParser parser) throws IOException {
    checkArgument(parser.currentToken() == JsonToken.START_ARRAY, "'ops' must be a JSON array");
    int count = 0;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      try {
        readOperation(parser, true);
      } catch (IllegalArgumentException e) {
        throw OperationErrors.addIndex("ops", count, e);
      }
      count++;
    }
    byte[] operations = output.toByteArray();
    output.clear();
    OperationWriter.writeBatchHeader(output, count);
    output.writeBytes(operations);
  }

  private void readOperands(JsonParser parser, String description, int action) throws IOException {
    readValues(
        parser,
        description,
        Scope.VALUE,
        (value, column) -> operands.setOperand(column, action, value));
  }

  private void readColumns(JsonParser parser, String description, Scope scope, RowBuilder target)
      throws IOException {
    readValues(parser, description, scope, (value, column) -> target.set(column, value));
  }

  private void readValues(
      JsonParser parser, String description, Scope scope, ObjIntConsumer<@Nullable Object> target)
      throws IOException {
    checkArgument(
        parser.currentToken() == JsonToken.START_OBJECT, "%s must be a JSON object", description);
    for (String name; (name = parser.nextFieldName()) != null; ) {
      int column = schema.getColumnIndex(name);
      if (scope == Scope.VALUE) {
        checkArgument(
            !schema.isKeyColumn(column), "key column '%s' cannot be in %s", name, description);
      } else if (scope != Scope.ANY) {
        List<String> key = scope == Scope.KEY ? schema.getPrimaryKey() : schema.getBucketKey();
        checkArgument(key.contains(name), "column '%s' is not in the key %s", name, key);
      }
      parser.nextToken();
      target.accept(JsonValues.read(parser, schema.getColumn(column)), column);
    }
  }

  /** Consecutive operations usually repeat their expression. */
  private List<Comparison> parseExpression(String expression) {
    if (lastComparisons.isEmpty() || !expression.equals(lastExpression)) {
      lastComparisons = ComparisonParser.parse(schema, expression);
      lastExpression = expression;
    }
    return lastComparisons;
  }

  private static void checkFields(@Nullable String kind, List<String> fields) {
    checkArgument(kind != null, "'op' is missing; expected upsert, update, delete or batch");
    List<String> allowed = FIELDS_BY_OPERATION.get(kind);
    checkArgument(
        allowed != null, "unknown op '%s'; expected upsert, update, delete or batch", kind);
    for (String field : fields) {
      checkArgument(
          allowed.contains(field),
          "op '%s' has no field '%s'; its fields are %s",
          kind,
          field,
          allowed);
    }
    checkArgument(
        fields.contains(allowed.get(0)), "op '%s' needs the field '%s'", kind, allowed.get(0));
  }
}
