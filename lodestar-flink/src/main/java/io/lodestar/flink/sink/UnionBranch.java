package io.lodestar.flink.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;

/**
 * One of the inputs that a sink merges.
 *
 * @param id a hash of the operators, which unlike an index is independent of the statements' order
 * @param isUpsert whether it has at most one row per key, which any change replaces
 * @param isUnstable whether a row's retraction can fail a filter that the row has passed, or the
 *     reverse, and so take another branch
 * @param reordersChanges whether a key's new row can overtake the retraction of its predecessor,
 *     because they pass different subtasks of a regular join, aggregate or Top-N
 * @param expressions for each field, its input and expression; empty if those are unknown, or do
 *     not determine the value
 */
record UnionBranch(
    long id,
    boolean isUpsert,
    boolean isUnstable,
    boolean reordersChanges,
    ImmutableList<String> expressions)
    implements Serializable {
  private static final Pattern REORDERING_OPERATOR =
      Pattern.compile("^(\\[\\d+]:)?((Multi)?Join|\\w*Group(Table)?Aggregate|Rank)\\(");
  private static final Pattern SELECTING_CALL = Pattern.compile("\\b(COALESCE|LEAST)\\(");
  private static final Pattern SCAN_PROJECTION = Pattern.compile(", (project|metadata)=\\[[^]]*]");

  static UnionBranch analyzeBranch(Transformation<?> lastNode, boolean isUpsert) {
    return new UnionBranch(
        hashOperators(lastNode),
        isUpsert,
        lastNode.getTransitivePredecessors().stream().anyMatch(UnionBranch::hasUnstableFilter),
        !isUpsert
            && lastNode.getTransitivePredecessors().stream()
                .anyMatch(node -> REORDERING_OPERATOR.matcher(describeOperator(node)).find()),
        isUpsert ? ImmutableList.of() : findExpressions(lastNode));
  }

  UnionBranch withoutExpressions() {
    return new UnionBranch(id, isUpsert, isUnstable, reordersChanges, ImmutableList.of());
  }

  /** Returns whether both branches compute the same value of a field from one input row. */
  boolean sharesExpression(UnionBranch other, int field) {
    return field < Math.min(expressions.size(), other.expressions.size())
        && !expressions.get(field).isEmpty()
        && expressions.get(field).equals(other.expressions.get(field));
  }

  /** Covers the order of each operator's inputs, but no partitioning, which has no description. */
  private static long hashOperators(Transformation<?> node) {
    if (node instanceof PartitionTransformation) {
      return hashOperators(node.getInputs().get(0));
    }
    Hasher hasher = Hashing.sha256().newHasher();
    hasher.putString(describeOperator(node).replaceFirst("^\\[\\d+]:", ""), UTF_8);
    node.getInputs().forEach(input -> hasher.putLong(hashOperators(input)));
    return hasher.hash().asLong();
  }

  /** A scan gains a projection when its table gains a column. Its fields tell the same. */
  private static String describeOperator(Transformation<?> node) {
    String description = String.valueOf(node.getDescription());
    return node.getInputs().isEmpty()
        ? SCAN_PROJECTION.matcher(description).replaceAll("")
        : description;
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
