package io.lodestar.cli.sql;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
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

  /**
   * Evaluates an expression with one parameter. The result is missing if it is too deeply nested.
   */
  JsonNode fetchJson(String expression, String argument) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT " + expression)) {
      statement.setString(1, argument);
      ResultSet result = statement.executeQuery();
      result.next();
      return JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build()
          .readTree(result.getString(1));
    } catch (JsonProcessingException e) {
      return MissingNode.getInstance();
    }
  }

  /** Sets a comma-separated list, and returns the previous one. */
  String setDisabledOptimizers(String names) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet setting = statement.executeQuery("SELECT current_setting('disabled_optimizers')");
      setting.next();
      String previousNames = setting.getString(1);
      statement.execute("SET disabled_optimizers = '" + names + "'");
      return previousNames;
    }
  }

  /** Returns a private copy of {@code pipe} with the same name, which exists until the close. */
  Path copyPipe(Path pipe) throws IOException {
    Path copy = Files.createTempDirectory(spillDirectory, "pipe").resolve(pipe.getFileName());
    try (InputStream input = new FileInputStream(pipe.toFile())) {
      Files.copy(input, copy);
    }
    return copy;
  }

  /** Returns the pattern that matches only {@code file}. */
  public static String escapePath(Path file) {
    return file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]");
  }

  /** Returns DuckDB's own message, without the driver's wrapping of it. */
  public static String getMessage(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    String marker = "pending query result\nError: ";
    return message.contains(marker)
        ? message.substring(message.indexOf(marker) + marker.length())
        : message;
  }

  /** Returns whether a table could not store a value such as {@code (1, 2)}. */
  static boolean refusesUnnamedStruct(SQLException failure) {
    return getMessage(failure).contains("cannot be created from an unnamed struct");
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
