package io.lodestar.flink.source;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.RetractionFlow;
import io.lodestar.flink.plan.TrackedColumns;
import io.lodestar.flink.plan.UnsupportedPlanException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.flink.api.connector.source.SourceEvent;
import org.jspecify.annotations.Nullable;

/**
 * The retractions that would make the job's result wrong. The enumerator sends this to each reader.
 * A row is unseen if its last change precedes the source's start.
 *
 * @param omitsUnseen whether an operator counts rows, and so must get no retraction of an unseen
 *     one
 * @param needsUnseen whether a sink gets those retractions, which delete what an earlier job wrote
 * @param insertsUnseen whether a full join is among the receivers of those retractions. It counts
 *     the rows of both inputs, so an insert of the unseen row precedes its retraction.
 * @param refusal why an operator could miss the row of any retraction
 */
record RetractionRules(
    String tableName,
    boolean omitsUnseen,
    boolean needsUnseen,
    boolean insertsUnseen,
    @Nullable String refusal)
    implements SourceEvent {
  static final RetractionRules NONE = new RetractionRules("", false, false, false, null);

  private static final Set<String> RANKING_KINDS = Set.of("Rank", "SortLimit", "Limit");

  static RetractionRules forInsertOnlyTable(String tableName) {
    return new RetractionRules(
        tableName,
        false,
        false,
        false,
        "the job reads it with 'scan.insert-only' = 'true'. Remove that option, and run the job without its state");
  }

  /**
   * A Lodestar sink refuses the same plans before the job starts. Other sinks have only this check.
   */
  static RetractionRules analyzeJob(
      JobOperator source, String tableName, IntPredicate differsInRetraction) {
    boolean insertsUnseen =
        listOutputs(findReceivers(source, RetractionRules::rejectsUnseen))
            .anyMatch(RetractionRules::isFullJoin);
    // A materializer would remove another row with equal values.
    Predicate<JobOperator.Output> rejectsUnseen =
        output ->
            rejectsUnseen(output)
                || (!insertsUnseen
                    && output.consumer().getDescription().kind().equals("SinkMaterializer"));
    Set<JobOperator> receivers = findReceivers(source, rejectsUnseen);
    String refusal = null;
    try {
      checkConsumers(
          source,
          new RetractionFlow(
              TrackedColumns.of(source.getDescription().getColumnNames(), differsInRetraction),
              false),
          new HashSet<>());
    } catch (UnsupportedPlanException e) {
      refusal = e.getMessage();
    }
    return new RetractionRules(
        tableName,
        listOutputs(receivers).anyMatch(rejectsUnseen),
        receivers.stream().anyMatch(operator -> operator.getOutputs().isEmpty()),
        insertsUnseen,
        refusal);
  }

  /** Returns whether to emit a retraction. Throws if neither choice gives the right result. */
  boolean admitRetraction(boolean isUnseen) {
    if (isUnseen && omitsUnseen) {
      if (needsUnseen) {
        throw new InvalidJobStateException(
            ("a row of table '%s' has changed that precedes the source's start. One part of the job must retract it, but an"
                    + " aggregate, Top-N, outer join or materializer has never counted it; run them as separate jobs, or with 'scan.startup.mode' = 'snapshot'")
                .formatted(tableName),
            null);
      }
      return false;
    }
    if (refusal != null) {
      throw new InvalidJobStateException(
          "a row of table '%s' was updated or deleted, but %s".formatted(tableName, refusal), null);
    }
    return true;
  }

  private static void checkConsumers(
      JobOperator producer,
      RetractionFlow flow,
      Set<Map.Entry<JobOperator, RetractionFlow>> visited) {
    if (!visited.add(Map.entry(producer, flow))) {
      return;
    }
    for (JobOperator.Output output : producer.getOutputs()) {
      JobOperator consumer = output.consumer();
      String kind = consumer.getDescription().kind();
      // A temporal join retracts no result for its right input, and a window's results are final.
      if (!(kind.equals("TemporalJoin") && output.isRightInput())) {
        RetractionFlow result =
            flow.applyOperator(
                consumer.getDescription(), consumer.getName(), RetractionFlow::hasVolatileCall);
        if (!kind.endsWith("WindowAggregate") && !kind.startsWith("TableToData")) {
          checkConsumers(consumer, result, visited);
        }
      }
    }
  }

  private static Stream<JobOperator.Output> listOutputs(Set<JobOperator> operators) {
    return operators.stream().flatMap(operator -> operator.getOutputs().stream());
  }

  private static Set<JobOperator> findReceivers(
      JobOperator source, Predicate<JobOperator.Output> isExcluded) {
    return ImmutableSet.copyOf(
        Traverser.<JobOperator>forGraph(
                operator ->
                    operator.getOutputs().stream()
                        .filter(isExcluded.negate())
                        .map(JobOperator.Output::consumer)
                        .toList())
            .breadthFirst(source));
  }

  private static boolean rejectsUnseen(JobOperator.Output output) {
    return countsRows(output) && !isFullJoin(output);
  }

  private static boolean isFullJoin(JobOperator.Output output) {
    OperatorDescription consumer = output.consumer().getDescription();
    return consumer.kind().equals("Join")
        && consumer.getAttribute("joinType").equals("FullOuterJoin");
  }

  /** A join counts the matches of each row that it can emit without one. */
  private static boolean countsRows(JobOperator.Output output) {
    OperatorDescription consumer = output.consumer().getDescription();
    if (!consumer.kind().equals("Join")) {
      return consumer.kind().endsWith("Aggregate") || RANKING_KINDS.contains(consumer.kind());
    }
    return switch (consumer.getAttribute("joinType")) {
      case "InnerJoin" -> false;
      case "FullOuterJoin" -> true;
      case "RightOuterJoin" -> !output.isRightInput();
      default -> output.isRightInput();
    };
  }
}
