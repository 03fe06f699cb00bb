package io.lodestar.flink.table;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.RowDataCodec;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.AsyncLookupFunction;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** Looks up a row by its primary key, or else all rows of a bucket key, without a cache. */
public final class RowLookupFunction extends AsyncLookupFunction {
  private static final long serialVersionUID = 1L;

  private final TableBinding binding;
  private final RowType keyType;
  private transient @Nullable TableConnection connection;
  private transient @Nullable RowDataCodec keyCodec;

  /** {@code keyType} has the fields of the join's equalities, which cover the bucket key. */
  RowLookupFunction(TableBinding binding, RowType keyType) {
    this.binding = binding;
    this.keyType = keyType;
  }

  String getTableName() {
    return binding.tableName();
  }

  @Override
  public void open(FunctionContext context) throws Exception {
    AsyncLookupState.checkNoChangeRedistributed(context, getTableName());
    connection = binding.connect();
    keyCodec = new RowDataCodec(connection.codec().getSchema(), keyType);
  }

  @Override
  public CompletableFuture<Collection<RowData>> asyncLookup(RowData keyRow) {
    TableConnection open = requireNonNull(connection);
    Schema schema = open.codec().getSchema();
    Map<String, Object> equalities = readEqualities(keyRow);
    if (equalities == null || !fitsIntoKey(schema, equalities)) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<StoredRow>> candidates =
        equalities.keySet().containsAll(schema.getPrimaryKey())
            ? open.table()
                .lookupRowAsync(selectKey(equalities, schema.getPrimaryKey()))
                .thenApply(row -> row.stream().toList())
            : fetchPages(
                open.table(),
                selectKey(equalities, schema.getBucketKey()),
                null,
                new ArrayList<>());
    // Flink leaves all of the equalities to this function, also those beyond the key.
    return candidates.thenApply(
        rows ->
            rows.stream()
                .map(StoredRow::row)
                .filter(row -> satisfiesAll(row, equalities))
                .<RowData>map(open.codec()::convertRow)
                .toList());
  }

  /** Returns null if no row can match: a value is null, or is none that its column can hold. */
  private @Nullable Map<String, Object> readEqualities(RowData keyRow) {
    RowDataCodec codec = requireNonNull(keyCodec);
    Map<String, Object> equalities = new HashMap<>();
    for (int field = 0; field < keyType.getFieldCount(); field++) {
      try {
        Object value = codec.getJavaValue(keyRow, field);
        // The query sees a UUID as its lower-case text, which equals no other spelling.
        if (value == null
            || (value instanceof UUID
                && !value.toString().equals(keyRow.getString(field).toString()))) {
          return null;
        }
        equalities.put(keyType.getFields().get(field).getName(), value);
      } catch (IllegalArgumentException e) {
        return null;
      }
    }
    return equalities;
  }

  private static boolean fitsIntoKey(Schema schema, Map<String, Object> equalities) {
    List<String> columns =
        equalities.keySet().containsAll(schema.getPrimaryKey())
            ? schema.getPrimaryKey()
            : schema.getBucketKey();
    var key = new RowBuilder(schema);
    try {
      columns.forEach(column -> key.set(schema.getColumnIndex(column), equalities.get(column)));
      int unused = key.getKeyLength(columns.size());
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** 0.0 equals -0.0, as in SQL, and NaN equals itself, as in a key. */
  private static boolean isEqual(@Nullable Object stored, Object probe) {
    return Objects.deepEquals(stored, probe)
        || ((stored instanceof Double || stored instanceof Float)
            && ((Number) stored).doubleValue() == ((Number) probe).doubleValue());
  }

  private boolean satisfiesAll(Row row, Map<String, Object> equalities) {
    return equalities.entrySet().stream()
        .allMatch(
            equality -> isEqual(getDeclaredValue(row, equality.getKey()), equality.getValue()));
  }

  /** The query sees a timestamp at its declared precision. */
  private @Nullable Object getDeclaredValue(Row row, String column) {
    Object value = row.getValue(requireNonNull(keyCodec).getSchema(), column);
    return value instanceof Instant time
        ? requireNonNull(keyCodec)
            .toTimestamp(keyType.getFieldIndex(column), Timestamps.toMicros(time))
            .toInstant()
        : value;
  }

  /** Gives the key columns their current names. */
  private Row selectKey(Map<String, Object> equalities, List<String> keyColumns) {
    List<String> currentNames = requireNonNull(connection).table().getSchema().getPrimaryKey();
    Map<String, Object> key = new HashMap<>();
    for (int slot = 0; slot < keyColumns.size(); slot++) {
      key.put(currentNames.get(slot), requireNonNull(equalities.get(keyColumns.get(slot))));
    }
    return Row.copyOf(key);
  }

  private static CompletableFuture<List<StoredRow>> fetchPages(
      Table table, Row bucketKey, @Nullable Row afterKey, List<StoredRow> rows) {
    return table
        .scanBucketKeyAsync(bucketKey, afterKey)
        .thenCompose(
            page -> {
              rows.addAll(page.rows());
              return page.nextKey() == null
                  ? CompletableFuture.completedFuture(rows)
                  : fetchPages(table, bucketKey, page.nextKey(), rows);
            });
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
