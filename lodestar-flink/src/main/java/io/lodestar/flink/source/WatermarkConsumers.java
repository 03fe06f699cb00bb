package io.lodestar.flink.source;

import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.plan.JobOperator;
import java.util.regex.Pattern;

/** Tells which operators have a result that can depend on watermarks. */
final class WatermarkConsumers {
  private static final Pattern INDEPENDENT_NAME =
      Pattern.compile(
          "(Source|Sink): .*|.*: (Writer|Committer|(Retracting|Empty|Upsert)?Input|StatementTagger\\d+"
              + "|RetractionBuffer|CheckpointBuffer)"
              + "|(WatermarkAssigner|MiniBatchAssigner|(Async)?(Calc|Correlate)|Expand|(Lookup|Multi)?Join"
              + "|Rank|(Sort)?Limit|GroupTableAggregate"
              + "|(Local|Global|Incremental)?GroupAggregate|ChangelogNormalize|DropUpdateBefore"
              + "|ConstraintEnforcer|SinkMaterializer|StreamRecordTimestampInserter)[\\[(].*");

  private WatermarkConsumers() {}

  static boolean ignoresWatermarks(String operatorName) {
    return INDEPENDENT_NAME.matcher(operatorName).matches();
  }

  /** A savepoint shows neither the functions that a query calls, nor that the query has changed. */
  static void checkNoneFollows(JobOperator operator, String tableName) {
    if (!ignoresWatermarks(operator.getName())
        || operator.getDescription().attributes().values().stream()
            .anyMatch(value -> value.contains("CURRENT_WATERMARK("))) {
      throw new InvalidJobStateException(
          "operator %s could drop rows of table '%s' as late with the plan of the savepoint; set 'scan.watermark-pushdown' = 'true'"
              .formatted(operator.getName(), tableName),
          null);
    }
    operator.getOutputs().forEach(output -> checkNoneFollows(output.consumer(), tableName));
  }
}
