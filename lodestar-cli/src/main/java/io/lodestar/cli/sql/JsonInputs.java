package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Unescapes the bytes that {@link TextExports} writes to JSON. DuckDB's JSON reader, unlike its CSV
 * reader and its cast, copies a string into a BLOB as it is.
 */
final class JsonInputs {
  static final String JSON_FORMAT = "json|jsonl|ndjson";
  private static final String STAGING_TABLE = "temp.main._lodestar_json_rows";

  private final EmbeddedDatabase database;
  private boolean hasStagingTable;

  JsonInputs(EmbeddedDatabase database) {
    this.database = database;
  }

  void finishStatement() throws SQLException {
    if (hasStagingTable) {
      hasStagingTable = false;
      database.execute("DROP TABLE " + STAGING_TABLE);
    }
  }

  /** Reads the file into a staging table, which {@link #finishStatement} drops. */
  SqlText stageCopy(CopyInput input) throws SQLException {
    SqlText copy = input.statement();
    var stagedColumns = new StringJoiner(", ");
    var values = new StringJoiner(", ");
    boolean hasBytes = false;
    for (Map.Entry<String, String> column : input.typesByColumn().entrySet()) {
      String name = column.getKey();
      String textType = replaceBytesType(column.getValue());
      hasBytes |= textType != null;
      stagedColumns.add(textType == null ? name : "NULL::%s AS %s".formatted(textType, name));
      values.add(textType == null ? name : formatUnescaping(name, column.getValue()));
    }
    if (!hasBytes) {
      return copy;
    }
    database.execute(
        "CREATE TEMP TABLE %s AS SELECT %s FROM %s LIMIT 0"
            .formatted(STAGING_TABLE, stagedColumns, input.table()));
    hasStagingTable = true;
    database.execute(
        "COPY " + STAGING_TABLE + " " + copy.getText(input.fromIndex(), copy.tokens().size()));
    String names = String.join(", ", input.typesByColumn().keySet());
    return SqlText.splitScript(
            "INSERT INTO %s (%s) SELECT %s FROM %s"
                .formatted(input.table(), names, values, STAGING_TABLE))
        .getFirst();
  }

  /** Wraps each scan that declares a BLOB column, as in {@code columns = {code: 'BLOB'}}. */
  static SqlText rewriteScans(SqlText statement) {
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
        String type = statement.getToken(typeIndex).getContent();
        String textType = replaceBytesType(type);
        if (textType != null
            && statement.getToken(typeIndex - 1).isAnyOf(":")
            && !statement.getToken(typeIndex - 2).isAnyOf(":")
            && statement.getToken(typeIndex + 1).isAnyOf(",", "}")) {
          String name = CsvScans.quoteName(statement.getToken(typeIndex - 2).getContent());
          values.add(formatUnescaping(name, type) + " AS " + name);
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

  /** A value with text that is no BLOB literal, such as {@code é}, keeps its UTF-8 bytes. */
  private static String formatUnescaping(String column, String type) {
    return "coalesce(TRY(CAST(%1$s AS %2$s)), CAST(to_json(%1$s) AS %2$s))".formatted(column, type);
  }
}
