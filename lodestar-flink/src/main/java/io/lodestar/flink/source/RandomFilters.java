package io.lodestar.flink.source;

import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a filter that draws a new random number for a retraction, and so drops some of them. */
final class RandomFilters {
  private static final Pattern RANDOM_CALL = Pattern.compile("\\b(RAND|RAND_INTEGER|UUID)\\(");

  /** Matches the functions of the current time, and any other that has no input. */
  private static final Pattern TIME_CALL = Pattern.compile("\\w\\(\\)|PROCTIME_MATERIALIZE\\(");

  /** Matches a name that is no function, type or part of a literal. */
  private static final Pattern COLUMN_REFERENCE =
      Pattern.compile("(?<![\\w$:.]| AS )(?!(AS|null)\\b)[\\p{L}_$][\\w$]*+(?!\\()");

  private static final TrackedColumns NO_COLUMNS = TrackedColumns.of(List.of(), index -> false);

  private RandomFilters() {}

  /** Returns the name of such an operator after {@code source}. */
  static Optional<String> findFilter(JobOperator source) {
    return visitOperator(source, NO_COLUMNS, NO_COLUMNS);
  }

  private static Optional<String> visitOperator(
      JobOperator operator, TrackedColumns randomInput, TrackedColumns timeInput) {
    OperatorDescription description = operator.getDescription();
    if (isRandom(description.getAttribute("where"), randomInput, timeInput)) {
      return Optional.of(operator.getName());
    }
    // A window's results are final.
    if (description.kind().contains("Window")) {
      return Optional.empty();
    }
    List<String> expressions = description.getExpressions();
    TrackedColumns randomOutput =
        description.kind().endsWith("Calc")
            ? TrackedColumns.of(
                description.getColumnNames(),
                index -> isRandom(expressions.get(index), randomInput, timeInput))
            : NO_COLUMNS;
    TrackedColumns timeOutput =
        expressions.isEmpty()
            ? timeInput
            : TrackedColumns.of(
                description.getColumnNames(),
                index -> dependsOnTime(expressions.get(index), timeInput));
    return operator.getOutputs().stream()
        .flatMap(output -> visitOperator(output.consumer(), randomOutput, timeOutput).stream())
        .findFirst();
  }

  private static boolean isRandom(
      String expression, TrackedColumns randomInput, TrackedColumns timeInput) {
    return hasRandomCall(expression, timeInput) || randomInput.isReferencedBy(expression);
  }

  /** Flink creates a generator for each row if the seed is no literal, and otherwise only one. */
  static boolean hasRandomCall(String expression, TrackedColumns timeInput) {
    Matcher call = RANDOM_CALL.matcher(expression);
    while (call.find()) {
      List<String> arguments = splitArguments(expression.substring(call.end()));
      int seededArgumentCount = call.group(1).equals("RAND_INTEGER") ? 2 : 1;
      if (arguments.size() != seededArgumentCount
          || !COLUMN_REFERENCE.matcher(arguments.get(0)).find()
          || dependsOnTime(arguments.get(0), timeInput)) {
        return true;
      }
    }
    return false;
  }

  /** Splits {@code text} up to the parenthesis that closes the call in which it starts. */
  private static List<String> splitArguments(String text) {
    int endIndex = 0;
    for (int depth = 0; endIndex < text.length(); endIndex++) {
      char character = text.charAt(endIndex);
      if (character == '(' || character == '[') {
        depth++;
      } else if ((character == ')' || character == ']') && depth-- == 0) {
        break;
      }
    }
    return OperatorDescription.splitOutsideBrackets(text.substring(0, endIndex), ", ");
  }

  private static boolean dependsOnTime(String expression, TrackedColumns timeInput) {
    return TIME_CALL.matcher(expression).find() || timeInput.isReferencedBy(expression);
  }
}
