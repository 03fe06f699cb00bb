package io.lodestar.flink.random;

import io.lodestar.client.Assignment;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A table, and the rows that it must hold after the random writes that this class has made. */
final class ModelTable {
  /** The bucket key of a table of events, and their event time. */
  static final Column EVENT_SECOND = new Column("event_second", DataType.BIGINT, false);

  /** The events from this second on only advance the watermark. */
  static final long FINAL_SECOND = 1_000_000;

  static final Column OFFSET = new Column("change_offset", DataType.BIGINT, false);

  private final Lodestar client;
  private final RandomData data;
  private final Table table;
  private final Map<Row, Row> rowsByKey = new LinkedHashMap<>();
  private final Map<Row, Long> offsetsByKey = new HashMap<>();
  private Schema schema;
  private long eventSecond;

  static Schema addEventTime(Schema schema) {
    return new Schema(
        Stream.concat(schema.getColumns().stream(), Stream.of(EVENT_SECOND)).toList(),
        Stream.concat(Stream.of(EVENT_SECOND.name()), schema.getPrimaryKey().stream()).toList(),
        List.of(EVENT_SECOND.name()));
  }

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

  /** A row has its {@link #OFFSET}, and lacks the columns that were never assigned. */
  List<Row> getRows() {
    return rowsByKey.entrySet().stream()
        .map(entry -> entry.getValue().withValue(OFFSET.name(), offsetsByKey.get(entry.getKey())))
        .toList();
  }

  void addColumn() {
    Column column = data.drawAddedColumn(schema);
    client.getAdmin().addColumn(getName(), column);
    schema = schema.withColumn(column);
  }

  void writeRandomly(int writeCount) {
    Map<Row, CompletableFuture<WriteResult>> lastResults = new HashMap<>();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      Map.Entry<Row, Write> write = drawWrite();
      lastResults.put(write.getKey(), table.writeAsync(write.getValue()));
      results.add(lastResults.get(write.getKey()));
    }
    results.forEach(CompletableFuture::join);
    lastResults.forEach(
        (key, result) -> offsetsByKey.put(key, ((WriteResult.Applied) result.join()).offset()));
    eventSecond++;
  }

  /** Moves the watermark of every bucket beyond the earlier events. */
  void writeFinalEvents() {
    for (eventSecond = FINAL_SECOND; eventSecond < FINAL_SECOND + 60; ) {
      writeRandomly(1);
    }
  }

  /** Returns a key and its write. An event changes only within its second, so none is late. */
  private Map.Entry<Row, Write> drawWrite() {
    Row row = data.drawRow(schema);
    boolean hasEventTime = schema.getPrimaryKey().contains(EVENT_SECOND.name());
    if (hasEventTime) {
      row = row.withValue(EVENT_SECOND.name(), eventSecond);
    }
    List<Row> keys =
        rowsByKey.keySet().stream()
            .filter(key -> !hasEventTime || key.getValue(EVENT_SECOND.name()).equals(eventSecond))
            .toList();
    if (keys.isEmpty() || data.drawChance(0.4)) {
      Map<String, Object> key = row.toMap();
      key.keySet().retainAll(schema.getPrimaryKey());
      rowsByKey.put(Row.copyOf(key), row);
      return Map.entry(Row.copyOf(key), Write.upsert(row));
    }
    Row key = data.drawElement(keys);
    if (data.drawChance(0.25)) {
      rowsByKey.remove(key);
      return Map.entry(key, Write.delete(key));
    }
    int slot = data.drawCount(0, schema.getValueColumnCount() - 1);
    String column = schema.getColumn(schema.getValueColumn(slot)).name();
    rowsByKey.put(key, rowsByKey.get(key).withValue(column, row.getValue(column)));
    return Map.entry(key, Write.update(key, Assignment.setValue(column, row.getValue(column))));
  }
}
