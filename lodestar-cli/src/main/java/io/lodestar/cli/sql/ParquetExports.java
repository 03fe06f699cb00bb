package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Keeps -0.0 in exported Parquet files. DuckDB's dictionaries would merge it with 0.0. */
final class ParquetExports {
  private static final String OPTION = "DICTIONARY_SIZE_LIMIT";
  private static final Pattern FLOATING_POINT_TYPE = Pattern.compile("FLOAT|DOUBLE");

  private ParquetExports() {}

  /** Returns the statement's text, without dictionaries if it exports floating-point values. */
  static String rewriteStatement(EmbeddedDatabase database, SqlText statement) throws SQLException {
    boolean isCopy = statement.getToken(0).isAnyOf("COPY");
    int targetIndex = statement.findOuterToken(isCopy ? "TO" : "DATABASE") + 1;
    if (targetIndex == 0 || !(isCopy || statement.getToken(0).isAnyOf("EXPORT"))) {
      return statement.text();
    }
    int lastIndex = statement.tokens().size() - 1;
    List<Token> targetAndOptions = statement.tokens().subList(targetIndex, lastIndex + 1);
    if (targetAndOptions.stream().anyMatch(token -> token.isAnyOf(OPTION))
        || !writesParquet(database, statement, targetIndex)
        || (isCopy && !mayHaveFloatingPoint(database.getConnection(), statement))) {
      return statement.text();
    }
    Token last = statement.getToken(lastIndex);
    String ending =
        last.parentIndex() <= targetIndex
            ? last.text() + " ("
            : statement.getToken(lastIndex - 1).isAnyOf(",", "(") ? "" : ", ";
    return statement.replaceTokens(0, Map.of(lastIndex, ending + OPTION + " 0)"));
  }

  /** Lets DuckDB evaluate the target and the format. Only Parquet accepts the option. */
  static boolean writesParquet(EmbeddedDatabase database, SqlText statement, int targetIndex)
      throws SQLException {
    int tokenCount = statement.tokens().size();
    int optionsIndex = statement.tokens().getLast().parentIndex();
    int targetEndIndex = optionsIndex > targetIndex ? optionsIndex : tokenCount;
    String format = "";
    for (int index = targetEndIndex; index < tokenCount; index++) {
      Token token = statement.getToken(index);
      if (token.parentIndex() == optionsIndex
          && token.getContent().equalsIgnoreCase("FORMAT")
          && statement.getToken(index - 1).isAnyOf("(", ",")) {
        format = statement.getText(index, statement.findElementEnd(index)) + ", ";
      }
    }
    // The name of a database's directory implies no format.
    String target =
        statement.getToken(0).isAnyOf("COPY")
            ? statement.getText(targetIndex, targetEndIndex)
            : "'directory'";
    String probe = "COPY (SELECT 1) TO %s (%s%s 0)".formatted(target, format, OPTION);
    return KeyFilters.serializePlan(database, probe, /* isOptimized= */ false).has("plans");
  }

  private static boolean mayHaveFloatingPoint(Connection connection, SqlText copy) {
    if (copy.mayReadPipe()) {
      return true;
    }
    int endIndex =
        copy.getToken(1).isAnyOf("(") ? copy.findOuterToken("TO") : copy.findOuterToken("TO", "(");
    String source =
        copy.text().substring(copy.getToken(1).start(), copy.getToken(endIndex).start());
    try (PreparedStatement query = connection.prepareStatement("FROM " + source)) {
      return ResultRows.hasType(query.getMetaData(), FLOATING_POINT_TYPE);
    } catch (SQLException e) {
      return true;
    }
  }
}
