package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Collectors;

/** Makes IMPORT DATABASE restore what EXPORT DATABASE wrote. */
final class DatabaseExports {
  private DatabaseExports() {}

  /**
   * Runs an IMPORT DATABASE of JSON through {@code jsonInputs}, atomically like DuckDB. Returns
   * false for another format, which is left to DuckDB.
   */
  static boolean importJson(EmbeddedDatabase database, JsonInputs jsonInputs, SqlText statement)
      throws IOException, SQLException {
    Path root = findDirectory(statement);
    Path load = root.resolve("load.sql");
    List<SqlText> copies =
        Files.isRegularFile(load) ? SqlText.splitScript(Files.readString(load)) : List.of();
    if (copies.isEmpty()
        || !copies.stream().allMatch(copy -> hasFormat(copy, JsonInputs.JSON_FORMAT))) {
      return false;
    }
    // Outside a transaction, each statement has its own ID.
    long previousId = getTransactionId(database);
    boolean isAutoCommit = getTransactionId(database) != previousId;
    if (isAutoCommit) {
      // A failure closes the database, which rolls back.
      database.execute("BEGIN");
    }
    for (SqlText definition : SqlText.splitScript(Files.readString(root.resolve("schema.sql")))) {
      database.execute(definition.text());
    }
    for (SqlText copy : copies) {
      // The directory may have moved since the export.
      int pathIndex = copy.findOuterToken("FROM") + 1;
      Path file = root.resolve(Path.of(copy.getToken(pathIndex).getContent()).getFileName());
      String path = SqlText.quoteString(EmbeddedDatabase.escapePath(file));
      database.execute(
          jsonInputs.prepareStatement(copy.withTokens(0, Map.of(pathIndex, path))).text());
      jsonInputs.finishStatement();
    }
    if (isAutoCommit) {
      database.execute("COMMIT");
    }
    return true;
  }

  private static long getTransactionId(EmbeddedDatabase database) throws SQLException {
    try (Statement query = database.getConnection().createStatement()) {
      ResultSet result = query.executeQuery("SELECT txid_current()");
      result.next();
      return result.getLong(1);
    }
  }

  private static Path findDirectory(SqlText statement) {
    String directory =
        statement.tokens().stream().filter(Token::isString).findFirst().orElseThrow().getContent();
    String home = System.getenv().getOrDefault("HOME", "~");
    return Path.of(directory.replaceFirst("^~", Matcher.quoteReplacement(home)));
  }

  private static boolean hasFormat(SqlText copy, String pattern) {
    return copy.getToken(copy.findOuterToken("(") + 2).getContent().matches("(?i)" + pattern);
  }

  static void correctScripts(SqlText export) throws IOException {
    Path root = findDirectory(export);
    removeClusterRelations(root.resolve("schema.sql"));
    Path load = root.resolve("load.sql");
    Files.writeString(
        load,
        SqlText.splitScript(Files.readString(load)).stream()
            .map(copy -> disableQuotedNulls(copy).strip() + ";\n")
            .collect(Collectors.joining()));
  }

  /** DuckDB writes an empty value to CSV as {@code ""}, which it reads as null by default. */
  private static String disableQuotedNulls(SqlText copy) {
    int formatIndex = copy.findOuterToken("(") + 2;
    Token format = copy.getToken(formatIndex);
    return hasFormat(copy, "csv")
        ? copy.replaceTokens(0, Map.of(formatIndex, format.text() + ", allow_quoted_nulls false"))
        : copy.text();
  }

  /** Removes the views and macros of {@link SqlCatalog}, which every run defines itself. */
  private static void removeClusterRelations(Path schema) throws IOException {
    Files.writeString(
        schema,
        SqlText.splitScript(Files.readString(schema)).stream()
            .filter(
                statement ->
                    statement.tokens().stream()
                        .noneMatch(
                            token ->
                                token.isAnyOf(
                                    SqlCatalog.ROWS_FUNCTION,
                                    SqlCatalog.CHANGES_FUNCTION,
                                    AsOfJoinMacro.TIME_COLUMN)))
            .map(statement -> statement.text().strip() + ";\n")
            .collect(Collectors.joining()));
  }
}
