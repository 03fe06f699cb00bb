package io.lodestar.flink.sink;

import io.lodestar.client.Table;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The evidence that a stop-with-savepoint has written the rows that its savepoint still holds, so
 * that the resumed job does not write them over later changes of other writers. It is a generation
 * that replaces the stopped one in every bucket, after those rows.
 */
final class CompletedStop {
  private static final String CHECKPOINT_ID = "completedStop";
  private static final String REVERTED = "reverted";

  private CompletedStop() {}

  /** Each subtask calls this once its rows are acknowledged, and the last one sets the evidence. */
  static void recordStop(Table table, SinkTask task, WriterToken token, long checkpointId)
      throws IOException {
    int stoppedCount =
        task.getSharedMaxima("stop" + checkpointId)
            .publishValues(Map.of("subtask" + token.subtask(), 0L))
            .size();
    if (stoppedCount == task.getInfo().getNumberOfParallelSubtasks()) {
      var stopped =
          new WriterToken(
              token.writerId(), computeGeneration(token.generation(), checkpointId), 0, 0);
      var unused =
          BucketCommands.sendToAll(
              table,
              (output, bucket) ->
                  WriterCommands.writeAcquire(output, bucket, stopped, token.generation()));
    }
  }

  /** Tells the other subtasks of the evidence, before this one replaces {@code generations}. */
  static void observeGenerations(SinkTask task, long restoredGeneration, long[] generations)
      throws IOException {
    long checkpointId = task.getRestoredCheckpointId().orElse(0);
    long expected = computeGeneration(restoredGeneration, checkpointId);
    if (Arrays.stream(generations).allMatch(generation -> generation == expected)) {
      task.getJobMaxima().publishValues(Map.of(CHECKPOINT_ID, checkpointId));
    }
  }

  /**
   * The resumed job's first checkpoint still holds the stop's rows, and a JobManager failover loses
   * what {@link #observeGenerations} has published.
   */
  static void restoreEvidence(SinkTask task, List<WriterProgress> restored) throws IOException {
    for (WriterProgress progress : restored) {
      task.getJobMaxima().publishValues(Map.of(CHECKPOINT_ID, progress.writtenCheckpointId()));
    }
  }

  /** A rollback also reverts the rows that the stop has written. */
  static void invalidateEvidence(SinkTask task) throws IOException {
    task.getJobMaxima().publishValues(Map.of(REVERTED, 1L));
  }

  /** Returns the id of a savepoint whose held rows are in the table, or 0. */
  static long findWrittenCheckpointId(SinkTask task) throws IOException {
    Map<String, Long> values = task.getJobMaxima().publishValues(Map.of());
    return values.containsKey(REVERTED) ? 0 : values.getOrDefault(CHECKPOINT_ID, 0L);
  }

  /** Keeps the job's hash, and gives another result for each checkpoint of the generation. */
  private static long computeGeneration(long generation, long checkpointId) {
    return Math.max(
        WriterToken.NO_GENERATION + 1, generation ^ Integer.toUnsignedLong(~(int) checkpointId));
  }
}
