package io.lodestar.cli.sql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.Properties;
import java.util.TimeZone;
import org.duckdb.DuckDBDriver;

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
}
