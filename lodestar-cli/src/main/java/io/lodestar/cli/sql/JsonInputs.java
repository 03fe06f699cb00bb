package io.lodestar.cli.sql;

import static java.util.Objects.requireNonNull;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Unescapes the bytes that {@link TextExports} writes to JSON. DuckDB's JSON reader, unlike its CSV
 * reader and its cast, copies a string into a BLOB as it is.
 */
final class JsonInputs {
  static final String JSON_FORMAT = "json|jsonl|ndjson";
  private static final Pattern WIDE_NUMBER_TYPE =
      Pattern.compile(
          "(?<quoted>\"[^\"]*\"|'[^']*')|\\b(DECIMAL\\(\\d+,\\d+\\)|U?HUGEINT|BIGNUM)(?=[,)\\[])");
  private static final String STAGING_TABLE = "temp.main._lodestar_json_rows";

  private final EmbeddedDatabase database;
  private boolean hasStagingTable;

  JsonInputs(EmbeddedDatabase database) {
    this.database = database;
  }

  /** Reads the file of a COPY into a staging table, which {@link #finishStatement} drops. */
  SqlText prepareStatement(SqlText statement) throws SQLException {
    int startIndex = countAnalyzeTokens(statement);
    int fromIndex = statement.findOuterToken("FROM") - startIndex;
    if (!statement.getToken(startIndex).isAnyOf("COPY") || fromIndex <= 1) {
      return rewriteScans(statement);
    }
    SqlText load = stageCopy(statement.withTokens(startIndex, Map.of()), fromIndex);
    return hasStagingTable
        ? SqlText.splitScript(statement.getText(0, startIndex) + " " + load.text()).getFirst()
        : statement;
  }

  /** Returns the token count of a leading EXPLAIN ANALYZE, which runs its statement, or else 0. */
  private static int countAnalyzeTokens(SqlText statement) {
    if (!statement.getToken(0).isAnyOf("EXPLAIN")) {
      return 0;
    }
    int tokenCount = statement.getToken(1).isAnyOf("(") ? statement.findClosingToken(1) + 1 : 2;
    return IntStream.range(1, tokenCount)
            .anyMatch(index -> statement.getToken(index).isAnyOf("ANALYZE", "ANALYSE"))
        ? tokenCount
        : 0;
  }

  void finishStatement() throws SQLException {
    if (hasStagingTable) {
      hasStagingTable = false;
      database.execute("DROP TABLE " + STAGING_TABLE);
    }
  }

  private SqlText stageCopy(SqlText copy, int fromIndex) throws SQLException {
    int tableEndIndex = copy.findOuterToken("(", "FROM");
    String table = copy.getText(1, tableEndIndex);
    String list = tableEndIndex < fromIndex ? copy.getText(tableEndIndex + 1, fromIndex - 1) : "*";
    if (!readsJson(copy, fromIndex + 1)) {
      return copy;
    }
    var names = new StringJoiner(", ");
    var stagedColumns = new StringJoiner(", ");
    var values = new StringJoiner(", ");
    boolean hasBytes = false;
    try (PreparedStatement prepared =
        database.getConnection().prepareStatement("SELECT %s FROM %s".formatted(list, table))) {
      ResultSetMetaData columns = prepared.getMetaData();
      for (int number = 1; number <= columns.getColumnCount(); number++) {
        String name = CsvScans.quoteName(columns.getColumnLabel(number));
        // COPY skips generated columns.
        if (canPrepare("INSERT INTO %s (%s) VALUES (NULL)".formatted(table, name))) {
          String type = columns.getColumnTypeName(number);
          String textType = replaceBytesType(type);
          hasBytes |= textType != null;
          names.add(name);
          stagedColumns.add(textType == null ? name : "NULL::%s AS %s".formatted(textType, name));
          values.add(textType == null ? name : formatUnescaping(name, type));
        }
      }
    } catch (SQLException _) {
      // The statement fails when it runs.
      return copy;
    }
    if (!hasBytes) {
      return copy;
    }
    database.execute(
        "CREATE TEMP TABLE %s AS SELECT %s FROM %s LIMIT 0"
            .formatted(STAGING_TABLE, stagedColumns, table));
    hasStagingTable = true;
    database.execute("COPY " + STAGING_TABLE + " " + copy.getText(fromIndex, copy.tokens().size()));
    return SqlText.splitScript(
            "INSERT INTO %s (%s) SELECT %s FROM %s".formatted(table, names, values, STAGING_TABLE))
        .getFirst();
  }

