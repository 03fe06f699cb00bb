package io.lodestar.flink.source;

import com.google.common.collect.ImmutableMap;
import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import io.lodestar.flink.source.Monotonicity.Direction;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Finds the operators that need a retraction to have the offset and timestamp of its row. */
final class MetadataConsumers {
  static final Set<String> RANKING_KINDS = Set.of("Rank", "SortLimit", "Limit");

  private final Map<RowKind, String> consumers = new EnumMap<>(RowKind.class);
  private final Map<Integer, String> groupingFields = new HashMap<>();

  /** The name of a local aggregate that has only maxima of the metadata. */
  private @Nullable String localMaximum;

  /** Whether the metadata reaches an operator other than a projection or an aggregate. */
  private boolean hasOtherReader;

  /**
   * What is known about an operator's output.
   *
   * @param followsLowerBound whether a retraction can belong to a row that a filter has dropped
   * @param lineage null unless only projections and filters precede
   */
  private record Flow(
      Monotonicity columns, boolean followsLowerBound, @Nullable FieldLineage lineage) {}

  MetadataConsumers(JobOperator source, IntPredicate differsInRetraction) {
    List<String> names = source.getDescription().getColumnNames();
    TrackedColumns metadata = TrackedColumns.of(names, differsInRetraction);
    visitOutputs(
        source,
        new Flow(
            new Monotonicity(metadata, metadata, metadata),
            false,
            FieldLineage.forSource(metadata)));
    if (localMaximum != null && hasOtherReader) {
      consumers.putIfAbsent(RowKind.UPDATE_BEFORE, localMaximum);
    }
  }

  /**
   * Returns whether an update's retraction must have the least offset and timestamp. With the
   * update's own, the two images would cancel each other in a local aggregate.
   */
  boolean needsLeastMetadata() {
    return localMaximum != null;
  }

  /** Returns the name of such an operator for each kind of retraction that has one. */
  ImmutableMap<RowKind, String> getConsumers() {
    return ImmutableMap.copyOf(consumers);
  }

  /** Returns, by the source's field, an operator that needs them only if an update changes it. */
  ImmutableMap<Integer, String> getGroupingFields() {
    return ImmutableMap.copyOf(groupingFields);
  }

  private void visitOutputs(JobOperator producer, Flow flow) {
    if (flow.followsLowerBound || !flow.columns.differing().indexes().isEmpty()) {
      producer.getOutputs().forEach(output -> visitConsumer(output, flow));
    }
  }

  private void visitConsumer(JobOperator.Output edge, Flow flow) {
    JobOperator operator = edge.consumer();
    OperatorDescription description = operator.getDescription();
    String kind = description.kind();
    List<String> names = description.getColumnNames();
    Monotonicity input = flow.columns;
    Monotonicity output = input;
    FieldLineage lineage = flow.lineage;
    Direction filter = Direction.CONSTANT;
    boolean losesRetractions = flow.followsLowerBound && RetractionRules.countsRows(edge);
    if (kind.endsWith("Calc")) {
      output = input.applyProjection(names, description.getExpressions());
      filter = input.findDirection(description.getAttribute("where"));
      lineage = lineage == null ? null : lineage.applyCalc(description);
    } else if (kind.endsWith("Join")) {
      output = input.mapToJoinOutput(names, edge.isRightInput());
      filter = findJoinDirection(edge, output);
      lineage = null;
    } else if (kind.endsWith("Aggregate")) {
      visitAggregate(operator, flow, losesRetractions);
      return;
    } else {
      // A retracting Top-N compares whole rows.
      losesRetractions |=
          RANKING_KINDS.contains(kind)
              ? description.getAttribute("strategy").startsWith("Retract")
              : !input.differing().indexes().isEmpty() && operator.isMaterializerOfAllColumns();
      lineage =
          kind.endsWith("Assigner") || operator.getName().equals("Watermarks") ? lineage : null;
    }
    hasOtherReader |= lineage == null || filter != Direction.CONSTANT;
    if (losesRetractions || filter == Direction.DECREASING || filter == Direction.UNKNOWN) {
      consumers.putIfAbsent(RowKind.UPDATE_BEFORE, operator.getName());
      consumers.putIfAbsent(RowKind.DELETE, operator.getName());
    } else {
      visitOutputs(
          operator,
          new Flow(output, flow.followsLowerBound || filter == Direction.INCREASING, lineage));
    }
  }

  /**
   * An update raises a maximum correctly if it changes only the metadata on which the maximum, its
   * group and the filters depend.
   */
  private void visitAggregate(JobOperator operator, Flow flow, boolean losesRetractions) {
    TrackedColumns input = flow.columns.differing();
    OperatorDescription description = operator.getDescription();
    String text =
        String.join(" ", description.attributes().values())
            .replaceAll(" AS " + input.toRegex(), "");
    if (!losesRetractions && !input.isReferencedBy(text)) {
      return;
    }
    consumers.putIfAbsent(RowKind.DELETE, operator.getName());
    boolean hasOnlyMaxima =
        !losesRetractions
            && !input.isReferencedBy(
                text.replaceAll(
                    "\\bMAX(_RETRACT)?\\(" + flow.columns.increasing().toRegex() + "\\)", ""));
    boolean isLocal = description.kind().equals("LocalGroupAggregate");
    if (hasOnlyMaxima
        && flow.lineage != null
        && (isLocal || description.kind().equals("GroupAggregate"))) {
      localMaximum = isLocal ? operator.getName() : localMaximum;
      // Each maximum's expression includes its FILTER clause.
      List<String> maxima =
          description.getExpressions().stream().filter(input::isReferencedBy).toList();
      flow.lineage
          .findGroupingFields(description.getAttribute("groupBy") + " " + String.join(" ", maxima))
          .forEach(field -> groupingFields.putIfAbsent(field, operator.getName()));
    } else {
      consumers.putIfAbsent(RowKind.UPDATE_BEFORE, operator.getName());
    }
  }

  /**
   * A join compares whole rows if its input has no unique key. A temporal join needs the time of
   * the update or delete. The condition of an inner join acts as a filter.
   */
  private static Direction findJoinDirection(JobOperator.Output edge, Monotonicity output) {
    OperatorDescription join = edge.consumer().getDescription();
    TrackedColumns differing = output.differing();
    if (differing.isReferencedBy(join.getAttribute("lookup").replaceAll("[\\w$]+=", ""))
        || (!differing.indexes().isEmpty()
            && join.getAttribute(edge.isRightInput() ? "rightInputSpec" : "leftInputSpec")
                .equals("NoUniqueKey"))) {
      return Direction.UNKNOWN;
    }
    Direction condition =
        output.findDirection(
            join.getAttribute(join.kind().equals("Join") ? "where" : "joinCondition"));
    return condition == Direction.CONSTANT || join.getAttribute("joinType").equals("InnerJoin")
        ? condition
        : Direction.UNKNOWN;
  }
}
