package io.lodestar.flink;

import io.lodestar.client.Row;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType.Kind;
import io.lodestar.core.schema.Schema;
import java.util.List;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.core.memory.MemorySegmentFactory;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.data.binary.BinaryStringData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Converts between a table's rows and Flink's internal rows. Thread-safe. */
public final class RowDataCodec {
  private final Schema schema;
  private final List<String> fieldNames;
  private final int[] columns;
  private final Kind[] kinds;
  private final FlinkValues[] converters;

  /** Throws {@link IllegalArgumentException} if a field has no column, or one of another type. */
  public RowDataCodec(Schema schema, RowType rowType) {
    this.schema = schema;
    fieldNames = rowType.getFieldNames();
    columns = fieldNames.stream().mapToInt(schema::getColumnIndex).toArray();
    kinds = new Kind[columns.length];
    converters = new FlinkValues[columns.length];
    for (int field = 0; field < columns.length; field++) {
      Column column = schema.getColumn(columns[field]);
      TypeMapping.checkCompatible(column, rowType.getTypeAt(field));
      kinds[field] = schema.getType(columns[field]).kind();
      converters[field] = new FlinkValues(column, rowType.getTypeAt(field), field);
    }
  }

  /** Returns the version of the table's schema whose names and types the fields have. */
  public Schema getSchema() {
    return schema;
  }

  public List<String> getFieldNames() {
    return fieldNames;
  }

  /** Returns the index in the table of the column of {@code field}. */
  public int getColumn(int field) {
    return columns[field];
  }

  public GenericRowData decodeRow(RowReader reader, RowKind rowKind) {
    return decodeFields(reader, new GenericRowData(rowKind, columns.length));
  }

  /** Decodes the before-image of an update. Unchanged fields share the after-image's values. */
  public GenericRowData decodeBeforeImage(
      RowReader before, RowReader after, GenericRowData decodedAfter) {
    GenericRowData row = new GenericRowData(RowKind.UPDATE_BEFORE, columns.length);
    for (int field = 0; field < columns.length; field++) {
      int column = columns[field];
      if (before.sharesCell(column, after)) {
        row.setField(field, decodedAfter.getField(field));
      }
    }
    return decodeFields(before, row);
  }

  /** Decodes the fields that are still null in {@code row}. */
  private GenericRowData decodeFields(RowReader reader, GenericRowData row) {
    int stringByteCount = 0;
    for (int field = 0; field < columns.length; field++) {
      if (row.isNullAt(field) && !reader.isNull(columns[field])) {
        if (kinds[field] == Kind.STRING) {
          stringByteCount += reader.getCellLength(columns[field]);
        } else {
          row.setField(field, decodeField(reader, field));
        }
      }
    }
    if (stringByteCount > 0) {
      copyStrings(reader, new byte[stringByteCount], row);
    }
    return row;
  }

  /**
   * Flink keeps strings as UTF-8 too. Those of a row share one segment, which is costly to make.
   */
  private void copyStrings(RowReader reader, byte[] bytes, GenericRowData row) {
    MemorySegment[] segments = {MemorySegmentFactory.wrap(bytes)};
    int offset = 0;
    for (int field = 0; field < columns.length; field++) {
      int column = columns[field];
      if (row.isNullAt(field) && !reader.isNull(column)) {
        int length = reader.getContentLength(column);
        System.arraycopy(
            reader.getArray(column), reader.getContentOffset(column), bytes, offset, length);
        row.setField(field, BinaryStringData.fromAddress(segments, offset, length));
        offset += length;
      }
    }
  }

  public GenericRowData convertRow(Row values) {
    GenericRowData row = new GenericRowData(columns.length);
    for (int field = 0; field < columns.length; field++) {
      Object value = values.getValue(schema, fieldNames.get(field));
      row.setField(field, converters[field].toFlinkValue(value));
    }
    return row;
  }

  /** Assigns some fields of {@code row} to their columns. */
  public void encodeFields(RowData row, int[] fields, RowBuilder builder) {
    for (int field : fields) {
      encodeField(row, field, builder);
    }
  }

  private void encodeField(RowData row, int field, RowBuilder builder) {
    if (kinds[field] == Kind.STRING && !row.isNullAt(field)) {
      byte[] utf8 = row.getString(field).toBytes();
      builder.setBytes(columns[field], utf8, 0, utf8.length);
    } else {
      builder.set(columns[field], getJavaValue(row, field));
    }
  }

  /** Returns a field as an object that the client accepts for its column. */
  public @Nullable Object getJavaValue(RowData row, int field) {
    return converters[field].getJavaValue(row);
  }

  private @Nullable Object decodeField(RowReader reader, int field) {
    int column = columns[field];
    return switch (kinds[field]) {
      case INT, DATE -> Integer.valueOf(reader.getInt(column));
      case BIGINT -> Long.valueOf(reader.getLong(column));
      case TIMESTAMP -> toTimestamp(field, reader.getLong(column));
      default -> converters[field].toFlinkValue(reader.getObject(column));
    };
  }

  /** Truncates to the field's precision, as a cast does. */
  public TimestampData toTimestamp(int field, long micros) {
    return converters[field].toTimestamp(micros);
  }
}
