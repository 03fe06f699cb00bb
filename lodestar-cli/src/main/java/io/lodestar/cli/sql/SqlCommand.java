package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one query on embedded DuckDB. */
@Command(
    name = "sql",
    description = {
      "Runs a SQL query over hot and cold data.",
      "NAME is a table's current rows and NAME_changelog its changes. NAME_as_of(TIME) and NAME_changelog_since(TIME) take a time."
    })
public final class SqlCommand implements Callable<Integer> {
  private static final int PAGE_ROW_COUNT = 16_384;
  private static final Pattern STRUCT_TYPE = Pattern.compile("STRUCT");

  @Parameters(paramLabel = "QUERY", description = "A query in DuckDB's dialect.")
  private String query = "";

  @Option(
      names = "--no-cut",
      description =
          "Reads each table at its own end offsets, which may split transactions. It does not wait for a coordinator that is down.")
  private boolean skipsCut;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  private final InfiniteTimes infiniteTimes = new InfiniteTimes();

  @Override
  public Integer call() throws IOException {
    checkArgument(!query.isBlank(), "the query is empty");
    try (Lodestar client = clientOptions.connect();
        EmbeddedDatabase database = new EmbeddedDatabase()) {
      SqlCatalog catalog =
          new SqlCatalog(client, database, infiniteTimes, new QueryCut(client, !skipsCut));
      catalog.defineTables(query);
      try {
        runScript(database, catalog);
      } catch (SQLException e) {
        throw catalog.convertFailure(e);
      }
    } catch (SQLException e) {
      throw new CommandException("DuckDB failed: " + e.getMessage(), e);
    }
    return ExitCodes.SUCCESS;
  }

  /** Runs the statements one at a time, because the analysis of each needs the earlier ones. */
  private void runScript(EmbeddedDatabase database, SqlCatalog catalog)
      throws IOException, SQLException {
    List<SqlText> statements = SqlText.splitScript(query);
    if (statements.isEmpty() || hasSyntaxError(database)) {
      // Fails with DuckDB's message, before any statement has run.
      database.execute(query);
      return;
    }
    // Otherwise DuckDB reads a table function on one thread. ORDER BY is still honored.
    database.execute("SET preserve_insertion_order = false");
    var inputCheck = new ParquetInputCheck(database);
    var jsonInputs = new JsonInputs(database);
    var preparedQueries = new PreparedQueries();
    // A macro or a variable can supply the literal of another statement.
    boolean checksLiterals =
        statements.stream()
            .anyMatch(
                statement ->
                    !QuotedLiterals.findCandidates(statement).isEmpty()
                        || TupleComparisons.mayCompareTuple(statement));
    infiniteTimes.observeScript(database, statements);
    boolean hasDefinedPipe = false;
    for (int index = 0; index < statements.size(); index++) {
      if (statements.get(index).getToken(0).isAnyOf("IMPORT")
          && DatabaseExports.importJson(database, jsonInputs, statements.get(index))) {
        continue;
      }
      SqlText statement = preparedQueries.expandStatement(statements.get(index));
      checkArgument(
          !statement.getToken(0).isAnyOf("PRAGMA")
              || !statement.getToken(1).getContent().equalsIgnoreCase("import_database"),
          "PRAGMA import_database would leave the bytes in JSON files escaped; use IMPORT DATABASE");
      AsOfJoinMacro.computeRanges(database, catalog.getTableNames(), statement);
      SqlText exactStatement = statement;
      if (checksLiterals && !hasDefinedPipe && !statement.getToken(0).isAnyOf("PREPARE")) {
        exactStatement = copyPipes(database, statement);
        if (!exactStatement.mayReadPipe()) {
          exactStatement = QuotedLiterals.rewriteStatement(database, exactStatement);
        }
      } else if (statement.findExportTarget() > 0 && catalog.mentionsBytes(query)) {
        exactStatement = copyPipes(database, statement);
      }
      hasDefinedPipe |= exactStatement.definesPipe();
      catalog.checkTimestampConditions(
          query, exactStatement, hasDefinedPipe || exactStatement.mayReadPipe());
      exactStatement = jsonInputs.prepareStatement(exactStatement);
      if (!hasDefinedPipe) {
        exactStatement = TextExports.rewriteStatement(database, exactStatement);
      }
      String sql = ParquetExports.rewriteStatement(database, exactStatement);
      sql = inputCheck.prepareStatement(SqlText.splitScript(sql).getFirst());
      if (sql.equals(statement.text())) {
        sql = statements.get(index).text();
      }
      if (index < statements.size() - 1) {
        database.execute(sql);
        inputCheck.finishStatement();
      } else {
        runQuery(database, catalog, inputCheck, sql, index == 0 && !statement.mayReadPipe());
      }
      jsonInputs.finishStatement();
      if (statement.getToken(0).isAnyOf("EXPORT")) {
        DatabaseExports.correctScripts(statement);
      }
    }
  }

  /** The analysis would consume a pipe, so the statement reads a copy of it. */
  private static SqlText copyPipes(EmbeddedDatabase database, SqlText statement)
      throws IOException {
    Map<Integer, String> copies = new HashMap<>();
    for (int index = 0; index < statement.tokens().size(); index++) {
      if (statement.isPipeInput(index)) {
        Path copy = database.copyPipe(Path.of(statement.getToken(index).getContent()));
        copies.put(index, SqlText.quoteString(EmbeddedDatabase.escapePath(copy)));
      }
    }
    return statement.withTokens(0, copies);
  }

  private boolean hasSyntaxError(EmbeddedDatabase database) throws SQLException {
    try (PreparedStatement parser =
        database
            .getConnection()
            .prepareStatement(
                "SELECT 1 WHERE (json_serialize_sql(?::VARCHAR) ->> 'error_type') = 'parser'")) {
      parser.setString(1, query);
      return parser.executeQuery().next();
    }
  }

