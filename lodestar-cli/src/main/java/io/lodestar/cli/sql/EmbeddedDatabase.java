package io.lodestar.cli.sql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TimeZone;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/** An in-memory DuckDB that downloads nothing, works in UTC and spills to a temporary directory. */
public final class EmbeddedDatabase implements AutoCloseable {
  private final Path spillDirectory;
  private final Connection connection;

  public EmbeddedDatabase() throws IOException, SQLException {
    // The driver converts timestamps through the JVM's zone, which loses the offset around a
    // daylight saving transition. It does so for nested values before any getter can intervene.
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    spillDirectory = Files.createTempDirectory("lodestar-sql");
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    settings.setProperty("temp_directory", spillDirectory.toString());

    connection = new DuckDBDriver().connect("jdbc:duckdb:", settings);
    // Both default to the machine's; a Thai locale would count years in the Buddhist era.
    execute("SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'");
  }

  /**
   * Returns a connection that holds each result in memory. The driver would end a streamed result
   * silently on an error.
   */
  public Connection getConnection() {
    return connection;
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /**
   * Reads the first columns of the current row, as column values, lists, maps or other objects with
   * a text form.
   */
  public static @Nullable Object[] readRow(ResultSet results, int columnCount) throws SQLException {
    @Nullable Object[] values = new Object[columnCount];
    for (int index = 0; index < columnCount; index++) {
      values[index] = readValue(results, index + 1);
    }
    return values;
  }

  private static @Nullable Object readValue(ResultSet results, int column) throws SQLException {
    Object value = results.getObject(column);
    // A Timestamp uses the Julian calendar before October 1582, in which the date may not exist.
    return value instanceof Timestamp
        ? results.getObject(column, LocalDateTime.class).toInstant(ZoneOffset.UTC)
        : convertValue(value);
  }

  /** Returns DuckDB's own message, without the driver's wrapping of it. */
  public static String getMessage(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    String marker = "pending query result\nError: ";
    return message.contains(marker)
        ? message.substring(message.indexOf(marker) + marker.length())
        : message;
  }

  @Override
  public void close() throws IOException, SQLException {
    try {
      connection.close();
    } finally {
      MoreFiles.deleteRecursively(spillDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static @Nullable Object convertValue(@Nullable Object value) throws SQLException {
    return switch (value) {
      case null -> null;
      case OffsetDateTime time -> time.toInstant();
      case Timestamp time -> time.toLocalDateTime().toInstant(ZoneOffset.UTC);
      case Blob blob -> blob.length() == 0 ? new byte[0] : blob.getBytes(1, (int) blob.length());
      case DuckDBStruct struct -> convertValue(struct.getMap());
      case Array array -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (Object[]) array.getArray()) {
          elements.add(convertValue(element));
        }
        yield elements;
      }
      case Map<?, ?> map -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          entries.put(convertValue(entry.getKey()), convertValue(entry.getValue()));
        }
        yield entries;
      }
      default -> value;
    };
  }
}
