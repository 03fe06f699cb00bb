package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Collectors;

/** Corrects the output of EXPORT DATABASE, so that IMPORT DATABASE accepts it. */
final class DatabaseExports {
  private DatabaseExports() {}

  /**
   * Returns the statements that IMPORT DATABASE runs if it reads JSON, so that {@link JsonInputs}
   * sees them. Otherwise returns {@code statement}.
   */
  static List<SqlText> expandImport(SqlText statement) throws IOException {
    Path root = findDirectory(statement);
    Path load = root.resolve("load.sql");
    List<SqlText> copies =
        Files.isRegularFile(load) ? SqlText.splitScript(Files.readString(load)) : List.of();
    if (copies.stream().noneMatch(copy -> hasFormat(copy, JsonInputs.JSON_FORMAT))) {
      return List.of(statement);
    }
    List<SqlText> statements =
        new ArrayList<>(SqlText.splitScript(Files.readString(root.resolve("schema.sql"))));
    for (SqlText copy : copies) {
      // The directory may have moved since the export.
      int pathIndex = copy.findOuterToken("FROM") + 1;
      Path file = root.resolve(Path.of(copy.getToken(pathIndex).getContent()).getFileName());
      statements.add(
          copy.withTokens(
              0, Map.of(pathIndex, SqlText.quoteString(EmbeddedDatabase.escapePath(file)))));
    }
    return statements;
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
                                    SqlCatalog.ROWS_FUNCTION, SqlCatalog.CHANGES_FUNCTION)))
            .map(statement -> statement.text().strip() + ";\n")
            .collect(Collectors.joining()));
  }
}
