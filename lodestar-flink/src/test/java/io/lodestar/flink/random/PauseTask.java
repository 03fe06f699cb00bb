package io.lodestar.flink.random;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.FlinkCluster;
import io.lodestar.flink.FlinkInternals;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.annotation.InputGroup;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.ScalarFunction;

/** A filter that is always true, and can pause one task, whatever Flink does to it. */
public final class PauseTask extends ScalarFunction {
  private static final long serialVersionUID = 1L;
  private static volatile Pause activePause;

  private transient RuntimeContext task;
  private transient Pause ownPause;

  /** Pauses the next task that evaluates the filter. */
  static final class Pause {
    private final CompletableFuture<RuntimeContext> pausedTask = new CompletableFuture<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private final CompletableFuture<Boolean> taskEnd = new CompletableFuture<>();

    boolean hasStarted() {
      return pausedTask.isDone();
    }

    /** Returns false, and pauses no task later, if none has evaluated the filter. */
    boolean replaceTask() throws Exception {
      if (pausedTask.complete(null)) {
        return false;
      }
      FlinkCluster.reportFailureToJobManager(pausedTask.get());
      return true;
    }

    /** Lets the task write its outdated row, and waits until it has ended. */
    void resumeTask() {
      if (!pausedTask.complete(null) && pausedTask.join() != null && !end.isDone()) {
        FlinkCluster.cancelAfterCurrentRecord(pausedTask.join());
        end.complete(true);
        taskEnd.join();
      }
    }
  }

  static Pause startPause() {
    var pause = new Pause();
    activePause = pause;
    return pause;
  }

  @Override
  public void open(FunctionContext context) {
    task = FlinkInternals.getRuntimeContext(context);
  }

  public Boolean eval(@DataTypeHint(inputGroup = InputGroup.ANY) Object unused) {
    Pause pause = activePause;
    if (pause != null && pause.pausedTask.complete(requireNonNull(task))) {
      ownPause = pause;
      return pause.end.join();
    }
    return true;
  }

  @Override
  public void close() {
    if (ownPause != null) {
      ownPause.taskEnd.complete(true);
    }
  }
}
