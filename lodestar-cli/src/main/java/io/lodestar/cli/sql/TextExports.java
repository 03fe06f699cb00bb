package io.lodestar.cli.sql;

import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Escapes every byte of a BLOB in exported CSV and JSON. DuckDB leaves printable bytes as they are,
 * which an import would take for base64. Both read the fully escaped form.
 */
final class TextExports {
  private static final Pattern RAW_FORMAT =
      Pattern.compile("(?i)FORMAT\\W+blob\\b|\\.blob(\\.\\w+)?'");

  private TextExports() {}

  static SqlText rewriteStatement(EmbeddedDatabase database, SqlText statement)
      throws SQLException {
    int targetIndex = statement.findExportTarget();
    if (targetIndex < 0 || statement.mayReadPipe()) {
      return statement;
    }
    String query = statement.getExportedQuery();
    String target = statement.getText(targetIndex, statement.tokens().size());
    var selectList = new StringJoiner(", ");
    boolean hasBytes = false;
    try (PreparedStatement prepared =
        database.getConnection().prepareStatement("FROM (" + query + ")")) {
      ResultSetMetaData columns = prepared.getMetaData();
      for (int number = 1; number <= columns.getColumnCount(); number++) {
        boolean isBytes = columns.getColumnTypeName(number).equals("BLOB");
        hasBytes |= isBytes;
        selectList.add(
            (isBytes
                    ? "regexp_replace(hex(#%d), '..', '\\\\x\\0', 'g')".formatted(number)
                    : "#" + number)
                + " AS "
                + CsvScans.quoteName(columns.getColumnLabel(number)));
      }
    } catch (SQLException _) {
      // The statement fails when it runs.
    }
    return !hasBytes
            || RAW_FORMAT.matcher(target).find()
            || ParquetExports.writesParquet(database, statement, targetIndex + 1)
        ? statement
        : SqlText.splitScript("COPY (SELECT %s FROM (%s)) %s".formatted(selectList, query, target))
            .getFirst();
  }
}
