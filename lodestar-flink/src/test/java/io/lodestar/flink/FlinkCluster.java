package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.metrics.Counter;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.AccessExecutionGraph;
import org.apache.flink.runtime.jobmaster.JobMasterGateway;
import org.apache.flink.runtime.metrics.groups.TaskIOMetricGroup;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.taskmanager.TaskExecutionState;
import org.apache.flink.table.api.TableEnvironment;

/** A Flink session cluster in this process. Its jobs restart without limit. */
public final class FlinkCluster implements AutoCloseable {
  public static final Map<String, String> CHECKPOINTS =
      Map.of("execution.checkpointing.interval", "200ms");

  /** Without min-pause, Flink takes a checkpoint at the start whatever the interval. */
  static final Map<String, String> MANUAL_CHECKPOINTS =
      Map.of(
          "execution.checkpointing.interval", "100d", "execution.checkpointing.min-pause", "100d");

  public static final Map<String, String> ADAPTIVE_SCHEDULER =
      Map.of("jobmanager.scheduler", "adaptive");

  /** How Flink refuses a savepoint whose job had other operators. */
  static final String UNMAPPED_STATE = "Cannot map checkpoint/savepoint state";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_SNAPSHOT_ATTEMPTS = 20;
  private static final String LOOPBACK = "127.0.0.1";

  private final MonitoredMiniCluster miniCluster;
  private final String savepointDirectory;
  private int taskManagerIndex;

  public FlinkCluster(Path savepointDirectory) throws Exception {
    this(savepointDirectory, Map.of());
  }

  public FlinkCluster(Path savepointDirectory, Map<String, String> settings) throws Exception {
    this(savepointDirectory, settings, MiniCluster.HaServices.CONFIGURED);
  }

