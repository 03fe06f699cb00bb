package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the Parquet columns that the statements of a script read, for {@link ParquetFileCheck}.
 * They come from the plan, or else from DuckDB's log of file reads, after the statement has run.
 */
final class ParquetInputCheck {
  private static final Pattern PARQUET = Pattern.compile("parquet", Pattern.CASE_INSENSITIVE);

  /** The message resembles JSON, but its path is not escaped. */
  private static final Pattern LOGGED_READ =
      Pattern.compile("(?s).*?\"path\":\"(.*)\",\"op\":\"(?:OPEN|READ.*\"pos\":\"(\\d+))\"}");

  private final EmbeddedDatabase database;

  // Those in the script's views, macros and variables.
  private final Set<String> definedPaths = new LinkedHashSet<>();
  private final Set<String> definedWords = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private boolean mentionsParquet;
  private boolean hasDefinedPipe;
  private String previousOptimizers = "";
  private boolean hasAttachedDatabase;
  private @Nullable SqlText loggedStatement;

  ParquetInputCheck(EmbeddedDatabase database) {
    this.database = database;
  }

  /** Precedes the execution of {@code statement}, which {@link #checkLoggedReads} must follow. */
  void checkStatement(SqlText statement) throws SQLException {
    if (statement.findOuterToken("VIEW", "MACRO", "FUNCTION", "VARIABLE") >= 0) {
      statement.streamPaths().forEach(definedPaths::add);
      statement.tokens().forEach(token -> definedWords.add(token.getContent()));
    }
    mentionsParquet |= PARQUET.matcher(statement.text()).find();
    hasDefinedPipe |= statement.definesPipe();
    hasAttachedDatabase |= statement.getToken(0).isAnyOf("ATTACH");
    if (!mentionsParquet || statement.getToken(0).isAnyOf("PREPARE")) {
      return;
    }
    boolean isCopy = statement.getToken(0).isAnyOf("COPY");
    // The plan of COPY FROM has the table's column names.
    if (!(isCopy && statement.findOuterToken("FROM") >= 0)
        && !statement.mayReadPipe()
        && !hasDefinedPipe) {
      JsonNode plans = KeyFilters.fetchPlan(database, statement.text()).path("plans");
      if (!plans.isEmpty()) {
        checkScans(plans);
        return;
      }
    }
    // DuckDB cannot serialize some plans, such as those that read CSV.
    if (isCopy || hasAttachedDatabase) {
      // The log comes too late to keep wrong values out of a file.
      Stream.concat(definedPaths.stream(), statement.streamPaths())
          .distinct()
          .filter(path -> !SqlText.isPipe(path))
          .forEach(path -> ParquetFileCheck.checkFiles(database, path, (_, _) -> true, Set.of()));
    }
    database.execute(
        "SET enable_external_file_cache = false; CALL enable_logging('FileSystem', storage = 'memory')");
    // This optimizer answers min and max without a read.
    previousOptimizers = database.setDisabledOptimizers("statistics_propagation");
    loggedStatement = statement;
  }

  /** Checks what the last statement has read, if it had no plan. */
  void checkLoggedReads() throws SQLException {
    if (loggedStatement == null) {
      return;
    }
    Set<String> words = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    words.addAll(definedWords);
    loggedStatement.tokens().forEach(token -> words.add(token.getContent()));
    boolean hasFilter = Stream.of("WHERE", "JOIN", "HAVING", "QUALIFY").anyMatch(words::contains);
    loggedStatement = null;
    database.setDisabledOptimizers(previousOptimizers);
    SetMultimap<String, Long> positionsByFile = LinkedHashMultimap.create();
    try (Statement query = database.getConnection().createStatement()) {
      query.execute("CALL disable_logging()");
      ResultSet messages = query.executeQuery("SELECT DISTINCT message FROM duckdb_logs");
      while (messages.next()) {
        Matcher read = LOGGED_READ.matcher(messages.getString(1));
        if (read.matches()) {
          positionsByFile.put(
              read.group(1), read.group(2) == null ? 0 : Long.parseUnsignedLong(read.group(2)));
        }
      }
      query.execute("CALL truncate_duckdb_logs()");
    }
    for (String file : positionsByFile.keySet()) {
      if (!SqlText.isPipe(file)) {
        // Statistics can decide a filter without a read. If they skip the whole file, the log does
        // not show which column they belong to.
        Set<Long> positions = positionsByFile.get(file);
        ParquetFileCheck.checkFiles(
            database,
            EmbeddedDatabase.escapePath(Path.of(file)),
            (column, readColumns) ->
                readColumns.contains(column)
                    || (hasFilter && (words.contains(column) || readColumns.isEmpty())),
            positions);
      }
    }
  }

  private void checkScans(JsonNode node) {
    if (node.path("type").asText().equals("LOGICAL_GET")
        && PARQUET.matcher(node.path("name").asText()).find()) {
      Set<String> columns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      for (JsonNode column : node.path("column_indexes")) {
        JsonNode index = column.path("index");
        if (index.canConvertToInt()) {
          // The scan's own names are the query's aliases.
          columns.add(node.at("/function_data/names").path(index.asInt()).asText());
        }
      }
      node.at("/function_data/files")
          .forEach(
              file ->
                  ParquetFileCheck.checkFiles(
                      database, file.asText(), (column, _) -> columns.contains(column), Set.of()));
    }
    node.forEach(this::checkScans);
  }
}
