package io.lodestar.flink.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.flink.types.RowKind;

/** Finds the operators that need a retraction to have the offset and timestamp of its row. */
final class MetadataConsumers {
  static final Set<String> RANKING_KINDS = Set.of("Rank", "SortLimit", "Limit");

  /** Matches the types to which a cast keeps the order of offsets and timestamps. */
  private static final String ORDERED_TYPE =
      "(?:BIGINT|DECIMAL|DOUBLE|DATE|TIMESTAMP\\w*)(?:\\([\\d, ]+\\))?(?: \\*ROWTIME\\*)?";

  private final List<String> primaryKey;
  private final Map<RowKind, String> consumers = new EnumMap<>(RowKind.class);

  private MetadataConsumers(List<String> primaryKey) {
    this.primaryKey = primaryKey;
  }

  /** Returns the name of such an operator for each kind of retraction that has one. */
  static ImmutableMap<RowKind, String> findConsumers(
      JobOperator source, List<String> primaryKey, IntPredicate differsInRetraction) {
    List<String> names = source.getDescription().getColumnNames();

    var search = new MetadataConsumers(primaryKey);
    search.visitOutputs(source, TrackedColumns.of(names, differsInRetraction), false);
    return ImmutableMap.copyOf(search.consumers);
  }

  /** After a lower bound on the metadata, a retraction can belong to a row that it has dropped. */
  private void visitOutputs(
      JobOperator producer, TrackedColumns columns, boolean followsLowerBound) {
    if (followsLowerBound || !columns.indexes().isEmpty()) {
      producer.getOutputs().forEach(output -> visitConsumer(output, columns, followsLowerBound));
    }
  }

  private void visitConsumer(
      JobOperator.Output edge, TrackedColumns input, boolean followsLowerBound) {
    JobOperator operator = edge.consumer();
    OperatorDescription description = operator.getDescription();
    String kind = description.kind();
    String filter = description.getAttribute("where");
    List<String> expressions = description.getExpressions();
    TrackedColumns output = input;
    boolean losesRetractions = followsLowerBound && RetractionRules.countsRows(edge);
    if (kind.endsWith("Calc")) {
      output =
          TrackedColumns.of(
              description.getColumnNames(), index -> input.isReferencedBy(expressions.get(index)));
      losesRetractions |= input.isReferencedBy(removeLowerBounds(filter, input));
      followsLowerBound |= input.isReferencedBy(filter);
    } else if (kind.endsWith("Join")) {
      output = input.mapToJoinOutput(description.getColumnNames(), edge.isRightInput());
      losesRetractions |= isJoinAffected(edge, output);
    } else if (kind.endsWith("Aggregate")) {
      visitAggregate(operator, input, losesRetractions);
      return;
    } else if (RANKING_KINDS.contains(kind)) {
      // It compares whole rows.
      losesRetractions |= description.getAttribute("strategy").startsWith("Retract");
    } else {
      losesRetractions |= !input.indexes().isEmpty() && operator.isMaterializerOfAllColumns();
    }
    if (losesRetractions) {
      consumers.putIfAbsent(RowKind.UPDATE_BEFORE, operator.getName());
      consumers.putIfAbsent(RowKind.DELETE, operator.getName());
    } else {
      visitOutputs(operator, output, followsLowerBound);
    }
  }

  /** An update raises a maximum correctly if it cannot move its row to another group. */
  private void visitAggregate(
      JobOperator operator, TrackedColumns input, boolean losesRetractions) {
    OperatorDescription description = operator.getDescription();
    String text =
        String.join(" ", description.attributes().values())
            .replaceAll(" AS " + input.toRegex(), "");
    if (!losesRetractions && !input.isReferencedBy(text)) {
      return;
    }
    consumers.putIfAbsent(RowKind.DELETE, operator.getName());
    if (losesRetractions
        || input.isReferencedBy(
            text.replaceAll("\\bMAX(_RETRACT)?\\(" + input.toRegex() + "\\)", ""))
        || !primaryKey.containsAll(
            Splitter.on(", ")
                .omitEmptyStrings()
                .splitToList(description.getAttribute("groupBy")))) {
      consumers.putIfAbsent(RowKind.UPDATE_BEFORE, operator.getName());
    }
  }

  /**
   * A join compares whole rows if its input has no unique key. A temporal join needs the time of
   * the update or delete.
   */
  private static boolean isJoinAffected(JobOperator.Output edge, TrackedColumns output) {
    OperatorDescription join = edge.consumer().getDescription();
    String conditions =
        String.join(
            " ",
            join.getAttribute(join.kind().equals("Join") ? "where" : "joinCondition"),
            join.getAttribute("lookup").replaceAll("[\\w$]+=", ""));
    return output.isReferencedBy(conditions)
        || (!output.indexes().isEmpty()
            && join.getAttribute(edge.isRightInput() ? "rightInputSpec" : "leftInputSpec")
                .equals("NoUniqueKey"));
  }

  /** A retraction has a greater offset and timestamp than its row, so it passes if the row did. */
  private static String removeLowerBounds(String filter, TrackedColumns input) {
    String column = input.toRegex();
    String withoutCasts =
        filter.replaceAll(
            "\\b(?:CAST|Reinterpret)\\((" + column + ")(?: AS " + ORDERED_TYPE + ")?\\)", "$1");
    return withoutCasts.equals(filter)
        ? filter.replaceAll("\\(" + column + " >=? | <=? " + column + "\\)", " ")
        : removeLowerBounds(withoutCasts, input);
  }
}
