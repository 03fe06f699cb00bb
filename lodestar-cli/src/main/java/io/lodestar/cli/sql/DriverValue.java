package io.lodestar.cli.sql;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBArray;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBResultSet;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/**
 * The value at {@code index} of one of the driver's package-private column vectors.
 *
 * <p>The public API returns a nested TIMESTAMP only as a {@link java.sql.Timestamp}, which maps
 * 1582-10-10 and 1582-10-20 to the same value. Hence the reflection, which is confined to this
 * class.
 */
record DriverValue(Object vector, int index) {
  private static final Field RESULT_VECTORS = findField(DuckDBResultSet.class, "currentChunk");
  private static final Field RESULT_ROW_NUMBER = findField(DuckDBResultSet.class, "chunkIdx");
  private static final Field ARRAY_VECTOR = findField(DuckDBArray.class, "vector");
  private static final Field ARRAY_OFFSET = findField(DuckDBArray.class, "offset");
  private static final Field ARRAY_LENGTH = findField(DuckDBArray.class, "length");
  private static final Field STRUCT_NAMES = findField(DuckDBStruct.class, "keys");
  private static final Field STRUCT_VECTORS = findField(DuckDBStruct.class, "values");
  private static final Field STRUCT_OFFSET = findField(DuckDBStruct.class, "offset");
  private static final Class<?> VECTOR_CLASS = ARRAY_VECTOR.getType();
  private static final Field VECTOR_TYPE = findField(VECTOR_CLASS, "duckdb_type");
  private static final Field VECTOR_CONTAINERS = findField(VECTOR_CLASS, "varlen_data");
  private static final Method GET_OBJECT = findVectorGetter("getObject");
  private static final Method GET_LOCAL_DATE_TIME = findVectorGetter("getLocalDateTime");

  /** Returns the value of the 1-based {@code column} in the current row of {@code results}. */
  static DriverValue of(ResultSet results, int column) throws ReflectiveOperationException {
    Object[] vectors = (Object[]) readField(RESULT_VECTORS, results);
    return new DriverValue(vectors[column - 1], RESULT_ROW_NUMBER.getInt(results) - 1);
  }

  DuckDBColumnType getType() throws ReflectiveOperationException {
    return (DuckDBColumnType) readField(VECTOR_TYPE, vector);
  }

  @Nullable Object getObject() throws ReflectiveOperationException {
    return GET_OBJECT.invoke(vector, index);
  }

  LocalDateTime getLocalDateTime() throws ReflectiveOperationException {
    return (LocalDateTime) requireNonNull(GET_LOCAL_DATE_TIME.invoke(vector, index));
  }

  /** Returns the elements of a LIST or ARRAY, or the key-value structs of a MAP. */
  List<DriverValue> getElements() throws ReflectiveOperationException {
    Object array = getContainer();
    Object elementVector = readField(ARRAY_VECTOR, array);
    int offset = ARRAY_OFFSET.getInt(array);
    return IntStream.range(offset, offset + ARRAY_LENGTH.getInt(array))
        .mapToObj(elementIndex -> new DriverValue(elementVector, elementIndex))
        .toList();
  }

  List<String> getFieldNames() throws ReflectiveOperationException {
    return List.of((String[]) readField(STRUCT_NAMES, getContainer()));
  }

  /** Returns the fields of a STRUCT, or the tag of a UNION followed by its members. */
  List<DriverValue> getFields() throws ReflectiveOperationException {
    Object struct = getContainer();
    int offset = STRUCT_OFFSET.getInt(struct);
    return Arrays.stream((Object[]) readField(STRUCT_VECTORS, struct))
        .map(fieldVector -> new DriverValue(fieldVector, offset))
        .toList();
  }

  DriverValue getUnionMember() throws ReflectiveOperationException {
    List<DriverValue> fields = getFields();
    Number tag = (Number) requireNonNull(fields.getFirst().getObject());
    return fields.get(1 + tag.intValue());
  }

  DriverValue getVariantContent() throws ReflectiveOperationException {
    return new DriverValue(getContainer(), 0);
  }

  private Object getContainer() throws ReflectiveOperationException {
    return ((Object[]) readField(VECTOR_CONTAINERS, vector))[index];
  }

  private static Object readField(Field field, Object instance) throws IllegalAccessException {
    return requireNonNull(field.get(instance), field.getName());
  }

  private static Field findField(Class<?> declaringClass, String name) {
    try {
      Field field = declaringClass.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError(declaringClass.getName() + " has no field " + name, e);
    }
  }

  private static Method findVectorGetter(String name) {
    try {
      Method method = VECTOR_CLASS.getDeclaredMethod(name, int.class);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError(VECTOR_CLASS.getName() + " has no method " + name + "(int)", e);
    }
  }
}
