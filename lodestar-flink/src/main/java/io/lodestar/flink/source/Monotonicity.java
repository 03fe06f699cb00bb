package io.lodestar.flink.source;

import static io.lodestar.flink.plan.OperatorDescription.ORDERED_FORMAT_LITERAL;
import static io.lodestar.flink.plan.OperatorDescription.splitOutsideBrackets;

import io.lodestar.flink.plan.TrackedColumns;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells how an expression of an operator's description changes from a row to its retraction, which
 * has a greater offset and timestamp. False is less than true.
 *
 * @param differing the columns in which a retraction differs
 * @param increasing those of them in which it is never less
 * @param pastTimes those of them that are never later than the time of the change
 */
record Monotonicity(TrackedColumns differing, TrackedColumns increasing, TrackedColumns pastTimes) {
  enum Direction {
    CONSTANT,
    INCREASING,
    DECREASING,
    UNKNOWN;

    Direction negate() {
      return this == INCREASING ? DECREASING : this == DECREASING ? INCREASING : this;
    }

    Direction combine(Direction other) {
      return this == CONSTANT ? other : other == CONSTANT || other == this ? this : UNKNOWN;
    }
  }

  private static final List<String> OPERATORS =
      List.of(" OR ", " AND ", " > ", " >= ", " < ", " <= ", " + ", " - ", " * ", " / ", " /INT ");

  private static final Pattern PREDICATE = Pattern.compile("(.*) IS (NOT )?(NULL|TRUE|FALSE)");
  private static final Pattern CALL = Pattern.compile("(\\w*)\\((.*)\\)");
  private static final Pattern POSITIVE_NUMBER = Pattern.compile("\\d[\\d.]*(:.*)?");

  /** Matches the types to which a cast keeps the order of offsets and timestamps. */
  private static final String ORDERED_TYPE =
      "(?:BIGINT|DECIMAL|DOUBLE|DATE|TIMESTAMP\\w*)(?:\\([\\d, ]+\\))?(?: \\*ROWTIME\\*)?";

  /** Matches the calls whose result has the order of the group. */
  private static final List<Pattern> ORDERED_CALLS =
      List.of(
          Pattern.compile("CAST\\((.*) AS " + ORDERED_TYPE + "\\)"),
          Pattern.compile("CAST\\((\\(.* /INT \\d+\\)) AS INTEGER\\)"),
          Pattern.compile("EXTRACT\\((?:YEAR|EPOCH), (.*)\\)"),
          Pattern.compile("(?:FLOOR|CEIL)\\((.*), [A-Z]+\\)"),
          Pattern.compile("DATE_FORMAT\\((.*), " + ORDERED_FORMAT_LITERAL + "\\)"),
          Pattern.compile("UNIX_TIMESTAMP\\(CAST\\((.*) AS VARCHAR\\(\\d+\\)\\)\\)"));

  private static final Pattern FLOOR = Pattern.compile("FLOOR\\((?<time>.*), (?<unit>[A-Z]+)\\)");

  private static final List<Pattern> TRUNCATIONS =
      List.of(FLOOR, Pattern.compile("EXTRACT\\((?<unit>YEAR|EPOCH), (?<time>.*)\\)"));

  /** Matches the expressions whose result is not later than the group. */
  private static final List<Pattern> EARLIER_TIMES =
      List.of(
          FLOOR,
          Pattern.compile("CAST\\((?<time>.*) AS " + ORDERED_TYPE + "\\)"),
          Pattern.compile("Reinterpret\\((?<time>.*)\\)"),
          Pattern.compile("\\((?<time>.*) - \\d+:INTERVAL[A-Z ]*\\)"));

  /** Matches the current time or a later one, but not a truncated one such as today's midnight. */
  private static final Pattern CURRENT_TIME =
      Pattern.compile(
          "(CAST\\(|\\()*((NOW|CURRENT_(ROW_)?TIMESTAMP|LOCALTIMESTAMP|PROCTIME_MATERIALIZE\\(PROCTIME)\\(\\)"
              + "|\\(CURRENT_DATE\\(\\) \\+ [1-9]\\d*:INTERVAL DAY\\))"
              + "(\\)| \\+ \\d+:INTERVAL[A-Z ]*| AS TIMESTAMP\\w*\\([3-9]\\))*");

