package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.load.ParquetColumns;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Iterator;
import java.util.Set;
import java.util.function.BiPredicate;
import org.duckdb.DuckDBConnection;

/**
 * Refuses the Parquet columns that DuckDB misreads. It ignores page checksums and Spark's legacy
 * calendar, and returns a wrong double for a decimal of more than 38 digits.
 */
final class ParquetFileCheck {
  private ParquetFileCheck() {}

  /** Selects the columns of each file like {@link ParquetColumns}. */
  static void checkFiles(
      EmbeddedDatabase database,
      String pattern,
      BiPredicate<String, Set<String>> isRead,
      Set<Long> readPositions) {
    // A failure on the script's connection would abort its transaction.
    try (var connection = database.getConnection().unwrap(DuckDBConnection.class).duplicate();
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT DISTINCT file_name FROM parquet_schema(?) ORDER BY 1")) {
      query.setString(1, pattern);
      for (ResultSet files = query.executeQuery(); files.next(); ) {
        checkFile(connection, files.getString(1), isRead, readPositions);
      }
    } catch (SQLException _) {
      // The statement cannot read this path as Parquet either.
    }
  }

  private static void checkFile(
      Connection connection,
      String file,
      BiPredicate<String, Set<String>> isRead,
      Set<Long> readPositions) {
    try {
      var columns = new ParquetColumns(Path.of(file), isRead, readPositions);
      columns.verifyPages();
      for (ParquetColumns.SelectedColumn column : columns.listColumns()) {
        checkArgument(
            !column.hasWideDecimal(),
            "column '%s' has decimals of more than 38 digits, which SQL cannot read; load the"
                + " file with 'lodestar import', or select its other columns in a query of their own",
            column.name());
        String query =
            "SELECT \"%s\" FROM read_parquet('%s', hive_partitioning = false)"
                .formatted(
                    column.name().replace("\"", "\"\""),
                    EmbeddedDatabase.escapePath(Path.of(file)).replace("'", "''"));
        checkArgument(
            !column.legacyLeaves().contains(true)
                || !hasOldTime(connection, query, column.legacyLeaves().iterator()),
            "column '%s' has old dates in Spark's legacy calendar; load the file with 'lodestar"
                + " import', or write it again with the rebase mode CORRECTED",
            column.name());
      }
    } catch (IOException | SQLException | IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether a legacy leaf of the result has a time from before the calendars agree. */
  private static boolean hasOldTime(
      Connection connection, String query, Iterator<Boolean> legacyLeaves) throws SQLException {
    try (PreparedStatement prepared = connection.prepareStatement(query)) {
      ResultSetMetaData metadata = prepared.getMetaData();
      for (int number = 1; number <= metadata.getColumnCount(); number++) {
        String type = metadata.getColumnTypeName(number);
        String values = "FROM (SELECT #%s AS value FROM (%s))".formatted(number, query);
        boolean isMap = type.startsWith("MAP") && !type.endsWith("]");
        String children = "SELECT unnest(%s) ".formatted(isMap ? "map_entries(value)" : "value");
        boolean isNested = isMap || type.startsWith("STRUCT") || type.endsWith("]");
        if (isNested
            ? hasOldTime(connection, children + values, legacyLeaves)
            : legacyLeaves.hasNext()
                && legacyLeaves.next()
                && hasOldValue(connection, values, type)) {
          return true;
        }
      }
      return false;
    }
  }

  private static boolean hasOldValue(Connection connection, String values, String type)
      throws SQLException {
    if (!type.matches("DATE|TIMESTAMP.*")) {
      return false;
    }
    String firstEqualDate = type.equals("DATE") ? "1582-10-15" : "1900-01-01";
    try (Statement statement = connection.createStatement()) {
      return statement
          .executeQuery("%s WHERE value < '%s' LIMIT 1".formatted(values, firstEqualDate))
          .next();
    }
  }
}
