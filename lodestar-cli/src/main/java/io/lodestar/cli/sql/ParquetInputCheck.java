package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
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

  private static final String STAGING_TABLE = "temp._lodestar_copy";

  private final EmbeddedDatabase database;

  /** Those in the script's views, macros and variables. */
  private final Set<String> definedWords = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private boolean mentionsParquet;
  private boolean hasDefinedPipe;
  private String previousOptimizers = "";
  private boolean hasAttachedDatabase;
  private boolean hasScriptTransaction;
  private @Nullable SqlText loggedStatement;
  private @Nullable String finalSql;

  ParquetInputCheck(EmbeddedDatabase database) {
    this.database = database;
  }

  /**
   * Returns the SQL to execute for {@code statement}, which {@link #finishStatement} must follow. A
   * statement that fails the check writes no file.
   */
  String prepareStatement(SqlText statement) throws SQLException {
    SqlText.Token command = statement.getToken(0);
    if (statement.findOuterToken("VIEW", "MACRO", "FUNCTION", "VARIABLE") >= 0) {
      statement.tokens().forEach(token -> definedWords.add(token.getContent()));
    }
    boolean isCopyFrom = command.isAnyOf("COPY") && statement.findOuterToken("FROM") >= 0;
    int targetIndex = statement.findExportTarget();
    mentionsParquet |=
        PARQUET
            .matcher(targetIndex < 0 ? statement.text() : statement.getText(0, targetIndex))
            .find();
    hasDefinedPipe |= statement.definesPipe();
    hasAttachedDatabase |= command.isAnyOf("ATTACH");
    hasScriptTransaction |= command.isAnyOf("BEGIN", "START");
    hasScriptTransaction &= !command.isAnyOf("COMMIT", "END", "ROLLBACK", "ABORT");
    if (!mentionsParquet || command.isAnyOf("PREPARE")) {
      return statement.text();
    }
    // The plan of COPY FROM has the table's column names.
    if (!isCopyFrom && !statement.mayReadPipe() && !hasDefinedPipe) {
      JsonNode plans = KeyFilters.fetchPlan(database, statement.text()).path("plans");
      if (!plans.isEmpty()) {
        checkScans(plans);
        return statement.text();
      }
    }
    // DuckDB cannot serialize some plans, such as those that read CSV.
    database.execute(
        "SET enable_external_file_cache = false; CALL enable_logging('FileSystem', storage = 'memory')");
    // This optimizer answers min and max without a read.
    previousOptimizers = database.setDisabledOptimizers("statistics_propagation");
    loggedStatement = statement;
    if (targetIndex > 0) {
      return stageExport(statement, targetIndex);
    }
    if (hasAttachedDatabase
        && !hasScriptTransaction
        && command.isAnyOf("COPY", "CREATE", "DELETE", "INSERT", "MERGE", "UPDATE", "WITH")) {
      database.execute("BEGIN");
      finalSql = "COMMIT";
    }
    return statement.text();
  }

  void finishStatement() throws SQLException {
    checkLoggedReads();
    if (finalSql != null) {
      database.execute(finalSql);
      finalSql = null;
    }
  }

  /** Stores and checks the rows of a COPY TO, and returns the statement that exports them. */
  private String stageExport(SqlText copy, int targetIndex) throws SQLException {
    String query = copy.getExportedQuery();
    try {
      database.execute("CREATE TEMPORARY TABLE %s AS %s".formatted(STAGING_TABLE, query));
    } catch (SQLException e) {
      if (!EmbeddedDatabase.refusesUnnamedStruct(e) || copy.mayReadPipe() || hasDefinedPipe) {
        throw e;
      }
      // A trial run reads the same columns.
      database.execute("SELECT max(hash(COLUMNS(*))) FROM (%s)".formatted(query));
      checkLoggedReads();
      return copy.text();
    }
    checkLoggedReads();
    finalSql = "DROP TABLE " + STAGING_TABLE;
    return "COPY (FROM %s ORDER BY row_number() OVER ()) %s"
        .formatted(STAGING_TABLE, copy.getText(targetIndex, copy.tokens().size()));
  }

  /** Checks what the last statement has read, if it had no plan. */
  private void checkLoggedReads() throws SQLException {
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
