package io.lodestar.modeltest.flink;

import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;

/** A record of a Flink changelog. */
record FlinkRecord(RowKind kind, Map<String, Object> row) {
  static FlinkRecord copyOf(RowData row, List<ModelColumn> columns) {
    return new FlinkRecord(
        row.getRowKind(),
        ModelRows.buildRow(columns, column -> readField(row, columns.indexOf(column), column)));
  }

  /** Returns the records that represent {@code changes}: two for an update, else one. */
  static List<FlinkRecord> convertChanges(List<ModelChange> changes, List<ModelColumn> columns) {
    return ModelChange.projectAll(changes, columns).stream()
        .flatMap(
            change ->
                switch (change.op()) {
                  case ModelChange.INSERT ->
                      Stream.of(new FlinkRecord(RowKind.INSERT, change.after()));
                  case ModelChange.DELETE ->
                      Stream.of(new FlinkRecord(RowKind.DELETE, change.before()));
                  default ->
                      Stream.of(
                          new FlinkRecord(RowKind.UPDATE_BEFORE, change.before()),
                          new FlinkRecord(RowKind.UPDATE_AFTER, change.after()));
                })
        .toList();
  }

  private static Object readField(RowData row, int index, ModelColumn column) {
    if (row.isNullAt(index)) {
      return null;
    }
    return switch (column.kind()) {
      case BOOLEAN -> row.getBoolean(index);
      case INT -> row.getInt(index);
      case BIGINT -> row.getLong(index);
      case FLOAT -> row.getFloat(index);
      case DOUBLE -> row.getDouble(index);
      case DECIMAL -> row.getDecimal(index, column.precision(), column.scale()).toBigDecimal();
      case STRING, JSON, UUID -> TextFormat.parseValue(column, row.getString(index).toString());
      case BYTES -> ByteString.copyOf(row.getBinary(index));
      case DATE -> LocalDate.ofEpochDay(row.getInt(index));
      case TIMESTAMP -> row.getTimestamp(index, 6).toInstant();
    };
  }
}
