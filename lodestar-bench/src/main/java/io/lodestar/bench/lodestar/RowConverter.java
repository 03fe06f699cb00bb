package io.lodestar.bench.lodestar;

import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.TableDefinition;
import io.lodestar.bench.store.ValueType;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import java.util.UUID;

/** Copies columns between the benchmark's rows and Lodestar's. Stateless. */
final class RowConverter {
  private final ValueType[] types;

  RowConverter(TableDefinition table) {
    types = table.columnTypes().toArray(ValueType[]::new);
  }

  void encodeColumns(Row row, int[] columns, RowBuilder builder) {
    for (int column : columns) {
      switch (types[column]) {
        case INT, BIGINT, DATE, TIMESTAMP -> builder.setLong(column, row.getLong(column));
        case STRING, BYTES ->
            builder.setBytes(
                column, row.getArray(column), row.getOffset(column), row.getLength(column));
        case UUID ->
            builder.setCell(
                column, row.getArray(column), row.getOffset(column), row.getLength(column));
        case BOOLEAN -> builder.set(column, row.getLong(column) != 0);
        case DOUBLE -> builder.set(column, Double.longBitsToDouble(row.getLong(column)));
      }
    }
  }

  void decodeColumns(RowReader reader, int[] columns, Row row) {
    for (int column : columns) {
      decodeColumn(reader, column, row);
    }
  }

  void decodeColumn(RowReader reader, int column, Row row) {
    if (reader.isNull(column)) {
      row.setNull(column);
      return;
    }
    switch (types[column]) {
      case INT, DATE -> row.setLong(column, reader.getInt(column));
      // The cell of a double is its bits.
      case BIGINT, TIMESTAMP, DOUBLE -> row.setLong(column, reader.getLong(column));
      case BOOLEAN -> row.setLong(column, reader.getBoolean(column) ? 1 : 0);
      case STRING, BYTES ->
          row.setBytes(
              column,
              reader.getArray(column),
              reader.getContentOffset(column),
              reader.getContentLength(column));
      case UUID ->
          row.setBytes(
              column,
              reader.getArray(column),
              reader.getCellOffset(column),
              reader.getCellLength(column));
    }
  }
}
