package io.lodestar.client;

import io.lodestar.core.row.Comparison.Operator;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A column with the Java type of its values, so that a value of another type does not compile. */
public class Field<T> {
  private final Column column;
  private final Class<T> valueClass;

  Field(Column column, Class<T> valueClass) {
    this.column = column;
    this.valueClass = valueClass;
  }

  public static Field<Boolean> ofBoolean(String name) {
    return new Field<>(new Column(name, DataType.BOOLEAN, true), Boolean.class);
  }

  public static NumericField<Integer> ofInt(String name) {
    return new NumericField<>(new Column(name, DataType.INT, true), Integer.class);
  }

  public static NumericField<Long> ofLong(String name) {
    return new NumericField<>(new Column(name, DataType.BIGINT, true), Long.class);
  }

  public static NumericField<Float> ofFloat(String name) {
    return new NumericField<>(new Column(name, DataType.FLOAT, true), Float.class);
  }

  public static NumericField<Double> ofDouble(String name) {
    return new NumericField<>(new Column(name, DataType.DOUBLE, true), Double.class);
  }

  public static NumericField<BigDecimal> ofDecimal(String name, int precision, int scale) {
    return new NumericField<>(
        new Column(name, DataType.ofDecimal(precision, scale), true), BigDecimal.class);
  }

  public static Field<String> ofString(String name) {
    return new Field<>(new Column(name, DataType.STRING, true), String.class);
  }

  /** The value is the text of a JSON document. */
  public static Field<String> ofJson(String name) {
    return new Field<>(new Column(name, DataType.JSON, true), String.class);
  }

  public static Field<byte[]> ofBytes(String name) {
    return new Field<>(new Column(name, DataType.BYTES, true), byte[].class);
  }

  public static Field<LocalDate> ofDate(String name) {
    return new Field<>(new Column(name, DataType.DATE, true), LocalDate.class);
  }

  public static Field<Instant> ofTimestamp(String name) {
    return new Field<>(new Column(name, DataType.TIMESTAMP, true), Instant.class);
  }

  public static Field<UUID> ofUuid(String name) {
    return new Field<>(new Column(name, DataType.UUID, true), UUID.class);
  }

  /** Returns an {@code ARRAY} of the type of {@code element}, whose name is not used. */
  public static <E> Field<List<E>> ofArray(String name, Field<E> element) {
    return ofNested(name, DataType.ofArray(element.column.type()), List.class);
  }

  /**
   * Returns a {@code MAP} with the types of {@code key} and {@code value}, whose names are not
   * used.
   */
  public static <K, V> Field<Map<K, V>> ofMap(String name, Field<K> key, Field<V> value) {
    return ofNested(name, DataType.ofMap(key.column.type(), value.column.type()), Map.class);
  }

  /** Returns a {@code ROW}, whose values are maps from the names of {@code fields}. */
  public static Field<Map<String, Object>> ofRow(String name, Field<?>... fields) {
    return ofNested(
        name, DataType.ofRow(Arrays.stream(fields).map(Field::getColumn).toList()), Map.class);
  }

  @SuppressWarnings("unchecked") // Row.getValue converts each part of a value to its field's class.
  private static <T> Field<T> ofNested(String name, DataType type, Class<? super T> valueClass) {
    return new Field<>(new Column(name, type, true), (Class<T>) valueClass);
  }

  /** Returns this field as a {@code NOT NULL} column, for a {@link TableSpec}. */
  public Field<T> asNotNull() {
    return new Field<>(new Column(column.name(), column.type(), false), valueClass);
  }

  public Column getColumn() {
    return column;
  }

  public String getName() {
    return column.name();
  }

  public Assignment setValue(@Nullable T value) {
    return Assignment.setValue(getName(), value);
  }

  /** Sets the column to {@code value} if it is null or lower. */
  public Assignment keepMaximum(T value) {
    return Assignment.keepMaximum(getName(), value);
  }

  /** Sets the column to {@code value} if it is null or higher. */
  public Assignment keepMinimum(T value) {
    return Assignment.keepMinimum(getName(), value);
  }

  public Guard isEqualTo(T value) {
    return Guard.compare(getName(), Operator.EQUAL, value);
  }

  public Guard isNotEqualTo(T value) {
    return Guard.compare(getName(), Operator.NOT_EQUAL, value);
  }

  public Guard isLessThan(T value) {
    return Guard.compare(getName(), Operator.LESS, value);
  }

  public Guard isAtMost(T value) {
    return Guard.compare(getName(), Operator.LESS_OR_EQUAL, value);
  }

  public Guard isGreaterThan(T value) {
    return Guard.compare(getName(), Operator.GREATER, value);
  }

  public Guard isAtLeast(T value) {
    return Guard.compare(getName(), Operator.GREATER_OR_EQUAL, value);
  }

  public Guard isNull() {
    return Guard.compare(getName(), Operator.IS_NULL, null);
  }

  public Guard isNotNull() {
    return Guard.compare(getName(), Operator.IS_NOT_NULL, null);
  }

  Class<T> getValueClass() {
    return valueClass;
  }

  @Override
  public String toString() {
    return column.toString();
  }
}
