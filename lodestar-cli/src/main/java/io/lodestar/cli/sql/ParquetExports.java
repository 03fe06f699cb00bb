package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps -0.0 in exported Parquet files. DuckDB's dictionaries would merge it with 0.0. */
final class ParquetExports {
  private static final String OPTION = "DICTIONARY_SIZE_LIMIT";
  private static final Pattern FLOATING_POINT_TYPE = Pattern.compile("FLOAT|DOUBLE");

  private ParquetExports() {}

  /** Returns the statement's text, without dictionaries if it exports floating-point values. */
  static String rewriteStatement(Connection connection, SqlText statement) {
    boolean isCopy = statement.getToken(0).isAnyOf("COPY");
    int targetIndex = statement.findOuterToken(isCopy ? "TO" : "DATABASE") + 1;
    if (targetIndex == 0 || !(isCopy || statement.getToken(0).isAnyOf("EXPORT"))) {
      return statement.text();
    }
    int lastIndex = statement.tokens().size() - 1;
    if (!usesDefaultDictionaries(statement.tokens().subList(targetIndex, lastIndex + 1))
        || (isCopy && !mayHaveFloatingPoint(connection, statement))) {
      return statement.text();
    }
    Token last = statement.getToken(lastIndex);
    String ending =
        last.parentIndex() <= targetIndex
            ? last.text() + " ("
            : statement.getToken(lastIndex - 1).isAnyOf(",", "(") ? "" : ", ";
    return statement.replaceTokens(0, Map.of(lastIndex, ending + OPTION + " 0)"));
  }

  private static boolean usesDefaultDictionaries(List<Token> targetAndOptions) {
    String words =
        targetAndOptions.stream()
            .map(Token::getContent)
            .collect(Collectors.joining("\0", "", "\0"));
    boolean hasFormat = targetAndOptions.stream().anyMatch(token -> token.isAnyOf("FORMAT"));
    return words.matches(hasFormat ? "(?is).*\0FORMAT\0parquet\0.*" : "(?is).*\\.parquet\0.*")
        && targetAndOptions.stream().noneMatch(token -> token.isAnyOf(OPTION));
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
