package io.lodestar.flink.source;

import io.lodestar.flink.FlinkInternals;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.runtime.operators.TimestampsAndWatermarksOperator;
import org.apache.flink.table.runtime.operators.wmassigners.WatermarkAssignerOperator;

/** What a source reader must know about its task, and Flink has no API for. */
record SourceTask(SourceOperator<?, ?> operator) {
  /** Returns no task if another source has wrapped {@code context}. */
  static Optional<SourceTask> findTask(SourceReaderContext context) {
    return FlinkInternals.findSourceOperator(context).map(SourceTask::new);
  }

  /**
   * Runs {@code listener} on the task thread, after the last record and before the chained
   * operators finish. A stop without a drain does not run it.
   */
  void addDrainListener(Runnable listener) {
    var unused =
        FlinkInternals.getDrainedFuture(operator)
            .thenAccept(
                isDrained -> {
                  if (isDrained) {
                    listener.run();
                  }
                })
            .exceptionally(
                failure -> {
                  operator.getContainingTask().getEnvironment().failExternally(failure);
                  return null;
                });
  }

  /**
   * Returns whether Flink generates watermarks in this task, and always with an idle timeout. A
   * DataStream assigner without one would hold back the job's watermark while it has no input.
   */
  boolean hasIdleTimeout(ReaderOutput<?> output) {
    List<StreamOperator<?>> assigners =
        FlinkInternals.listChainedOperators(operator.getRuntimeContext()).stream()
            .filter(
                chained ->
                    chained instanceof WatermarkAssignerOperator
                        || chained instanceof TimestampsAndWatermarksOperator)
            .toList();
    return assigners.isEmpty()
        ? FlinkInternals.hasIdleTimeout(output)
        : assigners.stream().allMatch(FlinkInternals::hasIdleTimeout);
  }
}
