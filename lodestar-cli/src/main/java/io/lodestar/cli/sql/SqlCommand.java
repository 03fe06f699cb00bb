package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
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
      try (Statement statement = database.getConnection().createStatement()) {
        if (statement.execute(query)) {
          printResults(statement.getResultSet());
        }
      } catch (SQLException e) {
        throw Objects.requireNonNullElseGet(
            catalog.getFirstFailure(),
            () -> new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e));
      }
      // A result that is being streamed can end early instead of failing.
      RuntimeException failure = catalog.getFirstFailure();
      if (failure != null) {
        throw failure;
      }
    } catch (SQLException e) {
      throw new CommandException("DuckDB failed: " + e.getMessage(), e);
    }
    return ExitCodes.SUCCESS;
  }

  private void printResults(ResultSet results) throws SQLException {
    Set<String> names = new java.util.LinkedHashSet<>();
    for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
      // A JSON object cannot have two fields with one name.
      String label = results.getMetaData().getColumnLabel(column);
      String name = label;
      for (int suffix = 1; !names.add(name); suffix++) {
        name = label + "_" + suffix;
      }
    }
    try (ResultPrinter printer = output.openPrinter(List.copyOf(names))) {
      while (results.next()) {
        @Nullable Object[] values = new Object[names.size()];
        for (int index = 0; index < values.length; index++) {
          values[index] = EmbeddedDatabase.readValue(results, index + 1);
        }
        printer.print(values);
      }
    }
  }
}
