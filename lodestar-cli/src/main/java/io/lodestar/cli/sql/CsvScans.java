package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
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

  /** Replaces each such scan, or view or macro with one, with a row of nulls of its columns. */
  static SqlText replaceScans(EmbeddedDatabase database, SqlText statement) throws SQLException {
    Map<Integer, String> replacements = new HashMap<>();
    for (int index = 0; index < statement.tokens().size(); index++) {
      if (statement.getToken(index).isAnyOf("(") || !isTableReference(statement, index)) {
        continue;
      }
      int nameIndex = statement.findNameEnd(index);
      String name = statement.getToken(nameIndex).getContent();
      boolean isCall = statement.getToken(nameIndex + 1).isAnyOf("(");
      int endIndex = 1 + (isCall ? statement.findClosingToken(nameIndex + 1) : nameIndex);
      String query = "FROM " + statement.getText(index, endIndex);
      Matcher file =
          FILE_NAME.matcher(nameIndex == index ? name : statement.getText(index, endIndex));
      boolean isFile = file.matches();
      boolean isScan = isFile || (isCall && FUNCTION_NAME.matcher(name).matches());
      if (!isScan && (mayNameCte(statement, name) || !hasIndirectScan(database, query, isCall))) {
        continue;
      }
      try (PreparedStatement scan = database.getConnection().prepareStatement(query)) {
        String defaultAlias = isFile ? file.group(1) : name;
        String alias = needsAlias(statement, endIndex, defaultAlias) ? quoteName(defaultAlias) : "";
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

  private static boolean mayNameCte(SqlText statement, String name) {
    return IntStream.range(0, statement.tokens().size())
        .filter(index -> statement.getToken(index).getContent().equalsIgnoreCase(name))
        .map(
            index ->
                statement.getToken(index + 1).isAnyOf("(")
                    ? statement.findClosingToken(index + 1)
                    : index)
        .anyMatch(
            index ->
                statement.getToken(index + 1).isAnyOf("AS")
                    && statement.getToken(index + 2).isAnyOf("(", "MATERIALIZED", "NOT"));
  }

  /** A view's literals were analyzed at its creation. Replacing a macro would hide its tuples. */
  private static boolean hasIndirectScan(EmbeddedDatabase database, String query, boolean isCall)
      throws SQLException {
    return KeyFilters.serializePlan(database, query, /* isOptimized= */ false)
            .path("error_type")
            .asText()
            .equals("not implemented")
        && (!isCall
            || SqlDefinitions.findSources(
                    database.getConnection(), SqlText.splitScript(query).getFirst())
                .stream()
                .noneMatch(NestedComparisons::mayHaveNestedConstant));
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
