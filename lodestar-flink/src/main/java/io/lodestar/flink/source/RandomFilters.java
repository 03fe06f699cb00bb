package io.lodestar.flink.source;

import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds a filter that draws a new random number for a retraction, and so drops some of them. */
final class RandomFilters {
  private static final Pattern RANDOM_CALL = Pattern.compile("\\b(RAND|RAND_INTEGER|UUID)\\(");
  private static final TrackedColumns NO_COLUMNS = TrackedColumns.of(List.of(), index -> false);

  private RandomFilters() {}

  /** Returns the name of such an operator after {@code source}. */
  static Optional<String> findFilter(JobOperator source) {
    return visitOperator(source, NO_COLUMNS);
  }

  private static Optional<String> visitOperator(JobOperator operator, TrackedColumns randomInput) {
    OperatorDescription description = operator.getDescription();
    if (isRandom(description.getAttribute("where"), randomInput)) {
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
                index -> isRandom(expressions.get(index), randomInput))
            : NO_COLUMNS;
    return operator.getOutputs().stream()
        .flatMap(output -> visitOperator(output.consumer(), randomOutput).stream())
        .findFirst();
  }

  private static boolean isRandom(String expression, TrackedColumns randomInput) {
    return RANDOM_CALL.matcher(expression).find() || randomInput.isReferencedBy(expression);
  }
}
