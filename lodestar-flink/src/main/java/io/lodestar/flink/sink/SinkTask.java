package io.lodestar.flink.sink;

import static io.lodestar.core.protocol.WriterToken.DEPLOYMENT_BITS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.flink.FlinkInternals;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.runtime.jobgraph.tasks.InputSplitProviderException;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.streaming.runtime.operators.sink.InitContextBase;
import org.apache.flink.util.ExceptionUtils;

/** One execution attempt of a sink's subtask, as Flink identifies it. */
final class SinkTask {

  private final StreamingRuntimeContext runtime;
  private final long submissionHash;
  private final long generation;
  private final OptionalLong restoredCheckpointId;

  /** {@code sinkId} separates jobs that were submitted with the same configured job id. */
  SinkTask(WriterInitContext context, UUID sinkId) {
    runtime = (StreamingRuntimeContext) ((InitContextBase) context).getRuntimeContext();
    restoredCheckpointId = context.getRestoredCheckpointId();
    submissionHash =
        hashText(
            sinkId + "/" + context.getJobInfo().getJobId() + "/" + runtime.getOperatorUniqueID());
    // Attempt numbers are comparable only within an execution graph, whose id starts this one.
    // Rescaling and a JobManager failover create a new graph.
    String attemptId = FlinkInternals.getEnvironment(runtime).getExecutionId().toString();
    long graphHash = hashText(attemptId.substring(0, attemptId.indexOf('_')));
    // A generation is a hash of the job's submission, followed by one of its execution graph.
    long bits = (submissionHash << DEPLOYMENT_BITS) | (graphHash >>> (Long.SIZE - DEPLOYMENT_BITS));
    generation = Math.max(WriterToken.NO_GENERATION + 1, bits & WriterToken.MAX_GENERATION);
  }

  OptionalLong getRestoredCheckpointId() {
    return restoredCheckpointId;
  }

  /**
   * Does nothing if the task has failed or is cancelled. An exception from {@code close} would then
   * end the whole TaskManager.
   */
  void failIfRunning(Exception cause) {
    FlinkInternals.getEnvironment(runtime).failExternally(cause);
  }

  boolean isStoppingAt(long checkpointId) {
    return FlinkInternals.isStoppingAt(runtime, checkpointId);
  }

  TaskInfo getInfo() {
    return runtime.getTaskInfo();
  }

  /** Returns the writer id of a sink whose state has none. All subtasks and restarts share it. */
  long getInitialWriterId() {
    return submissionHash;
  }

  WriterToken createToken(long writerId) {
    return new WriterToken(
        writerId, generation, getInfo().getIndexOfThisSubtask(), getInfo().getAttemptNumber());
  }

  boolean isOfThisJob(long otherGeneration) {
    return WriterToken.getJobHash(otherGeneration) == WriterToken.getJobHash(generation);
  }

  /** Returns the values that this sink's subtasks of this generation share under {@code scope}. */
  SharedMaxima getSharedMaxima(String scope) {
    return new SharedMaxima(
        runtime.getGlobalAggregateManager(),
        "lodestar-sink-" + runtime.getOperatorUniqueID(),
        generation + "/" + scope);
  }

  /** Returns the values that all generations of this sink share until a JobManager failover. */
  SharedMaxima getJobMaxima() {
    return new SharedMaxima(
        runtime.getGlobalAggregateManager(),
        "lodestar-job-" + runtime.getOperatorUniqueID(),
        "job");
  }

  /**
   * Throws unless the JobManager still runs this attempt. A request for an input split is the one
   * call without effects in which it verifies the caller's attempt; it does so before it finds that
   * the task has no such splits.
   */
  void checkNotReplaced() throws IOException {
    try {
      runtime.getInputSplitProvider().getNextInputSplit(runtime.getUserCodeClassLoader());
    } catch (InputSplitProviderException e) {
      if (ExceptionUtils.findThrowableWithMessage(e, "No InputSplitAssigner").isEmpty()) {
        throw new IOException(
            "the JobManager did not confirm that it still runs task "
                + getInfo().getTaskNameWithSubtasks(),
            e);
      }
    }
  }

  private static long hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }
}
