package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Struct;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts DuckDB's result rows to column values, lists, maps or other objects with a text form.
 */
public final class ResultRows {
  private static final Pattern PARTLY_SUPPORTED_TYPE =
      Pattern.compile("TIME(?!STAMP)|TIMESTAMP_S|VARIANT");

  private ResultRows() {}

  /** Returns whether {@link #readNextRow} can refuse a value of such a result. */
  static boolean mayRefuseValue(ResultSetMetaData metadata) throws SQLException {
    return hasType(metadata, PARTLY_SUPPORTED_TYPE);
  }

  /** Returns whether {@code type} occurs in that of a column, which may be nested. */
  static boolean hasType(ResultSetMetaData metadata, Pattern type) throws SQLException {
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      if (type.matcher(metadata.getColumnTypeName(column)).find()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first {@code columnCount} values of the next row, or null after the last row. */
  public static @Nullable Object @Nullable [] readNextRow(ResultSet results, int columnCount)
      throws SQLException {
    try {
      // The driver already converts nested values in next().
      if (!results.next()) {
        return null;
      }
      @Nullable Object[] values = new Object[columnCount];
      for (int index = 0; index < columnCount; index++) {
        Object value = results.getObject(index + 1);
        values[index] =
            mayContainTimestamp(value)
                ? readValue(DriverValue.of(results, index + 1))
                : convertScalar(value);
      }
      return values;
    } catch (DateTimeException e) {
      throw createRangeException(e);
    } catch (SQLException e) {
      // For some nested values, the driver's native code keeps only the exception's message.
      throw isTimeOutOfRange(e) ? createRangeException(e) : e;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read a column vector of the DuckDB driver", e);
    }
  }

  /** DuckDB's TIME includes 24:00:00, which the driver fails to convert to a LocalTime. */
  private static boolean isTimeOutOfRange(Exception failure) {
    return String.valueOf(failure.getMessage()).contains(ChronoField.NANO_OF_DAY.toString());
  }

  private static SQLException createRangeException(Exception cause) {
    String description =
        isTimeOutOfRange(cause) ? "the TIME value 24:00:00" : "a timestamp in the result";
    return new SQLDataException(
        description + " is outside the supported range; cast it to VARCHAR", cause);
  }

  private static boolean mayContainTimestamp(@Nullable Object value) {
    return value instanceof Timestamp
        || value instanceof Array
        || value instanceof Struct
        || value instanceof Map;
  }

  private static @Nullable Object readValue(DriverValue value)
      throws ReflectiveOperationException, SQLException {
    Object jdbcValue = value.getObject();
    if (!mayContainTimestamp(jdbcValue)) {
      return convertScalar(jdbcValue);
    }
    return switch (value.getType()) {
      case LIST, ARRAY -> readList(value.getElements());
      case STRUCT -> readStruct(value);
      case MAP -> readMap(value);
      case UNION -> readValue(value.getUnionMember());
      case VARIANT -> readValue(value.getVariantContent());
      default -> value.getLocalDateTime().toInstant(ZoneOffset.UTC);
    };
  }

  private static List<@Nullable Object> readList(List<DriverValue> elements)
      throws ReflectiveOperationException, SQLException {
    List<@Nullable Object> values = new ArrayList<>();
    for (DriverValue element : elements) {
      values.add(readValue(element));
    }
    return values;
  }

  /** Returns a map by field name, or a list for an unnamed struct such as {@code row(1, 2)}. */
  private static Object readStruct(DriverValue struct)
      throws ReflectiveOperationException, SQLException {
    List<String> names = struct.getFieldNames();
    List<@Nullable Object> values = readList(struct.getFields());
    if (!names.isEmpty() && names.stream().allMatch(String::isEmpty)) {
      return values;
    }
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (int index = 0; index < names.size(); index++) {
      fields.put(names.get(index), values.get(index));
    }
    return fields;
  }

  private static Map<@Nullable Object, @Nullable Object> readMap(DriverValue map)
      throws ReflectiveOperationException, SQLException {
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (DriverValue entry : map.getElements()) {
      List<DriverValue> fields = entry.getFields();
      addEntry(entries, readValue(fields.getFirst()), readValue(fields.getLast()));
    }
    return entries;
  }

  /** DuckDB does not check the keys of the maps that it reads from Parquet. */
  static void addEntry(
      Map<@Nullable Object, @Nullable Object> entries,
      @Nullable Object key,
      @Nullable Object value) {
    checkArgument(!entries.containsKey(key), "a map has the key '%s' twice", key);
    entries.put(key, value);
  }

  private static @Nullable Object convertScalar(@Nullable Object value) throws SQLException {
    return switch (value) {
      case null -> null;
      case OffsetDateTime time -> time.toInstant();
      case Blob blob -> blob.length() == 0 ? new byte[0] : blob.getBytes(1, (int) blob.length());
      default -> value;
    };
  }
}
