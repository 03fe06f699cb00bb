package io.lodestar.flink.source;

import static io.lodestar.flink.TaskEnvironments.readField;

import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.streaming.api.operators.SourceOperator;

/** Tells a source reader that its job is drained, for which Flink has no API. */
final class DrainListeners {
  private DrainListeners() {}

  /**
   * Runs {@code listener} on the task thread, after the last record and before the chained
   * operators finish. A stop without a drain does not run it. Does nothing if another source has
   * wrapped {@code context}.
   */
  static void addListener(SourceReaderContext context, Runnable listener) {
    if (context.getClass().getEnclosingClass() != SourceOperator.class) {
      return;
    }
    var operator = (SourceOperator<?, ?>) readField(context.getClass(), "this$0", context);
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
}
