package io.lodestar.modeltest.flink;

import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.ValueKind;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.ArrayType;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.table.types.logical.BooleanType;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.DoubleType;
import org.apache.flink.table.types.logical.FloatType;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.LocalZonedTimestampType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.MapType;
import org.apache.flink.table.types.logical.NullType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.VarBinaryType;
import org.apache.flink.table.types.logical.VarCharType;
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
    return convertValue(
        column, RowData.createFieldGetter(getFlinkType(column), index).getFieldOrNull(row));
  }

  private static List<Object> readElements(ArrayData array, ModelColumn element) {
    ArrayData.ElementGetter getter = ArrayData.createElementGetter(getFlinkType(element));
    return IntStream.range(0, array.size())
        .mapToObj(index -> convertValue(element, getter.getElementOrNull(array, index)))
        .toList();
  }

  /** Returns as much of the type as a getter needs. */
  private static LogicalType getFlinkType(ModelColumn column) {
    return switch (column.kind()) {
      case BOOLEAN -> new BooleanType();
      case INT, DATE -> new IntType();
      case BIGINT -> new BigIntType();
      case FLOAT -> new FloatType();
      case DOUBLE -> new DoubleType();
      case DECIMAL -> new DecimalType(column.precision(), column.scale());
      case STRING, JSON, UUID -> new VarCharType();
      case BYTES -> new VarBinaryType();
      case TIMESTAMP -> new LocalZonedTimestampType(6);
      case ARRAY -> new ArrayType(new NullType());
      case MAP -> new MapType(new NullType(), new NullType());
      case ROW ->
          RowType.of(
              column.children().stream()
                  .map(FlinkRecord::getFlinkType)
                  .toArray(LogicalType[]::new));
    };
  }

  private static Object convertValue(ModelColumn column, Object value) {
    List<ModelColumn> children = column.children();
    return switch (value) {
      case Integer day when column.kind() == ValueKind.DATE -> LocalDate.ofEpochDay(day);
      case DecimalData decimal -> decimal.toBigDecimal();
      case StringData text -> TextFormat.parseValue(column, text.toString());
      case byte[] bytes -> ByteString.copyOf(bytes);
      case TimestampData time -> time.toInstant();
      case ArrayData array -> readElements(array, children.getFirst());
      case MapData map -> {
        Iterator<Object> values = readElements(map.valueArray(), children.getLast()).iterator();
        yield ModelValues.buildMap(
            readElements(map.keyArray(), children.getFirst()), key -> key, _ -> values.next());
      }
      case RowData row -> copyOf(row, children).row();
      case null, default -> value;
    };
  }
}
