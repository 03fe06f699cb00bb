package io.lodestar.flink.sink;

import io.lodestar.flink.FlinkInternals;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.RetractionFlow;
import io.lodestar.flink.plan.TrackedColumns;
import io.lodestar.flink.plan.UnsupportedPlanException;
import io.lodestar.flink.source.LodestarSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Proves that each retraction before a sink finds its row, or refuses the plan. */
final class RetractionCheck {
  /** The SQL operators whose output has updates if their input has. */
  private static final Pattern PROPAGATING_KIND =
      Pattern.compile(
          "\\w*(Calc|Correlate|Assigner)|(Lookup|Multi|Temporal)?Join|Expand|DropUpdateBefore|OverAggregate"
              + "|SinkMaterializer|\\w+TableFunction");

  private static final Pattern APPENDING_KIND =
      Pattern.compile(
          "\\w*Window(Aggregate|Join|Rank|Deduplicate)|IntervalJoin|TemporalSort|Match|Values");

  private static final Pattern FUNCTION_CALL = Pattern.compile("\\w\\(");

  private record Visit(int nodeId, boolean isInsertOnly) {}

  /** Operators can share their inputs, so the paths to one can be exponentially many. */
  private final Map<Visit, Optional<RetractionFlow>> flows = new HashMap<>();

  private RetractionCheck() {}

  static void checkInput(Transformation<?> input, boolean isInsertOnly, int[] keyFields) {
    new RetractionCheck()
        .findFlow(input, isInsertOnly)
        .ifPresent(
            flow ->
                RetractionFlow.checkStable(
                    Arrays.stream(keyFields).noneMatch(flow.volatileColumns().indexes()::contains),
                    "the sink's primary key"));
  }

  /**
   * Returns no flow if the node emits only inserts. The planner does not tell that of another
   * connector's source, which therefore counts as updating unless a consumer shows the opposite.
   *
   * @param isInsertOnly whether a consumer has shown it
   */
  private Optional<RetractionFlow> findFlow(Transformation<?> node, boolean isInsertOnly) {
    var visit = new Visit(node.getId(), isInsertOnly);
    Optional<RetractionFlow> flow = flows.get(visit);
    if (flow == null) {
      flow = computeFlow(node, isInsertOnly);
      flows.put(visit, flow);
    }
    return flow;
  }

  private Optional<RetractionFlow> computeFlow(Transformation<?> node, boolean isInsertOnly) {
    List<String> names = UpstreamGraph.getColumnNames(node);
    LodestarSource source = UpstreamGraph.findLodestarSource(node);
    if (source != null) {
      return source.emitsRetractions()
          ? Optional.of(
              new RetractionFlow(TrackedColumns.of(names, source::differsInRetraction), false))
          : Optional.empty();
    }
    var operator = OperatorDescription.of(node);
    String kind = operator.kind();
    boolean appends =
        APPENDING_KIND.matcher(kind).matches()
            || operator.getAttribute("outputInsertOnly").equals("true");
    // A window that fires early or late updates its result.
    boolean firesRepeatedly = appends && node.getDescription().contains(" emit=[");
    boolean retracts =
        !isInsertOnly && (appends ? firesRepeatedly : UpstreamGraph.createsRetractions(node));
    boolean propagates =
        PROPAGATING_KIND.matcher(kind).matches() || UpstreamGraph.forwardsRows(node);
    if (!appends && !propagates && !UpstreamGraph.createsRetractions(node)) {
      // Another connector's source, or the job's own code.
      return isInsertOnly ? Optional.empty() : Optional.of(RetractionFlow.EXACT);
    }
    List<RetractionFlow> outputs = new ArrayList<>();
    // A temporal join selects a version of its right input, and retracts no result for it.
    for (Transformation<?> input :
        kind.equals("TemporalJoin") ? node.getInputs().subList(0, 1) : node.getInputs()) {
      findFlow(input, (isInsertOnly && !appends) || (!propagates && consumesOnlyInserts(operator)))
          .ifPresent(flow -> outputs.add(applyOperator(node, operator, flow)));
    }
    if (!retracts && (appends || outputs.isEmpty())) {
      return Optional.empty();
    }
    return Optional.of(
        new RetractionFlow(
            TrackedColumns.of(
                names,
                index ->
                    outputs.stream()
                        .anyMatch(flow -> flow.volatileColumns().indexes().contains(index))),
            outputs.stream().anyMatch(RetractionFlow::followsLookup)));
  }

