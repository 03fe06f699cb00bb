package io.lodestar.flink.sink;

import static io.lodestar.flink.sink.UpstreamGraph.getColumnNames;

import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.apache.flink.api.dag.Transformation;

/**
 * How an operator's final result can differ between two runs on the same bounded input.
 *
 * @param columns tracks the columns whose values can differ
 * @param dependsOnMatches whether a row exists only if a lookup finds a match
 */
record ReplayDifferences(TrackedColumns columns, boolean dependsOnMatches) {
  /** Returns an empty result if the set of rows can differ in another way, or that is unknown. */
  static Optional<ReplayDifferences> analyzeOperator(Transformation<?> node) {
    if (!UpstreamGraph.hasNondeterministicCall(node)) {
      return createResult(node, index -> false, false);
    }
    List<ReplayDifferences> inputs =
        node.getInputs().stream().flatMap(input -> analyzeOperator(input).stream()).toList();
    if (inputs.isEmpty() || inputs.size() < node.getInputs().size()) {
      return Optional.empty();
    }
    boolean dependsOnMatches = inputs.stream().anyMatch(ReplayDifferences::dependsOnMatches);
    if (UpstreamGraph.forwardsRows(node)) {
      return createResult(
          node,
          index -> inputs.stream().anyMatch(input -> input.canColumnDiffer(index)),
          dependsOnMatches);
    }
    ReplayDifferences first = inputs.get(0);
    var description = OperatorDescription.of(node);
    List<String> expressions = description.getExpressions();
    if (expressions.size() != getColumnNames(node).size()) {
      return Optional.empty();
    }
    String filter = description.getAttribute("where");
    boolean isInnerJoin = description.getAttribute("joinType").equals("InnerJoin");
    return switch (description.kind()) {
      case "Calc", "GroupAggregate" ->
          // A filter on a looked-up value is a part of the match.
          UpstreamGraph.hasNondeterministicCall(filter)
                  || (first.columns.isReferencedBy(filter) && !dependsOnMatches)
                  || first.columns.isReferencedBy(description.getAttribute("groupBy"))
              ? Optional.empty()
              : createResult(
                  node,
                  index -> first.canExpressionDiffer(description, expressions.get(index)),
                  dependsOnMatches);
      case "LookupJoin" ->
          createResult(
              node,
              index -> index >= first.columns.names().size() || first.canColumnDiffer(index),
              dependsOnMatches || isInnerJoin);
      case "Join" -> {
        TrackedColumns right = inputs.get(1).columns.mapToJoinOutput(expressions, true);
        boolean hasBothInputs =
            expressions.size()
                == first.columns.names().size() + inputs.get(1).columns.names().size();
        yield createResult(
                node,
                index -> first.canColumnDiffer(index) || right.indexes().contains(index),
                dependsOnMatches)
            .filter(
                output ->
                    hasBothInputs
                        && (isInnerJoin || !dependsOnMatches)
                        && !output.canExpressionDiffer(description, filter));
      }
      default -> Optional.empty();
    };
  }

  boolean canColumnDiffer(int index) {
    return columns.indexes().contains(index);
  }

  /** An aggregate function also depends on which rows exist. */
  private boolean canExpressionDiffer(OperatorDescription consumer, String expression) {
    return columns.isReferencedBy(expression)
        || UpstreamGraph.hasNondeterministicCall(expression)
        || (dependsOnMatches
            && consumer.kind().equals("GroupAggregate")
            && !columns.names().contains(expression));
  }

  private static Optional<ReplayDifferences> createResult(
      Transformation<?> node, IntPredicate canDiffer, boolean dependsOnMatches) {
    List<String> names = getColumnNames(node);
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(new ReplayDifferences(TrackedColumns.of(names, canDiffer), dependsOnMatches));
  }
}