  /** A probe with an option of JSON would abort the transaction if the format is another. */
  private boolean readsJson(SqlText copy, int pathIndex) throws SQLException {
    for (int index = pathIndex + 1; index < copy.tokens().size(); index++) {
      if (copy.getToken(index).getContent().equalsIgnoreCase("FORMAT")
          && copy.getToken(index - 1).isAnyOf("(", ",")) {
        return evaluateOption(copy, index).matches("(?i)" + JSON_FORMAT);
      }
    }
    String path = copy.getToken(pathIndex).getContent();
    if (copy.getToken(pathIndex).isAnyOf("(")) {
      path = evaluateExpression(copy.getText(pathIndex, copy.findClosingToken(pathIndex) + 1));
    } else if (copy.getToken(pathIndex + 1).isAnyOf(".")) {
      path = copy.getText(pathIndex, pathIndex + 3);
    }
    return path.matches("(?is).*\\.(" + JSON_FORMAT + ")(\\.gz|\\.zst)?");
  }

  /** The value is an expression or a bare word, which may have parentheses. */
  private String evaluateOption(SqlText copy, int nameIndex) throws SQLException {
    int endIndex = copy.findElementEnd(nameIndex);
    List<Token> valueTokens =
        copy.tokens().subList(nameIndex + 1, endIndex).stream()
            .filter(token -> !token.isAnyOf("(", ")"))
            .toList();
    boolean hasEmptyArgumentList =
        IntStream.range(nameIndex + 1, endIndex)
            .anyMatch(
                index ->
                    copy.getToken(index).isAnyOf("(") && copy.getToken(index + 1).isAnyOf(")"));
    if (valueTokens.size() == 1 && !hasEmptyArgumentList) {
      return valueTokens.getFirst().getContent();
    }
    String expression = copy.getText(nameIndex + 1, endIndex);
    return canPrepare("SELECT " + expression) ? evaluateExpression(expression) : "";
  }

  private String evaluateExpression(String expression) throws SQLException {
    try (PreparedStatement query =
        database.getConnection().prepareStatement("SELECT " + expression)) {
      ResultSet result = query.executeQuery();
      return result.next() ? String.valueOf(result.getString(1)) : "";
    }
  }

  /** Wraps each scan that declares a BLOB column, as in {@code columns = {code: 'BLOB'}}. */
  private SqlText rewriteScans(SqlText statement) throws SQLException {
    Map<Integer, String> replacements = new HashMap<>();
    for (int index = 0; index < statement.tokens().size(); index++) {
      Token function = statement.getToken(index);
      if (!statement.getToken(index + 1).isAnyOf("(")
          || statement.getToken(index - 1).isAnyOf(".")
          || !function.isAnyOf("read_json", "read_json_auto", "read_ndjson", "read_ndjson_auto")) {
        continue;
      }
      int closingIndex = statement.findClosingToken(index + 1);
      if (statement.getToken(closingIndex + 1).isAnyOf("WITH")) {
        continue;
      }
      var values = new StringJoiner(", ");
      for (int typeIndex = index + 2; typeIndex < closingIndex; typeIndex++) {
        if (!statement.getToken(typeIndex - 1).isAnyOf(":")
            || statement.getToken(typeIndex - 2).isAnyOf(":")
            || !statement.getToken(typeIndex + 1).isAnyOf(",", "}")) {
          continue;
        }
        String declaredType = statement.getToken(typeIndex).getContent();
        String type =
            storesQuery(statement) && hasAlias(declaredType) ? null : normalizeType(declaredType);
        String textType = replaceBytesType(type == null ? declaredType : type);
        if (textType != null) {
          String name = CsvScans.quoteName(statement.getToken(typeIndex - 2).getContent());
          // An alias that is defined or replaced later may be a wide number, which to_json rounds.
          String value =
              type == null
                  ? "CAST(%s AS %s)".formatted(name, declaredType)
                  : formatUnescaping(name, type);
          values.add(value + " AS " + name);
          replacements.put(typeIndex, SqlText.quoteString(textType));
        }
      }
      if (values.length() > 0) {
        replacements.put(
            index, "(SELECT * REPLACE (%s) FROM %s".formatted(values, function.text()));
        replacements.put(closingIndex, "))");
      }
    }
    return statement.withTokens(0, replacements);
  }

