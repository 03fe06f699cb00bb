package io.lodestar.flink.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.api.dag.Transformation;

/**
 * One of the inputs that a sink merges.
 *
 * @param id a hash of the operators, which unlike an index is independent of the statements' order
 * @param isUpsert whether it has at most one row per key, which any change replaces
 * @param isUnstable whether a row's retraction can fail a filter that the row has passed, or the
 *     reverse, and so take another branch
 * @param expressions for each field, its input and expression; empty if those are unknown, or do
 *     not determine the value
 */
record UnionBranch(long id, boolean isUpsert, boolean isUnstable, ImmutableList<String> expressions)
    implements Serializable {
  private static final Pattern SELECTING_CALL = Pattern.compile("\\b(COALESCE|LEAST)\\(");

  static UnionBranch analyzeBranch(Transformation<?> lastNode, boolean isUpsert) {
    return new UnionBranch(
        hashOperators(lastNode),
        isUpsert,
        lastNode.getTransitivePredecessors().stream().anyMatch(UnionBranch::hasUnstableFilter),
        isUpsert ? ImmutableList.of() : findExpressions(lastNode));
  }

  UnionBranch withoutExpressions() {
    return new UnionBranch(id, isUpsert, isUnstable, ImmutableList.of());
  }

  /** Returns whether both branches compute the same value of a field from one input row. */
  boolean sharesExpression(UnionBranch other, int field) {
    return field < Math.min(expressions.size(), other.expressions.size())
        && !expressions.get(field).isEmpty()
        && expressions.get(field).equals(other.expressions.get(field));
  }

  private static long hashOperators(Transformation<?> lastNode) {
    String descriptions =
        lastNode.getTransitivePredecessors().stream()
            .map(node -> String.valueOf(node.getDescription()).replaceFirst("^\\[\\d+]:", ""))
            .sorted()
            .collect(Collectors.joining("\n"));
    return Hashing.sha256().hashString(descriptions, UTF_8).asLong();
  }

  private static ImmutableList<String> findExpressions(Transformation<?> lastNode) {
    var description = OperatorDescription.parse(String.valueOf(lastNode.getDescription()));
    List<String> expressions = description.getExpressions();
    if (!description.kind().equals("Calc")
        || expressions.size() != UpstreamGraph.getColumnNames(lastNode).size()
        || UpstreamGraph.hasNondeterministicCall(lastNode.getInputs().get(0))) {
      return ImmutableList.of();
    }
    int inputId = lastNode.getInputs().get(0).getId();
    Set<Integer> unstableFields = StableColumnEqualiser.findUnstableColumns(lastNode).indexes();
    return IntStream.range(0, expressions.size())
        .mapToObj(
            field ->
                // A description omits the contents of string literals.
                unstableFields.contains(field) || expressions.get(field).contains("'")
                    ? ""
                    : inputId + ":" + expressions.get(field))
        .collect(ImmutableList.toImmutableList());
  }

  private static boolean hasUnstableFilter(Transformation<?> node) {
    var description = OperatorDescription.parse(String.valueOf(node.getDescription()));
    String filter = description.getAttribute("where");
    return description.kind().equals("LookupJoin")
        || (!filter.isEmpty()
            && node.getInputs().stream().anyMatch(input -> isUnstableFilter(filter, input)));
  }

  /**
   * The source fails unless a condition on metadata is a lower bound, which the retraction of a row
   * passes if the row has. That does not hold for a bound on the time if another value can replace
   * the metadata.
   */
  private static boolean isUnstableFilter(String filter, Transformation<?> input) {
    TrackedColumns unstableColumns = StableColumnEqualiser.findUnstableColumns(input);
    if (UpstreamGraph.hasNondeterministicCall(input) && unstableColumns.isReferencedBy(filter)) {
      return true;
    }
    return OperatorDescription.splitOutsideBrackets(filter.replaceFirst("^\\(", ""), " AND ")
        .stream()
        .filter(UpstreamGraph::hasNondeterministicCall)
        .anyMatch(
            term ->
                term.contains(" OR ")
                    || !unstableColumns.isReferencedBy(term)
                    || canReplaceMetadata(term, input)
                    || input.getTransitivePredecessors().stream()
                        .anyMatch(UnionBranch::selectsReplacedMetadata));
  }

  private static boolean selectsReplacedMetadata(Transformation<?> node) {
    String columns =
        OperatorDescription.parse(String.valueOf(node.getDescription())).getAttribute("select");
    return node.getInputs().stream().anyMatch(input -> canReplaceMetadata(columns, input));
  }

  /** Returns whether a call in {@code expression} can prefer an older value to the metadata. */
  private static boolean canReplaceMetadata(String expression, Transformation<?> input) {
    return SELECTING_CALL
        .matcher(expression)
        .results()
        .map(match -> expression.substring(match.start()))
        .map(suffix -> OperatorDescription.splitOutsideBrackets(suffix, " ").get(0))
        .anyMatch(call -> StableColumnEqualiser.findUnstableColumns(input).isReferencedBy(call));
  }
}
