package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.stream.Collectors;

/** Corrects the output of EXPORT DATABASE, so that IMPORT DATABASE accepts it. */
final class DatabaseExports {
  private DatabaseExports() {}

  /** Removes the views and macros of {@link SqlCatalog}, which every run defines itself. */
  static void removeClusterRelations(SqlText export) throws IOException {
    String directory =
        export.tokens().stream().filter(Token::isString).findFirst().orElseThrow().getContent();
    String home = System.getenv().getOrDefault("HOME", "~");
    Path schema =
        Path.of(directory.replaceFirst("^~", Matcher.quoteReplacement(home)), "schema.sql");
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
