package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.cli.sql.SqlText.Token;
import java.util.regex.Pattern;

/**
 * Refuses a comparison of tuples that casts a column to the type of a constant. DuckDB then either
 * compares the column as text, or moves the cast to the constant, which rounds it.
 */
final class TupleComparisons {
  private static final Pattern INTEGER_TYPE = Pattern.compile("U?(INTEGER|[A-Z]+INT)");

  /** Any other word before a parenthesis names a function. */
  private static final Pattern TOKEN_BEFORE_TUPLE =
      Pattern.compile(
          "(?i)\\p{Punct}|AND|AS|BY|CASE|DISTINCT|ELSE|HAVING|NOT|ON|OR|QUALIFY|ROW|SELECT|THEN|WHEN|WHERE");

  private TupleComparisons() {}

  /**
   * Returns whether a comparison operator follows a tuple, which spares other statements a plan.
   */
  static boolean mayCompareTuple(SqlText statement) {
    for (Token token : statement.tokens()) {
      int openingIndex = token.parentIndex();
      if (token.isAnyOf(",")
          && statement.getToken(openingIndex).isAnyOf("(")
          && TOKEN_BEFORE_TUPLE.matcher(statement.getToken(openingIndex - 1).text()).matches()
          && statement
              .getToken(statement.findClosingToken(openingIndex) + 1)
              .isAnyOf(QuotedLiterals.FOLLOWING_OPERATORS)) {
        return true;
      }
    }
    return false;
  }

  /** Checks each comparison in {@code node}, a part of an unoptimized plan. */
  static void checkComparisons(JsonNode node) {
    // A join's condition has its operator in the field "comparison".
    if (node.path("type").asText().startsWith("COMPARE_") || node.has("comparison")) {
      checkOperands(node.path("left"), node.path("right"));
      checkOperands(node.path("right"), node.path("left"));
      node.path("children").forEach(element -> checkOperands(node.at("/children/0"), element));
    }
    node.forEach(TupleComparisons::checkComparisons);
  }

  private static void checkOperands(JsonNode operand, JsonNode otherOperand) {
    JsonNode tuple = operand.path("child");
    if (tuple.path("name").asText().equals("row")
        // An implicit cast has the location of its operand.
        && operand.path("query_location").equals(tuple.path("query_location"))
        && !isConstant(tuple)
        && isConstant(otherOperand)) {
      checkCast(tuple.path("return_type"), operand.path("return_type"));
    }
  }

  private static boolean isConstant(JsonNode expression) {
    return !expression.findValuesAsText("expression_class").contains("BOUND_REF");
  }

  private static void checkCast(JsonNode source, JsonNode target) {
    JsonNode fields = source.at("/type_info/child_types");
    for (int index = 0; index < fields.size(); index++) {
      checkCast(
          fields.path(index).path("second"),
          target.at("/type_info/child_types").path(index).path("second"));
    }
    String sourceName = source.path("id").asText();
    String targetName = target.path("id").asText();
    checkArgument(
        (sourceName.equals(targetName) || (isFixedPoint(sourceName) && isFixedPoint(targetName)))
            && source.at("/type_info/scale").asInt() == target.at("/type_info/scale").asInt(),
        "an element of type %s in a tuple cannot be compared exactly with a constant of type %s; compare the columns separately, or cast the constant",
        LiteralCasts.formatType(source),
        LiteralCasts.formatType(target));
  }

  private static boolean isFixedPoint(String type) {
    return type.equals("DECIMAL") || INTEGER_TYPE.matcher(type).matches();
  }
}
