package io.lodestar.flink.random;

import io.lodestar.client.Assignment;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A table, and the rows that it must hold after the random writes that this class has made. */
final class ModelTable {
  private final Lodestar client;
  private final RandomData data;
  private final Table table;
  private final Map<Row, Row> rowsByKey = new LinkedHashMap<>();
  private Schema schema;

  ModelTable(Lodestar client, String name, Schema schema, RandomData data) {
    this.client = client;
    this.schema = schema;
    this.data = data;
    table = client.createTable(TableSpec.of(name, schema).withBucketCount(data.drawCount(1, 4)));
  }

  String getName() {
    return table.getInfo().name();
  }

  Schema getSchema() {
    return schema;
  }

  /** A row lacks the columns that were never assigned. */
  List<Row> getRows() {
    return List.copyOf(rowsByKey.values());
  }

  void addColumn() {
    Column column = data.drawAddedColumn(schema);
    client.getAdmin().addColumn(getName(), column);
    schema = schema.withColumn(column);
  }

  void writeRandomly(int writeCount) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      results.add(table.writeAsync(drawWrite()));
    }
    results.forEach(CompletableFuture::join);
  }

  private Write drawWrite() {
    Row row = data.drawRow(schema);
    if (rowsByKey.isEmpty() || data.drawChance(0.4)) {
      Map<String, Object> key = row.toMap();
      key.keySet().retainAll(schema.getPrimaryKey());
      rowsByKey.put(Row.copyOf(key), row);
      return Write.upsert(row);
    }
    Row key = data.drawElement(List.copyOf(rowsByKey.keySet()));
    if (data.drawChance(0.25)) {
      rowsByKey.remove(key);
      return Write.delete(key);
    }
    int slot = data.drawCount(0, schema.getValueColumnCount() - 1);
    String column = schema.getColumn(schema.getValueColumn(slot)).name();
    rowsByKey.put(key, rowsByKey.get(key).withValue(column, row.getValue(column)));
    return Write.update(key, Assignment.setValue(column, row.getValue(column)));
  }
}
