package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.client.Admin;
import io.lodestar.client.LodestarException;
import io.lodestar.client.UnconfirmedExpiryException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.FutureFailures;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.schema.TtlOptions;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The body of {@code POST /v1/tables/NAME/alter}, which has exactly one change. */
final class AlterRequest {
  private static final String FIELD_NAMES =
      "add_column, drop_column, rename_columns, widen_column, name, replicas or ttl";

  private AlterRequest() {}

  /** Parses and applies {@code body}, and returns the table's new definition. */
  static CompletableFuture<TableInfo> applyRequest(Admin admin, String table, byte[] body) {
    JsonNode request = parseBody(body);
    JsonNode confirmation = request.has("ttl") ? ((ObjectNode) request).remove("confirm") : null;
    checkArgument(
        confirmation == null || confirmation.isBoolean(), "'confirm' must be true or false");
    checkArgument(
        request.isObject() && request.size() == 1,
        "expected an object with one field: %s",
        FIELD_NAMES);
    String field = request.fieldNames().next();
    JsonNode value = request.get(field);
    return switch (field) {
      case "name" -> admin.renameTableAsync(table, getText(field, value));
      case "replicas" -> {
        checkArgument(value.isInt(), "'replicas' must be an integer");
        yield admin.setReplicaCountAsync(table, value.intValue());
      }
      case "ttl" ->
          setTtl(
              admin,
              table,
              getText(field, value),
              confirmation != null && confirmation.asBoolean());
      default -> admin.alterColumnsAsync(table, parseChange(field, value));
    };
  }

  private static CompletableFuture<TableInfo> setTtl(
      Admin admin, String table, String ttl, boolean isConfirmed) {
    Map<String, String> options = Map.of(TtlOptions.TTL, ttl);
    return isConfirmed
        ? admin.setTableOptionsAndExpireHistoryAsync(table, options)
        : admin
            .setTableOptionsAsync(table, options)
            .exceptionallyCompose(
                failure ->
                    CompletableFuture.failedFuture(
                        FutureFailures.unwrapFailure(failure)
                                instanceof UnconfirmedExpiryException e
                            ? new LodestarException(
                                e.getCode(), e.getEffect() + "; add \"confirm\": true")
                            : failure));
  }

  private static SchemaChange parseChange(String field, JsonNode value) {
    return switch (field) {
      case "add_column" -> new SchemaChange.AddColumn(Column.parse(getText(field, value)));
      case "drop_column" -> new SchemaChange.DropColumn(getText(field, value));
      case "rename_columns" -> new SchemaChange.RenameColumns(getTexts(field, value));
      case "widen_column" -> {
        Map<String, String> types = getTexts(field, value);
        checkArgument(types.size() == 1, "widen_column has %s columns; expected one", types.size());
        Map.Entry<String, String> only = types.entrySet().iterator().next();
        yield new SchemaChange.WidenColumn(only.getKey(), DataType.parse(only.getValue()));
      }
      default ->
          throw new IllegalArgumentException(
              "unknown field '" + field + "'; expected " + FIELD_NAMES);
    };
  }

  private static JsonNode parseBody(byte[] body) {
    try {
      return JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build()
          .readTree(body);
    } catch (IOException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getMessage(), e);
    }
  }

  private static String getText(String field, JsonNode value) {
    checkArgument(value.isTextual(), "'%s' must be a string", field);
    return value.textValue();
  }

  private static Map<String, String> getTexts(String field, JsonNode value) {
    checkArgument(value.isObject(), "'%s' must be an object", field);
    Map<String, String> texts = new TreeMap<>();
    value
        .properties()
        .forEach(entry -> texts.put(entry.getKey(), getText(entry.getKey(), entry.getValue())));
    return texts;
  }
}
