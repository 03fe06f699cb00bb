package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A COPY from a file into a table.
 *
 * @param optionsIndex the index of the token after the path
 * @param format in lower case
 * @param typesByColumn the columns that the file has, by quoted name
 */
record CopyInput(
    SqlText statement,
    int fromIndex,
    int optionsIndex,
    String table,
    String path,
    String format,
    Map<String, String> typesByColumn) {
  private static final Pattern FORMAT_EXTENSION =
      Pattern.compile("(?is).*\\.(json|jsonl|ndjson|parquet)(\\.gz|\\.zst)?");

  /** Returns null if {@code copy} is another statement, or has an unknown table or column. */
  static @Nullable CopyInput parseStatement(EmbeddedDatabase database, SqlText copy)
      throws SQLException {
    int fromIndex = copy.findOuterToken("FROM");
    if (!copy.getToken(0).isAnyOf("COPY") || fromIndex <= 1) {
      return null;
    }
    int tableEndIndex = copy.findOuterToken("(", "FROM");
    String table = copy.getText(1, tableEndIndex);
    String list = tableEndIndex < fromIndex ? copy.getText(tableEndIndex + 1, fromIndex - 1) : "*";
    Map<String, String> typesByColumn = new LinkedHashMap<>();
    try (PreparedStatement prepared =
        database.getConnection().prepareStatement("SELECT %s FROM %s".formatted(list, table))) {
      ResultSetMetaData columns = prepared.getMetaData();
      for (int number = 1; number <= columns.getColumnCount(); number++) {
        String name = CsvScans.quoteName(columns.getColumnLabel(number));
        // COPY skips generated columns.
        if (canPrepare(database, "INSERT INTO %s (%s) VALUES (NULL)".formatted(table, name))) {
          typesByColumn.put(name, columns.getColumnTypeName(number));
        }
      }
    } catch (SQLException _) {
      // The statement fails when it runs.
      return null;
    }
    int pathIndex = fromIndex + 1;
    Token first = copy.getToken(pathIndex);
    int optionsIndex =
        1 + (first.isAnyOf("(") ? copy.findClosingToken(pathIndex) : copy.findNameEnd(pathIndex));
    String path = copy.getText(pathIndex, optionsIndex);
    if (first.isAnyOf("(") || first.isString()) {
      path = evaluateExpression(database, path);
    } else if (optionsIndex == pathIndex + 1) {
      path = first.isAnyOf("STDIN") ? "/dev/stdin" : first.getContent();
    }
    String format = findFormat(database, copy, optionsIndex, path).toLowerCase(Locale.ROOT);
    return new CopyInput(copy, fromIndex, optionsIndex, table, path, format, typesByColumn);
  }

  /** A probe with an option of one format would abort the transaction if the format is another. */
  private static String findFormat(
      EmbeddedDatabase database, SqlText copy, int optionsIndex, String path) throws SQLException {
    for (int index = optionsIndex; index < copy.tokens().size(); index++) {
      if (copy.getToken(index).getContent().equalsIgnoreCase("FORMAT")
          && copy.getToken(index - 1).isAnyOf("(", ",")) {
        return evaluateOption(database, copy, index);
      }
    }
    Matcher extension = FORMAT_EXTENSION.matcher(path);
    return extension.matches() ? extension.group(1) : "csv";
  }

  /** The value is an expression or a bare word, which may have parentheses. */
  private static String evaluateOption(EmbeddedDatabase database, SqlText copy, int nameIndex)
      throws SQLException {
    int endIndex = copy.findElementEnd(nameIndex);
    List<Token> valueTokens =
        copy.tokens().subList(nameIndex + 1, endIndex).stream()
            .filter(token -> !token.isAnyOf("(", ")"))
            .toList();
    if (valueTokens.size() == 1) {
      return valueTokens.getFirst().getContent();
    }
    String expression = copy.getText(nameIndex + 1, endIndex);
    return canPrepare(database, "SELECT " + expression)
        ? evaluateExpression(database, expression)
        : "";
  }

  private static String evaluateExpression(EmbeddedDatabase database, String expression)
      throws SQLException {
    try (PreparedStatement query =
        database.getConnection().prepareStatement("SELECT " + expression)) {
      ResultSet result = query.executeQuery();
      return result.next() ? String.valueOf(result.getString(1)) : "";
    }
  }

  private static boolean canPrepare(EmbeddedDatabase database, String sql) {
    try (PreparedStatement _ = database.getConnection().prepareStatement(sql)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
