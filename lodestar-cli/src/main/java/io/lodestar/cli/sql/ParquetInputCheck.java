package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.cli.load.ParquetColumns;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;

/**
 * Refuses the statements of a script for which DuckDB would misread a Parquet file. It ignores page
 * checksums and Spark's legacy calendar, and returns a wrong double for a decimal of more than 38
 * digits.
 */
final class ParquetInputCheck {
  private static final int MAX_PRECISION = 38;
  private static final Pattern PARQUET = Pattern.compile("parquet", Pattern.CASE_INSENSITIVE);

  private final EmbeddedDatabase database;

  /** Those in the script's views, macros, prepared statements and variables. */
  private final Set<String> definedPaths = new LinkedHashSet<>();

  private boolean mentionsParquet;

  ParquetInputCheck(EmbeddedDatabase database) {
    this.database = database;
  }

  void checkStatement(SqlText statement) throws SQLException {
    if (statement.findOuterToken("VIEW", "MACRO", "FUNCTION", "PREPARE", "VARIABLE") >= 0) {
      statement.streamPaths().forEach(definedPaths::add);
    }
    mentionsParquet |= PARQUET.matcher(statement.text()).find();
    if (!mentionsParquet
        || statement.tokens().stream()
            .noneMatch(
                token -> token.isAnyOf("FROM", "TABLE", "COPY", "PIVOT", "UNPIVOT", "SUMMARIZE"))) {
      return;
    }
    // The plan of COPY FROM has the table's column names.
    boolean isLoad = statement.getToken(0).isAnyOf("COPY") && statement.findOuterToken("FROM") >= 0;
    if (!isLoad && !statement.mayReadPipe()) {
      JsonNode plans = KeyFilters.fetchPlan(database, statement.text()).path("plans");
      if (!plans.isEmpty()) {
        checkScans(plans);
        return;
      }
    }
    // DuckDB cannot serialize some plans, such as those that read CSV.
    Stream.concat(definedPaths.stream(), statement.streamPaths())
        .distinct()
        .filter(path -> !SqlText.isPipe(path))
        .forEach(path -> checkFiles(path, _ -> true));
  }

  private void checkScans(JsonNode node) {
    if (node.path("type").asText().equals("LOGICAL_GET")
        && PARQUET.matcher(node.path("name").asText()).find()) {
      Set<String> columns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      for (JsonNode column : node.path("column_indexes")) {
        JsonNode index = column.path("index");
        if (index.canConvertToInt()) {
          columns.add(node.path("names").path(index.asInt()).asText());
        }
      }
      node.at("/function_data/files").forEach(file -> checkFiles(file.asText(), columns::contains));
    }
    node.forEach(this::checkScans);
  }

  private void checkFiles(String pattern, Predicate<String> isRead) {
    // A failure on the script's connection would abort its transaction.
    try (var connection = database.getConnection().unwrap(DuckDBConnection.class).duplicate();
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT file_name, name, num_children, precision FROM parquet_schema(?)"
                    + " WHERE column_id > 0 ORDER BY file_name, column_id")) {
      query.setString(1, pattern);
      Set<String> files = new LinkedHashSet<>();
      String column = "";
      long descendantCount = 0;
      for (ResultSet fields = query.executeQuery(); fields.next(); ) {
        if (descendantCount == 0) {
          column = fields.getString("name");
        } else {
          descendantCount--;
        }
        files.add(fields.getString("file_name"));
        descendantCount += fields.getLong("num_children");
        checkArgument(
            fields.getLong("precision") <= MAX_PRECISION || !isRead.test(column),
            "column '%s' of %s has decimals of more than %s digits, which SQL cannot read; load the"
                + " file with 'lodestar import', or select its other columns in a query of their own",
            column,
            fields.getString("file_name"),
            MAX_PRECISION);
      }
      files.forEach(file -> checkValues(connection, file, isRead));
    } catch (SQLException _) {
      // The statement cannot read this path as Parquet either.
    }
  }

  private static void checkValues(Connection connection, String file, Predicate<String> isRead) {
    try {
      var columns = new ParquetColumns(Path.of(file), isRead);
      columns.verifyPages();
      for (String column : columns.listLegacyColumns()) {
        checkArgument(
            !hasOldTime(connection, file, column),
            "column '%s' has old dates in Spark's legacy calendar; load the file with 'lodestar"
                + " import', or write it again with the rebase mode CORRECTED",
            column);
      }
    } catch (IOException | SQLException | IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the column has a date or timestamp from before the calendars agree. */
  private static boolean hasOldTime(Connection connection, String file, String column)
      throws SQLException {
    String query =
        """
        FROM (SELECT "%s" AS value FROM read_parquet(?, hive_partitioning = false))
        WHERE CASE
          WHEN typeof(value) = 'DATE' THEN value::DATE < DATE '1582-10-15'
          WHEN typeof(value) SIMILAR TO 'TIMESTAMP[A-Z_ ]*' THEN value::TIMESTAMP < TIMESTAMP '1900-01-01'
        END LIMIT 1
        """
            .formatted(column.replace("\"", "\"\""));
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      statement.setString(1, file);
      return statement.executeQuery().next();
    }
  }
}
