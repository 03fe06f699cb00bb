package io.lodestar.flink.source;

import com.google.common.collect.ImmutableMap;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.types.RowKind;

/**
 * The retractions that would make the job's result wrong. The enumerator sends this to each reader.
 * A row is unseen if its last change precedes the source's start.
 *
 * @param omitsUnseen whether an operator counts rows, and so must get no retraction of an unseen
 *     one
 * @param needsUnseen whether a sink gets those retractions, which delete what an earlier job wrote
 * @param metadataConsumers by the kind of retraction, an operator that its metadata would mislead
 */
record RetractionRules(
    String tableName,
    boolean omitsUnseen,
    boolean needsUnseen,
    ImmutableMap<RowKind, String> metadataConsumers)
    implements SourceEvent {
  static final RetractionRules NONE = new RetractionRules("", false, false, ImmutableMap.of());

  static RetractionRules analyzeJob(
      JobOperator source, PlannedTable table, IntPredicate differsInRetraction) {
    Set<JobOperator> receivers = new HashSet<>();
    addReceiversOfUnseen(source, receivers);
    return new RetractionRules(
        table.name(),
        receivers.stream()
            .flatMap(operator -> operator.getOutputs().stream())
            .anyMatch(RetractionRules::countsRows),
        receivers.stream().anyMatch(operator -> operator.getOutputs().isEmpty()),
        MetadataConsumers.findConsumers(source, table.primaryKey(), differsInRetraction));
  }

  /** Returns whether to emit a retraction. Throws if neither choice gives the right result. */
  boolean admitRetraction(RowKind kind, boolean isUnseen) {
    if (isUnseen && omitsUnseen) {
      if (needsUnseen) {
        throw new InvalidJobStateException(
            ("a row of table '%s' has changed that precedes the source's start. One part of the job must retract it, but an"
                    + " aggregate, Top-N or outer join has never counted it; run them as separate jobs, or with 'scan.startup.mode' = 'snapshot'")
                .formatted(tableName),
            null);
      }
      return false;
    }
    if (metadataConsumers.containsKey(kind)) {
      throw new InvalidJobStateException(
          ("a row of table '%s' was updated or deleted, and operator %s cannot retract it, because it depends on the metadata"
                  + " 'offset' or 'timestamp', in which a retraction differs from its row; use a column of the table instead")
              .formatted(tableName, metadataConsumers.get(kind)),
          null);
    }
    return true;
  }

  private static void addReceiversOfUnseen(JobOperator operator, Set<JobOperator> receivers) {
    if (receivers.add(operator)) {
      operator.getOutputs().stream()
          .filter(output -> !countsRows(output))
          .forEach(output -> addReceiversOfUnseen(output.consumer(), receivers));
    }
  }

  /** A join counts the matches of each row that it can emit without one. */
  static boolean countsRows(JobOperator.Output output) {
    OperatorDescription consumer = output.consumer().getDescription();
    if (!consumer.kind().equals("Join")) {
      return consumer.kind().endsWith("Aggregate")
          || MetadataConsumers.RANKING_KINDS.contains(consumer.kind());
    }
    return switch (consumer.getAttribute("joinType")) {
      case "InnerJoin" -> false;
      case "FullOuterJoin" -> true;
      case "RightOuterJoin" -> !output.isRightInput();
      default -> output.isRightInput();
    };
  }
}
