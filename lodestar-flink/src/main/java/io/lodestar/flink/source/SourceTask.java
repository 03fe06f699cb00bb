package io.lodestar.flink.source;

import static io.lodestar.flink.TaskEnvironments.readField;

import io.lodestar.flink.TaskEnvironments;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.common.eventtime.WatermarksWithIdleness;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.source.SourceOutputWithWatermarks;
import org.apache.flink.streaming.runtime.operators.TimestampsAndWatermarksOperator;
import org.apache.flink.table.runtime.operators.wmassigners.WatermarkAssignerOperator;

/** What a source reader must know about its task, and Flink has no API for. */
record SourceTask(SourceOperator<?, ?> operator) {
  /** Returns no task if another source has wrapped {@code context}. */
  static Optional<SourceTask> findTask(SourceReaderContext context) {
    return context.getClass().getEnclosingClass() == SourceOperator.class
        ? Optional.of(
            new SourceTask((SourceOperator<?, ?>) readField(context.getClass(), "this$0", context)))
        : Optional.empty();
  }

  /**
   * Runs {@code listener} on the task thread, after the last record and before the chained
   * operators finish. A stop without a drain does not run it.
   */
  void addDrainListener(Runnable listener) {
    var unused =
        ((CompletableFuture<?>) readField(SourceOperator.class, "finished", operator))
            .thenRun(
                () -> {
                  var mode = (Enum<?>) readField(SourceOperator.class, "operatingMode", operator);
                  if (mode.name().equals("DATA_FINISHED")) {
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
        TaskEnvironments.listChainedOperators(operator.getRuntimeContext()).stream()
            .filter(
                chained ->
                    chained instanceof WatermarkAssignerOperator
                        || chained instanceof TimestampsAndWatermarksOperator)
            .toList();
    return assigners.isEmpty()
        ? output instanceof SourceOutputWithWatermarks
            && hasIdleGenerator(SourceOutputWithWatermarks.class, output)
        : assigners.stream().allMatch(SourceTask::isIdleAssigner);
  }

  private static boolean isIdleAssigner(StreamOperator<?> assigner) {
    return assigner instanceof WatermarkAssignerOperator
        ? (Long) readField(WatermarkAssignerOperator.class, "idleTimeout", assigner) > 0
        : hasIdleGenerator(TimestampsAndWatermarksOperator.class, assigner);
  }

  private static boolean hasIdleGenerator(Class<?> owner, Object instance) {
    return readField(owner, "watermarkGenerator", instance) instanceof WatermarksWithIdleness;
  }
}
