package io.lodestar.flink.random;

import io.lodestar.client.Row;
import io.lodestar.core.schema.Column;
import io.lodestar.flink.TypeMapping;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.runtime.typeutils.ExternalTypeInfo;

/** Runs a query as a batch job on the models' rows. It reads nothing from Lodestar. */
final class BatchOracle {
  private final StreamExecutionEnvironment streams;
  private final StreamTableEnvironment tables;

  BatchOracle(Map<String, String> settings) {
    streams = new StreamExecutionEnvironment(Configuration.fromMap(settings)).setParallelism(1);
    tables = StreamTableEnvironment.create(streams, EnvironmentSettings.inBatchMode());
  }

  void createView(String name, ModelTable model) {
    List<Column> columns =
        Stream.concat(model.getSchema().getColumns().stream(), Stream.of(ModelTable.OFFSET))
            .toList();
    var rowType =
        DataTypes.ROW(
            columns.stream()
                .map(column -> DataTypes.FIELD(column.name(), TypeMapping.toFlinkType(column)))
                .toList());
    var rows = model.getRows().stream().map(row -> toFlinkRow(row, columns)).toList();
    // fromData fails on an empty collection.
    FlatMapFunction<Integer, org.apache.flink.types.Row> emitter =
        (unused, output) -> rows.forEach(output::collect);
    tables.createTemporaryView(
        name, streams.fromData(0).flatMap(emitter, ExternalTypeInfo.of(rowType.notNull())));
  }

  void executeSql(String sql) {
    tables.executeSql(sql);
  }

  List<Row> runQuery(String sql) throws Exception {
    List<Row> rows = new ArrayList<>();
    try (var results = tables.executeSql(sql).collect()) {
      results.forEachRemaining(
          result -> {
            Map<String, Object> values = new LinkedHashMap<>();
            result.getFieldNames(true).forEach(name -> values.put(name, result.getField(name)));
            rows.add(Row.copyOf(values));
          });
    }
    return rows;
  }

  private static org.apache.flink.types.Row toFlinkRow(Row row, List<Column> columns) {
    return org.apache.flink.types.Row.of(
        columns.stream()
            .map(Column::name)
            .map(row.toMap()::get)
            .map(value -> value instanceof UUID ? value.toString() : value)
            .toArray());
  }
}
