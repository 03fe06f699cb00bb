package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Collectors;

/** Corrects the output of EXPORT DATABASE, so that IMPORT DATABASE accepts it. */
final class DatabaseExports {
  private DatabaseExports() {}

  static void correctScripts(SqlText export) throws IOException {
    String directory =
        export.tokens().stream().filter(Token::isString).findFirst().orElseThrow().getContent();
    String home = System.getenv().getOrDefault("HOME", "~");
    Path root = Path.of(directory.replaceFirst("^~", Matcher.quoteReplacement(home)));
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
    return format.getContent().equalsIgnoreCase("csv")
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