  private static boolean storesQuery(SqlText statement) {
    int kindIndex = statement.findOuterToken("VIEW", "MACRO", "FUNCTION", "TABLE", "AS");
    return statement.getToken(0).isAnyOf("CREATE")
        && statement.getToken(kindIndex).isAnyOf("VIEW", "MACRO", "FUNCTION");
  }

  /** Returns whether {@code type} refers to a user's type. */
  private boolean hasAlias(String type) throws SQLException {
    List<String> typeNames = new ArrayList<>();
    for (SqlText text : SqlText.splitScript(type)) {
      for (int index = 0; index < text.tokens().size(); index++) {
        if (text.getToken(index + 1).isAnyOf("", ",", ")", "[", "ARRAY")) {
          typeNames.add(text.getToken(index).getContent());
        }
      }
    }
    try (PreparedStatement query =
        database
            .getConnection()
            .prepareStatement("SELECT type_name FROM duckdb_types() WHERE NOT internal")) {
      ResultSet names = query.executeQuery();
      while (names.next()) {
        if (typeNames.stream().anyMatch(names.getString(1)::equalsIgnoreCase)) {
          return true;
        }
      }
      return false;
    }
  }

  /** Returns DuckDB's spelling of {@code type}, without aliases, or null if it is undefined. */
  private @Nullable String normalizeType(String type) {
    // The line break ends a trailing comment.
    try (PreparedStatement query =
        database.getConnection().prepareStatement("SELECT CAST(NULL AS " + type + "\n)")) {
      return query.getMetaData().getColumnTypeName(1);
    } catch (SQLException _) {
      return null;
    }
  }

  /** Returns {@code type} with VARCHAR for each BLOB in it, or null if it has none. */
  private static @Nullable String replaceBytesType(String type) {
    for (SqlText text : SqlText.splitScript(type)) {
      Map<Integer, String> replacements = new HashMap<>();
      for (int index = 0; index < text.tokens().size(); index++) {
        // The name of a field is followed by a word.
        if (text.getToken(index).isAnyOf("BLOB", "BYTEA", "BINARY", "VARBINARY")
            && text.getToken(index + 1).isAnyOf("", ",", ")", "[")) {
          replacements.put(index, LiteralCasts.TEXT_TYPE);
        }
      }
      if (!replacements.isEmpty()) {
        return text.replaceTokens(0, replacements);
      }
    }
    return null;
  }

  /**
   * A value with text that is no BLOB literal, such as {@code é}, keeps its UTF-8 bytes. {@code
   * type} must be normalized.
   */
  private static String formatUnescaping(String column, String type) {
    // to_json would round a wide number to a double.
    String exactType =
        WIDE_NUMBER_TYPE
            .matcher(requireNonNull(replaceBytesType(type)))
            .replaceAll(match -> match.group("quoted") == null ? "VARCHAR" : "$0");
    // coalesce does not support a fixed-size array, unless it is in a list.
    return "coalesce(TRY([CAST(%1$s AS %2$s)]), [CAST(to_json(CAST(%1$s AS %3$s)) AS %2$s)])[1]"
        .formatted(column, type, exactType);
  }

  private boolean canPrepare(String sql) {
    try (PreparedStatement _ = database.getConnection().prepareStatement(sql)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