  /** Returns the columns of a projection's output. */
  Monotonicity applyProjection(List<String> names, List<String> expressions) {
    return new Monotonicity(
        TrackedColumns.of(names, index -> differing.isReferencedBy(expressions.get(index))),
        TrackedColumns.of(
            names, index -> findDirection(expressions.get(index)) == Direction.INCREASING),
        TrackedColumns.of(names, index -> isPastTime(expressions.get(index))));
  }

  Monotonicity mapToJoinOutput(List<String> names, boolean isRightInput) {
    return new Monotonicity(
        differing.mapToJoinOutput(names, isRightInput),
        increasing.mapToJoinOutput(names, isRightInput),
        pastTimes.mapToJoinOutput(names, isRightInput));
  }

  Direction findDirection(String expression) {
    if (!differing.isReferencedBy(expression)) {
      return Direction.CONSTANT;
    }
    if (expression.matches(increasing.toRegex())) {
      return Direction.INCREASING;
    }
    for (String operator : OPERATORS) {
      List<String> operands = splitOutsideBrackets(expression, operator);
      if (operands.size() > 1) {
        return applyOperator(operator.strip(), operands);
      }
    }
    Matcher predicate = PREDICATE.matcher(expression);
    if (predicate.matches()) {
      Direction operand = findDirection(predicate.group(1));
      if (predicate.group(3).equals("NULL")) {
        return operand == Direction.UNKNOWN ? operand : Direction.CONSTANT;
      }
      boolean isNegated = (predicate.group(2) != null) == predicate.group(3).equals("TRUE");
      return isNegated ? operand.negate() : operand;
    }
    return applyFunction(expression);
  }

  private Direction applyOperator(String operator, List<String> operands) {
    String left = operands.get(0);
    String right = operands.get(1);
    return switch (operator) {
      case "OR", "AND", "+" -> combineDirections(operands);
      case "-" -> findDirection(left).combine(findDirection(right).negate());
      case ">", ">=" -> compareOperands(left, right, operator.endsWith("="));
      case "<", "<=" -> compareOperands(right, left, operator.endsWith("="));
      default ->
          POSITIVE_NUMBER.matcher(right).matches()
              ? findDirection(left)
              : operator.equals("*") && POSITIVE_NUMBER.matcher(left).matches()
                  ? findDirection(right)
                  : Direction.UNKNOWN;
    };
  }

  /** No change is later than the current time. */
  private Direction compareOperands(String greater, String less, boolean isInclusive) {
    boolean isUpperBound =
        CURRENT_TIME.matcher(greater).matches()
            || (isInclusive && greater.equals("CURRENT_DATE()") && less.endsWith(" AS DATE)"));
    return (isUpperBound && isPastTime(less)) || (isInclusive && truncatesBothTimes(greater, less))
        ? Direction.CONSTANT
        : findDirection(greater).combine(findDirection(less).negate());
  }

  /** Returns whether the current time and a past one are truncated to the same unit. */
  private boolean truncatesBothTimes(String greater, String less) {
    return TRUNCATIONS.stream()
        .anyMatch(
            pattern -> {
              Matcher current = pattern.matcher(greater);
              Matcher past = pattern.matcher(less);
              return current.matches()
                  && past.matches()
                  && current.group("unit").equals(past.group("unit"))
                  && CURRENT_TIME.matcher(current.group("time")).matches()
                  && isPastTime(past.group("time"));
            });
  }

  private boolean isPastTime(String expression) {
    return expression.matches(pastTimes.toRegex())
        || EARLIER_TIMES.stream()
            .map(pattern -> pattern.matcher(expression))
            .anyMatch(call -> call.matches() && isPastTime(call.group("time")));
  }

  private Direction applyFunction(String expression) {
    Matcher call = CALL.matcher(expression);
    if (!call.matches() || splitOutsideBrackets(expression, " ").size() > 1) {
      return Direction.UNKNOWN;
    }
    for (Pattern pattern : ORDERED_CALLS) {
      Matcher ordered = pattern.matcher(expression);
      if (ordered.matches()) {
        return findDirection(ordered.group(1));
      }
    }
    List<String> arguments = splitOutsideBrackets(call.group(2), ", ");
    return switch (call.group(1)) {
      case "", "Reinterpret", "COALESCE", "GREATEST", "LEAST", "FLOOR", "CEIL" ->
          combineDirections(arguments);
      case "NOT" -> combineDirections(arguments).negate();
      default -> Direction.UNKNOWN;
    };
  }

  private Direction combineDirections(List<String> expressions) {
    return expressions.stream()
        .map(this::findDirection)
        .reduce(Direction.CONSTANT, Direction::combine);
  }
}
