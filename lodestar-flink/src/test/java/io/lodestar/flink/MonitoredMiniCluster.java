package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.lodestar.launcher.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.StreamSupport;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.AccessExecutionGraph;
import org.apache.flink.runtime.executiongraph.AccessExecutionVertex;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.rpc.FatalErrorHandler;
import org.apache.flink.runtime.taskexecutor.slot.TaskSlotTable;
import org.apache.flink.runtime.taskmanager.Task;

/**
 * A MiniCluster that reports the fatal error of a task manager, such as an exception from an
 * operator's {@code close} during a cancellation. Flink only logs the error and stops the task
 * manager, so later jobs would wait five minutes for slots, and fail without the reason.
 */
public final class MonitoredMiniCluster extends MiniCluster {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

  /** The one that was started last. */
  private Object taskManager;

  public MonitoredMiniCluster(MiniClusterConfiguration configuration) {
    super(configuration);
    // This ends the waits of the jobs' clients.
    fatalError
        .thenComposeAsync(_ -> listJobs())
        .thenAccept(jobs -> jobs.forEach(job -> cancelJob(job.getJobId())));
  }

  @Override
  public void startTaskManager() throws Exception {
    super.startTaskManager();
    taskManager = ((List<?>) FieldUtils.readField(this, "taskManagers", true)).getLast();
    var handler = (FatalErrorHandler) FieldUtils.readField(taskManager, "fatalErrorHandler", true);
    FatalErrorHandler recordingHandler =
        error -> {
          // Flink ignores the errors of a cluster that is shutting down.
          if (isRunning()) {
            fatalError.complete(error);
          }
          handler.onFatalError(error);
        };
    FieldUtils.writeField(taskManager, "fatalErrorHandler", recordingHandler, true);
  }

  /** Throws if a task manager has had a fatal error, which becomes the cause. */
  public void checkTaskManagers() {
    if (fatalError.isDone()) {
      throw new AssertionError(
          "a Flink task manager stopped after a fatal error: " + fatalError.join(),
          fatalError.join());
    }
  }

  /** Returns the tasks of {@code job} on the newest task manager. They must not be changing. */
  List<Task> listTasks(JobID job) {
    try {
      var slots = (TaskSlotTable<?>) FieldUtils.readField(taskManager, "taskSlotTable", true);
      return Streams.stream(slots.getTasks(job)).map(Task.class::cast).toList();
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read the task manager's slots", e);
    }
  }

  public AccessExecutionGraph fetchGraph(JobID job) {
    AccessExecutionGraph graph = getExecutionGraph(job).join();
    checkTaskManagers();
    return graph;
  }

  /** Waits until every task of {@code job} has opened its operators, and fails if the job does. */
  public void waitUntilRunning(JobID job, Duration timeout) {
    Polling.waitUntil(
        "all tasks of the job run",
        timeout,
        () -> {
          AccessExecutionGraph graph = fetchGraph(job);
          assertThat(graph.getState())
              .as(() -> graph.getFailureInfo().getExceptionAsString())
              .isNotEqualTo(JobStatus.FAILED);
          return graph.getState() == JobStatus.RUNNING
              && StreamSupport.stream(graph.getAllExecutionVertices().spliterator(), false)
                  .map(AccessExecutionVertex::getExecutionState)
                  .allMatch(
                      state -> state == ExecutionState.RUNNING || state == ExecutionState.FINISHED);
        });
  }

  @Override
  public void close() {
    closeAsync().join();
    checkTaskManagers();
  }
}