  FlinkCluster(
      Path savepointDirectory, Map<String, String> settings, MiniCluster.HaServices haServices)
      throws Exception {
    this.savepointDirectory = savepointDirectory.toUri().toString();
    miniCluster =
        new MonitoredMiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(
                    Configuration.fromMap(
                        ImmutableMap.<String, String>builder()
                            .putAll(settings)
                            .putAll(
                                Map.of(
                                    "rest.bind-address",
                                    LOOPBACK,
                                    "rest.bind-port",
                                    "0",
                                    "jobmanager.bind-host",
                                    LOOPBACK,
                                    "taskmanager.memory.managed.size",
                                    "1g"))
                            .buildOrThrow()))
                .setHaServices(haServices)
                .setNumSlotsPerTaskManager(4)
                .build());
    miniCluster.start();
  }

  /** Returns the settings of an environment that submits its jobs here. */
  public Map<String, String> getSettings(Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>();
    settings.put("execution.target", "remote");
    settings.put("rest.address", LOOPBACK);
    settings.put("rest.port", String.valueOf(miniCluster.getRestAddress().join().getPort()));
    settings.put("restart-strategy.type", "fixed-delay");
    settings.put("restart-strategy.fixed-delay.attempts", String.valueOf(Integer.MAX_VALUE));
    settings.put("restart-strategy.fixed-delay.delay", "100ms");
    settings.put("table.local-time-zone", "UTC");
    settings.putAll(overrides);
    return settings;
  }

  public static JobID submitJob(TableEnvironment environment, String statement) {
    return environment.executeSql(statement).getJobClient().orElseThrow().getJobID();
  }

  /** Replaces the task manager, so that all tasks restart from the last checkpoint. */
  public void failOver() throws Exception {
    stopTaskManager();
    startTaskManager();
  }

  /** As after a heartbeat timeout, the JobManager replaces the task without its knowledge. */
  public static void reportFailureToJobManager(RuntimeContext task) throws Exception {
    Environment environment = FlinkInternals.getEnvironment(task);
    var gateway =
        (JobMasterGateway)
            FieldUtils.readField(environment.getGlobalAggregateManager(), "jobMasterGateway", true);
    gateway
        .updateTaskExecutionState(
            new TaskExecutionState(
                environment.getExecutionId(), ExecutionState.FAILED, new IOException("timeout")))
        .get();
  }

  /** The task writes its current record and no later one, as if it learned of its cancellation. */
  public static void cancelAfterCurrentRecord(RuntimeContext task) {
    FlinkInternals.getEnvironment(task)
        .getMainMailboxExecutor()
        .execute(
            () -> {
              throw new IOException("the task is cancelled");
            },
            "cancellation");
  }

  void stopTaskManager() {
    miniCluster.terminateTaskManager(taskManagerIndex++).join();
  }

  void startTaskManager() throws Exception {
    miniCluster.startTaskManager();
  }

  public void waitUntilRunning(JobID job) {
    miniCluster.waitUntilRunning(job, TIMEOUT);
  }

  /** Cancels the job as soon as a task has reached {@code state}, and waits for its end. */
  void cancelInState(JobID job, ExecutionState state) {
    var states =
        List.of(ExecutionState.DEPLOYING, ExecutionState.INITIALIZING, ExecutionState.RUNNING);
    var reachedStates = states.subList(states.indexOf(state), states.size());
    // It polls without a pause, because a task is in the first two states for milliseconds.
    while (StreamSupport.stream(getGraph(job).getAllExecutionVertices().spliterator(), false)
        .noneMatch(task -> reachedStates.contains(task.getExecutionState()))) {
      assertThat(hasEnded(job) || Thread.interrupted())
          .as("the job or the test has ended")
          .isFalse();
    }
    miniCluster.cancelJob(job).join();
    Polling.waitUntil("the job has ended", TIMEOUT, () -> hasEnded(job));
  }

  /** Waits for the tasks whose names contain {@code namePart}. */
  void waitUntilTasksFinish(JobID job, String namePart) {
    Polling.waitUntil(
        "the tasks of " + namePart + " have finished",
        TIMEOUT,
        () ->
            getGraph(job).getAllVertices().values().stream()
                .filter(vertex -> vertex.getName().contains(namePart))
                .allMatch(vertex -> vertex.getAggregateState() == ExecutionState.FINISHED));
  }

  /** Waits until the job has ended, and asserts that it has not failed. */
  public void waitUntilFinished(JobID job) {
    Polling.waitUntil("the job has ended", TIMEOUT, () -> hasEnded(job));
    AccessExecutionGraph graph = getGraph(job);
    assertThat(graph.getState())
        .as(() -> graph.getFailureInfo().getExceptionAsString())
        .isEqualTo(JobStatus.FINISHED);
  }

  /** Adds up a counter of the running tasks whose names contain {@code namePart}. */
  long sumCounters(JobID job, String namePart, Function<TaskIOMetricGroup, Counter> counter) {
    return miniCluster.listTasks(job).stream()
        .filter(task -> task.getTaskInfo().getTaskName().contains(namePart))
        .mapToLong(task -> counter.apply(task.getMetricGroup().getIOMetricGroup()).getCount())
        .sum();
  }

  boolean hasEnded(JobID job) {
    return getGraph(job).getState().isGloballyTerminalState();
  }

  /** Needs {@link MiniCluster.HaServices#WITH_LEADERSHIP_CONTROL}. */
  void failOverJobManager(JobID job) {
    var leadership = miniCluster.getHaLeadershipControl().orElseThrow();
    leadership.revokeJobMasterLeadership(job).join();
    leadership.grantJobMasterLeadership(job).join();
  }

  void completeCheckpoint(JobID job) {
    takeSnapshot(job, () -> miniCluster.triggerCheckpoint(job));
  }

  /** Returns the savepoint's path. {@code drain} ends the input first. */
  @CanIgnoreReturnValue
  public String stopWithSavepoint(JobID job, boolean drain) {
    return takeSnapshot(
        job,
        () ->
            miniCluster.stopWithSavepoint(
                job, savepointDirectory, drain, SavepointFormatType.CANONICAL));
  }

  /** Makes one attempt to stop the job, and does not wait for it. */
  void requestDrain(JobID job) {
    waitUntilRunning(job);
    var unused =
        miniCluster.stopWithSavepoint(job, savepointDirectory, true, SavepointFormatType.CANONICAL);
  }

  /** The savepoint contains the asynchronous calls in flight. */
  String cancelWithSavepoint(JobID job) {
    return triggerSavepoint(job, /* cancelsJob= */ true);
  }

  @CanIgnoreReturnValue
  public String takeSavepoint(JobID job) {
    return triggerSavepoint(job, /* cancelsJob= */ false);
  }

  private String triggerSavepoint(JobID job, boolean cancelsJob) {
    return takeSnapshot(
        job,
        () ->
            miniCluster.triggerSavepoint(
                job, savepointDirectory, cancelsJob, SavepointFormatType.CANONICAL));
  }

  /** Flink declines a snapshot while a source subtask without buckets is finishing. */
  @CanIgnoreReturnValue
  private String takeSnapshot(JobID job, Supplier<CompletableFuture<String>> trigger) {
    for (int attempt = 1; ; attempt++) {
      waitUntilRunning(job);
      try {
        return trigger.get().join();
      } catch (CompletionException e) {
        if (attempt == MAX_SNAPSHOT_ATTEMPTS || !(e.getCause() instanceof CheckpointException)) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      }
    }
  }

  /** Waits until the job has failed permanently, and returns the stack trace. */
  String waitForFailure(JobID job) {
    Polling.waitUntil(
        "the job has failed", TIMEOUT, () -> getGraph(job).getState() == JobStatus.FAILED);
    return getGraph(job).getFailureInfo().getExceptionAsString();
  }

  /** Flink reports some failures of a restore to the submitter, and others as the job's. */
  String waitForFailure(Callable<JobID> submitter) {
    try {
      return waitForFailure(submitter.call());
    } catch (Exception e) {
      return Throwables.getStackTraceAsString(e);
    }
  }

  private AccessExecutionGraph getGraph(JobID job) {
    return miniCluster.fetchGraph(job);
  }

  @Override
  public void close() {
    miniCluster.close();
  }
}