  /**
   * If {@code isAnalyzable}, a SELECT goes through a temporary table, which spills to disk and
   * exists only if the whole query succeeds.
   */
  private void runQuery(
      EmbeddedDatabase database,
      SqlCatalog catalog,
      ParquetInputCheck inputCheck,
      String sql,
      boolean isAnalyzable)
      throws SQLException {
    String select = "FROM query(" + SqlText.quoteString(sql) + ")";
    List<String> names = isAnalyzable ? findColumnNames(database, select) : null;
    try (Statement statement = database.getConnection().createStatement()) {
      if (names != null) {
        // Numbered columns cannot hide the rowid.
        String columns =
            IntStream.range(0, names.size())
                .mapToObj(index -> "c" + index)
                .collect(Collectors.joining(", "));
        statement.execute("BEGIN");
        if (!catalog.applyKeyFilters(select)) {
          // A plan that could not be serialized may have invalidated the transaction.
          statement.execute("ROLLBACK; BEGIN");
        }
        statement.execute(
            "CREATE SCHEMA _lodestar; CREATE TABLE _lodestar.result ("
                + columns
                + ") AS "
                + select);
        statement.execute("COMMIT; SET preserve_insertion_order = true");
        inputCheck.finishStatement();
        printTemporaryTable(statement, names);
      } else {
        boolean hasResults = statement.execute(sql);
        inputCheck.finishStatement();
        if (hasResults) {
          printResults(statement.getResultSet());
        }
      }
    }
  }

  private void printResults(ResultSet results) throws SQLException {
    List<String> names = getColumnNames(results.getMetaData());
    if (ResultRows.mayRefuseValue(results.getMetaData())) {
      List<@Nullable Object[]> rows = new ArrayList<>();
      readRows(results, rows::add);
      try (ResultPrinter printer = output.openPrinter(names)) {
        rows.forEach(printer::print);
      }
    } else {
      try (ResultPrinter printer = output.openPrinter(names)) {
        readRows(results, printer::print);
      }
    }
  }

  private void printTemporaryTable(Statement statement, List<String> names) throws SQLException {
    if (ResultRows.mayRefuseValue(
        statement.executeQuery("FROM _lodestar.result LIMIT 0").getMetaData())) {
      readTemporaryTable(statement, _ -> {});
    }
    try (ResultPrinter printer = output.openPrinter(names)) {
      readTemporaryTable(statement, printer::print);
    }
  }

  private void readTemporaryTable(Statement statement, Consumer<@Nullable Object[]> consumer)
      throws SQLException {
    ResultSet end =
        statement.executeQuery("SELECT coalesce(max(rowid) + 1, 0) FROM _lodestar.result");
    end.next();
    long endRow = end.getLong(1);
    List<@Nullable NestedResult> nestedColumns = new ArrayList<>();
    var expressions = new StringJoiner(", ");
    for (ResultSet columns = statement.executeQuery("DESCRIBE _lodestar.result");
        columns.next(); ) {
      NestedResult nested = NestedResult.forType(columns.getString(2));
      nestedColumns.add(nested);
      expressions.add(
          nested == null ? columns.getString(1) : nested.formatExpression(columns.getString(1)));
    }
    for (long row = 0; row < endRow; row += PAGE_ROW_COUNT) {
      readRows(
          statement.executeQuery(
              "SELECT "
                  + expressions
                  + " FROM _lodestar.result WHERE rowid >= "
                  + row
                  + " AND rowid < "
                  + (row + PAGE_ROW_COUNT)),
          nestedColumns,
          consumer);
    }
  }

  /**
   * Returns null unless a table can store the result of {@code select}. Running the user's own text
   * then gives the better error message.
   */
  private static @Nullable List<String> findColumnNames(EmbeddedDatabase database, String select) {
    try (PreparedStatement statement = database.getConnection().prepareStatement(select)) {
      if (ResultRows.hasType(statement.getMetaData(), STRUCT_TYPE)) {
        // Storing a row of nulls fails for an unnamed struct, which no table can hold.
        database.execute(
            "CREATE TABLE _lodestar_probe AS FROM ("
                + select
                + " LIMIT 0) POSITIONAL JOIN range(1)");
        database.execute("DROP TABLE _lodestar_probe");
      }
      return getColumnNames(statement.getMetaData());
    } catch (SQLException e) {
      return null;
    }
  }

  private static List<String> getColumnNames(ResultSetMetaData metadata) throws SQLException {
    Set<String> names = new LinkedHashSet<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      // A JSON object cannot have two fields with one name.
      String label = metadata.getColumnLabel(column);
      String name = label;
      for (int suffix = 1; !names.add(name); suffix++) {
        name = label + "_" + suffix;
      }
    }
    return List.copyOf(names);
  }

  private void readRows(ResultSet results, Consumer<@Nullable Object[]> consumer)
      throws SQLException {
    readRows(results, Collections.nCopies(results.getMetaData().getColumnCount(), null), consumer);
  }

  /** {@code nestedColumns} has null for each column that the driver converts. */
  private void readRows(
      ResultSet results,
      List<@Nullable NestedResult> nestedColumns,
      Consumer<@Nullable Object[]> consumer)
      throws SQLException {
    int columnCount = nestedColumns.size();
    @Nullable Object[] row;
    while ((row = ResultRows.readNextRow(results, columnCount)) != null) {
      for (int column = 0; column < columnCount; column++) {
        NestedResult nested = nestedColumns.get(column);
        row[column] =
            infiniteTimes.formatInfinities(
                nested == null ? row[column] : nested.decodeValue(row[column]));
      }
      consumer.accept(row);
    }
  }
}