  /** The planner chooses other functions and strategies for an input with retractions. */
  private static boolean consumesOnlyInserts(OperatorDescription operator) {
    String select = operator.getAttribute("select");
    return !operator.text().contains("_RETRACT")
        && (APPENDING_KIND.matcher(operator.kind()).matches()
            || operator.kind().equals("Deduplicate")
            || operator.getAttribute("strategy").startsWith("AppendFast")
            || (operator.kind().endsWith("Aggregate") && FUNCTION_CALL.matcher(select).find()));
  }

  private static RetractionFlow applyOperator(
      Transformation<?> node, OperatorDescription operator, RetractionFlow input) {
    Object implementation = UpstreamGraph.getImplementation(node);
    if (implementation.getClass().getSimpleName().contains("AsyncWait")) {
      throw new UnsupportedPlanException(
          ("%s is asynchronous, and rescaling it would reorder the changes of a key. Remove 'lookup.async', or use a"
                  + " synchronous function. %s")
              .formatted(node.getName(), RetractionFlow.INSERT_ONLY_ADVICE));
    }
    if (operator.kind().equals("TemporalJoin")) {
      throw new UnsupportedPlanException(
          "%s can have discarded the version that a retraction of its left input needs. Use a regular join. %s"
              .formatted(node.getName(), RetractionFlow.INSERT_ONLY_ADVICE));
    }
    if (FlinkInternals.keepsFirstRow(implementation)) {
      throw new UnsupportedPlanException(
          "ON CONFLICT DO NOTHING loses a key when its first row is retracted. Use ON CONFLICT DO DEDUPLICATE");
    }
    RetractionFlow.checkStable(
        !hasProcessingTimeWindows(node, operator), "the window of " + node.getName());
    Predicate<String> hasVolatileCall = RetractionFlow::hasVolatileCall;
    RetractionFlow output =
        input.applyOperator(
            operator,
            node.getName(),
            // The description does not tell which call is the function's.
            FunctionFinder.hasNondeterministicFunction(implementation)
                ? FUNCTION_CALL.asPredicate()
                : hasVolatileCall);
    return operator.kind().equals("LookupJoin") ? applyLookup(node, operator, output) : output;
  }

  /** The planner can omit the projection that calls {@code PROCTIME()}. */
  private static boolean hasProcessingTimeWindows(
      Transformation<?> node, OperatorDescription operator) {
    return (operator.kind().endsWith("GroupWindowAggregate")
            || operator.text().contains("time_col=["))
        && node.getInputs().get(0).getOutputType() instanceof InternalTypeInfo<?> type
        && type.toRowType().getChildren().stream().noneMatch(LogicalTypeChecks::isRowtimeAttribute);
  }

  /** A left join passes each retraction, whatever it finds. */
  private static RetractionFlow applyLookup(
      Transformation<?> node, OperatorDescription join, RetractionFlow input) {
    if (join.attributes().containsKey("upsertMaterialize")
        && join.attributes().containsKey("upsertKey")
        && !input.followsLookup()) {
      // Flink stores each row's matches, and retracts those.
      return input;
    }
    if (!join.getAttribute("joinType").equals("LeftOuterJoin")) {
      throw new UnsupportedPlanException(
          ("Flink repeats the lookup of %s for each retraction, and drops one whose match has been deleted. Use a LEFT"
                  + " lookup join, or a regular join. %s")
              .formatted(node.getName(), RetractionFlow.INSERT_ONLY_ADVICE));
    }
    int inputFieldCount = UpstreamGraph.getColumnNames(node.getInputs().get(0)).size();
    return new RetractionFlow(
        TrackedColumns.of(
            UpstreamGraph.getColumnNames(node),
            index -> index >= inputFieldCount || input.volatileColumns().indexes().contains(index)),
        true);
  }
}
