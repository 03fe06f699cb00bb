package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

  @Parameters(paramLabel = "QUERY", description = "A query in DuckDB's dialect.")
  private String query = "";

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    checkArgument(!query.isBlank(), "the query is empty");
    try (Lodestar client = clientOptions.connect();
        EmbeddedDatabase database = new EmbeddedDatabase()) {
      SqlCatalog catalog = new SqlCatalog(client, database);
      catalog.defineTables(query);
      try {
        runQuery(database, catalog);
      } catch (SQLException e) {
        throw catalog.convertFailure(e);
      }
    } catch (SQLException e) {
      throw new CommandException("DuckDB failed: " + e.getMessage(), e);
    }
    return ExitCodes.SUCCESS;
  }

  /**
   * A SELECT goes through a temporary table, which spills to disk and exists only if the whole
   * query succeeds.
   */
  private void runQuery(EmbeddedDatabase database, SqlCatalog catalog) throws SQLException {
    String select = "FROM query('" + query.replace("'", "''") + "')";
    List<String> names = findColumnNames(database, select);
    try (Statement statement = database.getConnection().createStatement()) {
      // Otherwise DuckDB reads a table function on one thread. ORDER BY is still honored.
      statement.execute("SET preserve_insertion_order = false");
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
        printTemporaryTable(statement, names);
      } else if (statement.execute(query)) {
        ResultSet results = statement.getResultSet();
        try (ResultPrinter printer = output.openPrinter(getColumnNames(results.getMetaData()))) {
          printRows(results, printer);
        }
      }
    }
  }

  private void printTemporaryTable(Statement statement, List<String> names) throws SQLException {
    ResultSet end =
        statement.executeQuery("SELECT coalesce(max(rowid) + 1, 0) FROM _lodestar.result");
    end.next();
    long endRow = end.getLong(1);
    try (ResultPrinter printer = output.openPrinter(names)) {
      for (long row = 0; row < endRow; row += PAGE_ROW_COUNT) {
        printRows(
            statement.executeQuery(
                "FROM _lodestar.result WHERE rowid >= "
                    + row
                    + " AND rowid < "
                    + (row + PAGE_ROW_COUNT)),
            printer);
      }
    }
  }

  /**
   * Returns null unless {@code select} is valid. Running the user's own text then gives the better
   * error message.
   */
  private static @Nullable List<String> findColumnNames(EmbeddedDatabase database, String select) {
    try (PreparedStatement statement = database.getConnection().prepareStatement(select)) {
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

  private static void printRows(ResultSet results, ResultPrinter printer) throws SQLException {
    int columnCount = results.getMetaData().getColumnCount();
    @Nullable Object[] row;
    while ((row = ResultRows.readNextRow(results, columnCount)) != null) {
      printer.print(row);
    }
  }
}
