package io.lodestar.cli.sql;

import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Escapes every byte of a BLOB in exported CSV and JSON. DuckDB leaves printable bytes as they are,
 * which an import would take for base64. Both read the fully escaped form. A wide decimal without
 * integer digits becomes a string, since DuckDB writes .5, which is no JSON number.
 */
final class TextExports {
  private static final Pattern RAW_FORMAT =
      Pattern.compile("(?i)FORMAT\\W+blob\\b|\\.blob(\\.\\w+)?'");

  private static final Pattern WIDE_FRACTION_TYPE =
      Pattern.compile("DECIMAL\\((1[6-9]|[23]\\d),\\1\\)");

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
    boolean hasRewrite = false;
    try (PreparedStatement prepared =
        database.getConnection().prepareStatement("FROM (" + query + ")")) {
      ResultSetMetaData columns = prepared.getMetaData();
      for (int number = 1; number <= columns.getColumnCount(); number++) {
        String type = columns.getColumnTypeName(number);
        String value = "#" + number;
        if (type.equals("BLOB")) {
          value = "regexp_replace(hex(%s), '..', '\\\\x\\0', 'g')".formatted(value);
          hasRewrite = true;
        } else if (WIDE_FRACTION_TYPE.matcher(type).matches()) {
          value += "::VARCHAR";
          hasRewrite = true;
        }
        selectList.add(value + " AS " + CsvScans.quoteName(columns.getColumnLabel(number)));
      }
    } catch (SQLException _) {
      // The statement fails when it runs.
    }
    return !hasRewrite
            || RAW_FORMAT.matcher(target).find()
            || ParquetExports.writesParquet(database, statement, targetIndex + 1)
        ? statement
        : SqlText.splitScript("COPY (SELECT %s FROM (%s)) %s".formatted(selectList, query, target))
            .getFirst();
  }
}
