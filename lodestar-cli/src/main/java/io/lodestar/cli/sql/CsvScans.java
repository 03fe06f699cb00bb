package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Makes a statement that reads CSV or JSON analyzable. DuckDB cannot serialize those scans. */
final class CsvScans {
  private static final Pattern FILE_NAME =
      Pattern.compile("(?is)(?:.*/)?([^./]*).*\\.(csv|tsv|json|jsonl|ndjson)(\\.gz|\\.zst)?");
  private static final Pattern FUNCTION_NAME =
      Pattern.compile("(?i)read_(csv|json|ndjson)(_auto)?");

  private CsvScans() {}

  /** Replaces each such scan with a row of nulls that has the same columns. */
  static SqlText replaceScans(Connection connection, SqlText statement) {
    Map<Integer, String> replacements = new HashMap<>();
    for (int index = 0; index < statement.tokens().size(); index++) {
      Token token = statement.getToken(index);
      Matcher file = FILE_NAME.matcher(token.getContent());
      boolean isFile = file.matches();
      boolean isCall =
          FUNCTION_NAME.matcher(token.text()).matches()
              && statement.getToken(index + 1).isAnyOf("(");
      if (!(isFile || isCall) || !isTableReference(statement, index)) {
        continue;
      }
      int endIndex = 1 + (isCall ? statement.findClosingToken(index + 1) : index);
      try (PreparedStatement scan =
          connection.prepareStatement("FROM " + statement.getText(index, endIndex))) {
        String alias =
            isFile && needsAlias(statement, endIndex, file.group(1))
                ? quoteName(file.group(1))
                : "";
        replacements.put(index, formatNullRow(scan.getMetaData()) + alias);
        while (index + 1 < endIndex) {
          replacements.put(++index, "");
        }
      } catch (SQLException _) {
        // The statement stays without a plan.
      }
    }
    return statement.withTokens(0, replacements);
  }

  /** Binding any other literal as a file could fail, which aborts the script's transaction. */
  private static boolean isTableReference(SqlText statement, int index) {
    if (!statement.getToken(index - 1).isAnyOf("FROM", "JOIN", ",")) {
      return false;
    }
    int parentIndex = statement.getToken(index).parentIndex();
    for (int clauseIndex = index - 1; clauseIndex > parentIndex; clauseIndex--) {
      Token token = statement.getToken(clauseIndex);
      if (token.parentIndex() == parentIndex && token.isAnyOf("FROM", "JOIN", "SELECT", "BY")) {
        return token.isAnyOf("FROM", "JOIN")
            && !statement.getToken(clauseIndex - 1).isAnyOf("DISTINCT")
            && !statement.getToken(parentIndex - 1).isAnyOf("TRIM");
      }
    }
    return false;
  }

  /** A file's name qualifies its columns, unless it has an alias at {@code aliasIndex}. */
  private static boolean needsAlias(SqlText statement, int aliasIndex, String name) {
    return !statement.getToken(aliasIndex).isAnyOf("AS", name)
        && IntStream.range(0, statement.tokens().size())
            .anyMatch(
                index ->
                    statement.getToken(index).getContent().equalsIgnoreCase(name)
                        && statement.getToken(index + 1).isAnyOf("."));
  }

  private static String formatNullRow(ResultSetMetaData columns) throws SQLException {
    var row = new StringJoiner(", ", "(SELECT ", ")");
    for (int number = 1; number <= columns.getColumnCount(); number++) {
      row.add(
          "NULL::%s AS %s"
              .formatted(
                  columns.getColumnTypeName(number), quoteName(columns.getColumnLabel(number))));
    }
    return row.toString();
  }

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
