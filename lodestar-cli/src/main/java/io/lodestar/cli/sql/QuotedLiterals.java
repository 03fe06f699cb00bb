package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.lodestar.cli.sql.SqlText.Token;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Makes comparisons with quoted literals exact. DuckDB rounds such a literal to the type of the
 * other operand, so that {@code stock = '1.5'} would mean {@code stock = 2}. It infers the same
 * type for a parameter, which reveals that type before the statement runs.
 */
final class QuotedLiterals {
  private static final int MAX_PRECISION = 38;
  private static final Pattern FRACTION =
      Pattern.compile("(?=.*[.eE])[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d{1,9})?");
  private static final Pattern TIME = Pattern.compile("([-+\\d/]++[T ])?\\d\\d?:\\d\\d.*");
  private static final Pattern NANOSECONDS = Pattern.compile(":\\d\\d\\.\\d{6}0*+[1-9]");
  private static final Pattern FIXED_POINT_TYPE =
      Pattern.compile("U?(?:INTEGER|[A-Z]+INT)|DECIMAL\\(\\d+, ?(\\d+)\\)");

  private QuotedLiterals() {}

  /**
   * Returns the statement with a type for each literal that DuckDB would round.
   *
   * @throws IllegalArgumentException if no comparable type holds one
   */
  static SqlText rewriteStatement(Connection connection, SqlText statement) {
    List<Integer> indexes =
        IntStream.range(0, statement.tokens().size())
            .filter(index -> mayBeRounded(statement.getToken(index)) && isOperand(statement, index))
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      return statement;
    }
    Map<Integer, String> replacements = new HashMap<>();
    inferTypes(connection, statement, indexes, replacements);
    replacements.replaceAll((index, type) -> formatExactly(statement.getToken(index), type));
    return SqlText.splitScript(statement.replaceTokens(0, replacements)).getFirst();
  }

  private static boolean mayBeRounded(Token token) {
    String content = token.isString() ? token.getContent().strip() : "";
    return FRACTION.matcher(content).matches() || TIME.matcher(content).matches();
  }

  /** Returns whether the token is compared, without a cast that the user wrote. */
  private static boolean isOperand(SqlText statement, int index) {
    int distance = 1;
    while (statement.getToken(index - distance).isAnyOf("(")
        && statement.getToken(index + distance).isAnyOf(")")) {
      distance++;
    }
    Token previous = statement.getToken(index - distance);
    Token next = statement.getToken(index + distance);
    if (next.isAnyOf(":") || previous.text().matches("(?i)DATE\\w*|TIME\\w*|ZONE")) {
      return false;
    }
    return previous.isAnyOf("=", "<", ">", "BETWEEN", "AND", "WHEN", "FROM")
        || next.isAnyOf("=", "<", ">", "!", "BETWEEN", "IN", "IS", "NOT")
        || statement.getToken(statement.getToken(index).parentIndex() - 1).isAnyOf("IN", "NULLIF");
  }

  /** One parameter without a type hides those of the others, hence the bisection. */
  private static void inferTypes(
      Connection connection, SqlText statement, List<Integer> indexes, Map<Integer, String> types) {
    // The definition of a view cannot have parameters, but its query can.
    int firstIndex =
        statement.getToken(0).isAnyOf("CREATE") ? statement.findOuterToken("AS") + 1 : 0;
    String probe = statement.replaceTokens(firstIndex, Maps.toMap(indexes, _ -> " ? "));
    try (PreparedStatement prepared = connection.prepareStatement(probe)) {
      ParameterMetaData parameters = prepared.getParameterMetaData();
      for (int number = 1;
          number <= Math.min(indexes.size(), parameters.getParameterCount());
          number++) {
        String type = parameters.getParameterTypeName(number);
        if (!type.matches("INVALID|UNKNOWN")) {
          types.put(indexes.get(number - 1), type);
        }
      }
    } catch (SQLException _) {
      // Either a parameter is not allowed there, or the statement fails when it runs.
    }
    if (indexes.size() > 1 && !types.keySet().containsAll(indexes)) {
      int middle = indexes.size() / 2;
      inferTypes(connection, statement, indexes.subList(0, middle), types);
      inferTypes(connection, statement, indexes.subList(middle, indexes.size()), types);
    }
  }

  private static String formatExactly(Token literal, String type) {
    String content = literal.getContent().strip();
    if (TIME.matcher(content).matches()) {
      boolean hasMicroseconds = type.matches("DATE|TIME.*") && !type.endsWith("_NS");
      checkArgument(
          !hasMicroseconds || !NANOSECONDS.matcher(content).find(),
          "%s cannot be compared exactly with a %s; write at most 6 fractional digits",
          literal.text(),
          type);
      return type.equals("DATE") ? literal.text() + "::TIMESTAMPTZ " : literal.text();
    }
    Matcher fixedPoint = FIXED_POINT_TYPE.matcher(type);
    if (!fixedPoint.matches()) {
      return literal.text();
    }
    BigDecimal number = new BigDecimal(content).stripTrailingZeros();
    if (number.scale()
        <= (fixedPoint.group(1) == null ? 0 : Integer.parseInt(fixedPoint.group(1)))) {
      return literal.text();
    }
    checkArgument(
        Math.max(number.precision(), number.scale() + 1) <= MAX_PRECISION,
        "%s cannot be compared exactly with a %s; write at most %s digits",
        literal.text(),
        type,
        MAX_PRECISION);
    return "(" + number.toPlainString() + ")";
  }
}
