package io.lodestar.flink;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.NestedCursor;
import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericArrayData;
import org.apache.flink.table.data.GenericMapData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the client's values of one column, or of a part of it, and Flink's. Thread-safe.
 */
final class FlinkValues {
  private final Column column;
  private final LogicalType type;
  private final FlinkValues[] children;

  /** Reads a value of this type at {@code fieldIndex} of a row. */
  private final RowData.FieldGetter fieldGetter;

  private final ArrayData.ElementGetter elementGetter;

  /** {@code type} has passed {@link TypeMapping#checkCompatible}. */
  FlinkValues(Column column, LogicalType type, int fieldIndex) {
    this.column = column;
    this.type = type;
    List<Column> childColumns = column.type().children();
    children = new FlinkValues[childColumns.size()];
    Arrays.setAll(
        children,
        index -> new FlinkValues(childColumns.get(index), type.getChildren().get(index), index));
    fieldGetter = RowData.createFieldGetter(type.copy(true), fieldIndex);
    elementGetter = ArrayData.createElementGetter(type.copy(true));
  }

  /** Returns this field of {@code row} as an object that the client accepts. */
  @Nullable Object getJavaValue(RowData row) {
    return toJavaValue(fieldGetter.getFieldOrNull(row));
  }

  @Nullable Object toFlinkValue(@Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (column.type().kind()) {
      case BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, BYTES -> value;
      case DECIMAL -> {
        var decimal = (DecimalType) type;
        yield DecimalData.fromBigDecimal(
            (BigDecimal) value, decimal.getPrecision(), decimal.getScale());
      }
      case STRING, JSON, UUID -> StringData.fromString(value.toString());
      case DATE -> Integer.valueOf((int) ((LocalDate) value).toEpochDay());
      case TIMESTAMP -> toTimestamp(Timestamps.toMicros((Instant) value));
      case ARRAY, MAP, ROW -> {
        var nested = (NestedValue) value;
        yield decodeCell(nested.getArray(), nested.getCellOffset());
      }
    };
  }

  /** The result can keep {@code array}, which must not change. */
  private @Nullable Object decodeCell(byte[] array, int offset) {
    DataType columnType = column.type();
    if (columnType.isText()) {
      return StringData.fromBytes(
          array, Cells.getContentOffset(array, offset), Bytes.getVarInt(array, offset));
    }
    if (!columnType.isNested()) {
      return toFlinkValue(Cells.read(columnType, array, offset));
    }
    var cursor = new NestedCursor(columnType, array, offset);
    if (columnType.kind() == DataType.Kind.MAP) {
      Map<@Nullable Object, @Nullable Object> entries =
          Maps.newLinkedHashMapWithExpectedSize(cursor.getCount());
      while (cursor.next()) {
        entries.put(
            children[0].decodeCell(array, cursor.getKeyOffset()),
            children[1].decodeItem(cursor, array));
      }
      return new GenericMapData(entries);
    }
    boolean isRow = columnType.kind() == DataType.Kind.ROW;
    @Nullable Object[] items = new Object[cursor.getCount()];
    while (cursor.next()) {
      items[cursor.getIndex()] = children[isRow ? cursor.getIndex() : 0].decodeItem(cursor, array);
    }
    return isRow ? GenericRowData.of(items) : new GenericArrayData(items);
  }

  private @Nullable Object decodeItem(NestedCursor cursor, byte[] array) {
    return cursor.isNull() ? null : decodeCell(array, cursor.getValueOffset());
  }

  /** Truncates to the type's precision, as a cast does. */
  TimestampData toTimestamp(long micros) {
    int precision = TypeMapping.getTimestampPrecision(type);
    long truncated =
        precision == TypeMapping.MICROSECOND_PRECISION
            ? micros
            : micros
                - Math.floorMod(
                    micros, IntMath.pow(10, TypeMapping.MICROSECOND_PRECISION - precision));
    return TimestampData.fromEpochMillis(
        Math.floorDiv(truncated, 1000), Math.floorMod(truncated, 1000) * 1000);
  }

  private @Nullable Object toJavaValue(@Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (column.type().kind()) {
      case BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, BYTES -> value;
      case DECIMAL -> ((DecimalData) value).toBigDecimal();
      case STRING, JSON -> value.toString();
      case UUID -> Values.parse(column, value.toString());
      case DATE -> LocalDate.ofEpochDay((Integer) value);
      case TIMESTAMP -> ((TimestampData) value).toInstant();
      case ARRAY -> toList(children[0], (ArrayData) value);
      case MAP -> toMap((MapData) value);
      case ROW -> toFields((RowData) value);
    };
  }

  private List<@Nullable Object> toList(FlinkValues child, ArrayData array) {
    List<@Nullable Object> elements = new ArrayList<>(array.size());
    try {
      for (int index = 0; index < array.size(); index++) {
        elements.add(child.toJavaValue(child.elementGetter.getElementOrNull(array, index)));
      }
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, column, child.column, null);
    }
    return elements;
  }

  private Map<Object, @Nullable Object> toMap(MapData map) {
    List<@Nullable Object> keys = toList(children[0], map.keyArray());
    List<@Nullable Object> values = toList(children[1], map.valueArray());
    Map<Object, @Nullable Object> entries = Maps.newHashMapWithExpectedSize(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      Object key = keys.get(index);
      checkArgument(key != null, "column '%s' has a null key", column.name());
      if (entries.containsKey(key)) {
        throw Values.newDuplicateKeyException(column, key);
      }
      entries.put(key, values.get(index));
    }
    return entries;
  }

  private Map<String, @Nullable Object> toFields(RowData row) {
    Map<String, @Nullable Object> fields = Maps.newHashMapWithExpectedSize(children.length);
    for (FlinkValues field : children) {
      try {
        fields.put(field.column.name(), field.getJavaValue(row));
      } catch (IllegalArgumentException e) {
        throw Values.addParent(e, column, field.column, null);
      }
    }
    return fields;
  }
}
