package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Makes COPY FROM read {@code ""} as an empty value, unless the file writes null so. DuckDB writes
 * an empty value as {@code ""}, but reads that as null by default.
 */
final class CsvInputs {
  private static final String STAGING_TABLE = "temp.main._lodestar_csv_rows";
  private static final Pattern TEXT_TYPE = Pattern.compile("VARCHAR|BLOB|ENUM.*");
  private static final Pattern QUOTED_NULL_OPTION =
      Pattern.compile("(?is)\\W?allow_quoted_nulls.*");
  private static final Pattern REJECTS_OPTION =
      Pattern.compile("(?is)\\W?(store_rejects|rejects_|ignore_errors).*");

  private CsvInputs() {}

  static SqlText rewriteCopy(EmbeddedDatabase database, CopyInput input)
      throws IOException, SQLException {
    List<String> options = listOptions(input.statement(), input.optionsIndex());
    if (input.typesByColumn().values().stream().noneMatch(TEXT_TYPE.asMatchPredicate())
        || options.stream().anyMatch(QUOTED_NULL_OPTION.asMatchPredicate())) {
      return input.statement();
    }
    String path =
        SqlText.quoteString(
            SqlText.isPipe(input.path())
                ? EmbeddedDatabase.escapePath(database.copyPipe(Path.of(input.path())))
                : input.path());
    options.add("allow_quoted_nulls " + hasQuotedNulls(database, input, path, options));
    return SqlText.splitScript(
            "%s FROM %s (%s)"
                .formatted(
                    input.statement().getText(0, input.fromIndex()),
                    path,
                    String.join(", ", options)))
        .getFirst();
  }

  /** Decides like {@code import}, by a first pass that reads every field as text. */
  private static boolean hasQuotedNulls(
      EmbeddedDatabase database, CopyInput input, String path, List<String> options)
      throws SQLException {
    var columns = new StringJoiner(", ");
    var emptyNonText = new StringJoiner(" OR ").setEmptyValue("false");
    var unquotedNull = new StringJoiner(" OR ");
    for (Map.Entry<String, String> column : input.typesByColumn().entrySet()) {
      columns.add(column.getKey() + " VARCHAR");
      unquotedNull.add(column.getKey() + " IS NULL");
      if (!TEXT_TYPE.matcher(column.getValue()).matches()) {
        emptyNonText.add(column.getKey() + " = ''");
      }
    }
    List<String> stagingOptions = new ArrayList<>(options);
    if (stagingOptions.removeIf(REJECTS_OPTION.asMatchPredicate())) {
      stagingOptions.add("ignore_errors true");
    }
    stagingOptions.add("allow_quoted_nulls false");
    database.execute("CREATE TEMP TABLE %s (%s)".formatted(STAGING_TABLE, columns));
    database.execute(
        "COPY %s FROM %s (%s)".formatted(STAGING_TABLE, path, String.join(", ", stagingOptions)));
    String rows = "FROM " + STAGING_TABLE + " WHERE ";
    boolean hasQuotedNulls =
        hasRow(database, rows + emptyNonText)
            || (!hasRow(database, rows + unquotedNull) && !hasUnquotedField(database, path));
    database.execute("DROP TABLE " + STAGING_TABLE);
    return hasQuotedNulls;
  }

  /** Reads the first two lines, which are the header and a row. */
  private static boolean hasUnquotedField(EmbeddedDatabase database, String path)
      throws SQLException {
    return hasRow(
        database,
        """
        FROM (
          FROM read_csv(%s, columns = {line: 'VARCHAR'}, auto_detect = false, header = false,
            delim = chr(1), quote = '', escape = '', ignore_errors = true, parallel = false)
          LIMIT 2)
        WHERE NOT regexp_full_match(line, '("[^"]*"[^"\\w]*)*("[^"]*)?')
        """
            .formatted(path));
  }

  private static boolean hasRow(EmbeddedDatabase database, String query) throws SQLException {
    try (PreparedStatement statement =
        database.getConnection().prepareStatement(query + " LIMIT 1")) {
      ResultSet rows = statement.executeQuery();
      return rows.next();
    }
  }

  /** Also converts PostgreSQL's older syntax, such as {@code WITH CSV HEADER NULL AS 'NA'}. */
  private static List<String> listOptions(SqlText copy, int startIndex) {
    List<String> options = new ArrayList<>();
    int tokenCount = copy.tokens().size();
    for (int index = startIndex; index < tokenCount; index++) {
      Token token = copy.getToken(index);
      if (token.isAnyOf("(", ",")) {
        int endIndex = copy.findElementEnd(index + 1);
        options.add(copy.getText(index + 1, endIndex));
        index = endIndex - 1;
      } else if (token.isAnyOf("FORCE")) {
        boolean isNegated = copy.getToken(index + 1).isAnyOf("NOT");
        int listIndex = index + (isNegated ? 3 : 2);
        index = listIndex;
        while (copy.getToken(index + 1).isAnyOf(",")) {
          index += 2;
        }
        options.add(
            "force_%s (%s)"
                .formatted(
                    isNegated ? "not_null" : copy.getToken(listIndex - 1).text(),
                    copy.getText(listIndex, index + 1)));
      } else if (token.isString()) {
        options.add(options.removeLast() + " " + token.text());
      } else if (token.isAnyOf("CSV")) {
        options.add("FORMAT csv");
      } else if (!token.isAnyOf("WITH", "AS", "USING", ")")) {
        options.add(token.isAnyOf("DELIMITERS") ? "DELIMITER" : token.text());
      }
    }
    options.removeIf(String::isEmpty);
    return options;
  }
}
