package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.NestedValues;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Immutable column values by name: a whole row, a projection of one, or a key. */
public final class Row {
  private static final Row EMPTY = new Row(new String[0], new Object[0]);

  private final String[] names;
  private final @Nullable Object[] values;

  /** The schema with which a stored row was decoded, else null. */
  private final @Nullable Schema schema;

  private Row(String[] names, @Nullable Object[] values) {
    this(names, values, null);
  }

  private Row(String[] names, @Nullable Object[] values, @Nullable Schema schema) {
    this.schema = schema;
    this.names = names;
    this.values = values;
  }

  public static Row of(String column, @Nullable Object value) {
    return EMPTY.withValue(column, value);
  }

  public static <T> Row of(Field<T> field, @Nullable T value) {
    return of(field.getName(), value);
  }

  public static Row copyOf(Map<String, ? extends @Nullable Object> values) {
    return new Row(values.keySet().toArray(new String[0]), values.values().toArray(new Object[0]));
  }

  /** Decodes every column of a flyweight. */
  public static Row copyOf(RowReader reader) {
    return copyOf(reader, reader.getSchema().getColumnIndexes());
  }

  /** Decodes the given columns of a flyweight. */
  public static Row copyOf(RowReader reader, int[] columns) {
    var row = new Row(new String[columns.length], new Object[columns.length], reader.getSchema());
    for (int i = 0; i < columns.length; i++) {
      row.names[i] = reader.getSchema().getColumn(columns[i]).name();
      row.values[i] = reader.getObject(columns[i]);
    }
    return row;
  }

  /** Decodes the bucket-key columns of a builder. */
  public static Row copyBucketKeyOf(RowBuilder builder) {
    return decodeKey(
        builder.getSchema(), builder.toBucketKey(), builder.getSchema().getBucketKey());
  }

  /** Copies the columns of the primary key. */
  public static Row copyKeyOf(RowBuilder builder) {
    return decodeKey(builder.getSchema(), builder.toKey(), builder.getSchema().getPrimaryKey());
  }

  private static Row decodeKey(Schema schema, byte[] key, List<String> columns) {
    var reader = new RowReader(schema);
    reader.wrapKey(key, 0, key.length);
    return copyOf(reader, columns.stream().mapToInt(schema::getColumnIndex).toArray());
  }

  /** Returns a copy with one more, or one replaced, value. */
  public Row withValue(String column, @Nullable Object value) {
    int index = findIndex(column);
    int length = Math.max(names.length, index + 1);
    var row = new Row(Arrays.copyOf(names, length), Arrays.copyOf(values, length));
    row.names[index] = column;
    row.values[index] = value;
    return row;
  }

  public <T> Row withValue(Field<T> field, @Nullable T value) {
    return withValue(field.getName(), value);
  }

  /** Returns a value, or throws {@link IllegalArgumentException} if the row has no such column. */
  public @Nullable Object getValue(String column) {
    int index = findIndex(column);
    if (index == names.length) {
      throw new IllegalArgumentException(
          "unknown column '" + column + "'; the row has " + getColumnNames());
    }
    return values[index];
  }

  public <T> @Nullable T getValue(Field<T> field) {
    Object value = getValue(field.getName());
    return value == null
        ? null
        : field.getValueClass().cast(Values.convert(field.getColumn(), value));
  }

  /**
   * Returns a value of a row that was read, by the name and with the type that its column had in
   * {@code earlier}, a version of the table's schema.
   *
   * @throws IllegalArgumentException if the column was dropped, or the value does not fit that type
   */
  public @Nullable Object getValue(Schema earlier, String column) {
    if (schema == null || !schema.isAlteredAfter(earlier.getVersion())) {
      return getValue(column);
    }
    int index = earlier.getColumnIndex(column);
    checkArgument(!schema.isDropped(index), "column '%s' was dropped", column);
    Object value = getValue(schema.getColumn(index).name());
    Object converted = value == null ? null : Values.convert(earlier.getColumn(index), value);
    checkArgument(
        !(value instanceof Double exact && converted instanceof Float rounded)
            || Double.compare(exact, rounded) == 0,
        "column '%s' has type FLOAT and cannot hold %s",
        column,
        value);
    return converted;
  }

  public List<String> getColumnNames() {
    return List.of(names);
  }

  /** Returns a new map in column order. */
  public Map<String, @Nullable Object> toMap() {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    for (int i = 0; i < names.length; i++) {
      map.put(names[i], values[i]);
    }
    return map;
  }

  void assignTo(RowBuilder builder) {
    for (int i = 0; i < names.length; i++) {
      builder.set(names[i], values[i]);
    }
  }

  /** Assigns a key, which may hold only the columns in {@code keyColumns}. */
  void assignKeyTo(RowBuilder builder, List<String> keyColumns) {
    assignTo(builder);
    for (String name : names) {
      checkArgument(
          keyColumns.contains(name), "column '%s' is not in the key %s", name, keyColumns);
    }
  }

  /** Rows are equal if they have equal values for the same columns, in any order. */
  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof Row row) || row.names.length != names.length) {
      return false;
    }
    for (int i = 0; i < names.length; i++) {
      int index = row.names[i].equals(names[i]) ? i : row.findIndex(names[i]);
      if (index == names.length || !NestedValues.areEqual(values[i], row.values[index])) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (int i = 0; i < names.length; i++) {
      hash += names[i].hashCode() * NestedValues.computeHash(values[i]);
    }
    return hash;
  }

  @Override
  public String toString() {
    return JsonValues.format(toMap());
  }

  /** Returns the column's index, or the column count if the row does not have it. */
  private int findIndex(String column) {
    int index = 0;
    while (index < names.length && !names[index].equals(column)) {
      index++;
    }
    return index;
  }
}
