package io.lodestar.flink.sink;

import io.lodestar.client.Table;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.flink.InvalidJobStateException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Makes a starting subtask's token current in every bucket, which fences its predecessors. */
final class TokenAcquisition {
  private static final String WRITER_ID = "writerId";
  private static final String ACQUIRED = "acquired";

  private TokenAcquisition() {}

  /**
   * Reads each bucket's generation, has the JobManager confirm this attempt, and then replaces the
   * generation that it read. An attempt that is paused between those steps therefore cannot fence
   * its replacement.
   */
  static WriterToken acquireToken(Table table, SinkTask task, List<WriterProgress> restored)
      throws IOException, InterruptedException {
    WriterToken token = task.createToken(findWriterId(task, restored));
    // A bucket refuses a replaced job too, but not after it has evicted the writer.
    boolean hasAcquiredBefore =
        task.getJobMaxima().publishValues(Map.of()).containsKey(ACQUIRED)
            || restored.stream().anyMatch(state -> task.isOfThisJob(state.generation()));
    long[] generations = new long[table.getInfo().bucketCount()];
    while (true) {
      task.checkNotReplaced();
      if (hasAcquiredBefore
          && Arrays.stream(generations)
              .anyMatch(other -> other != WriterToken.NO_GENERATION && !task.isOfThisJob(other))) {
        throw createReplacedException(table);
      }
      List<BucketCommands.Result> results =
          BucketCommands.sendToAll(
              table,
              (output, bucket) ->
                  WriterCommands.writeAcquire(output, bucket, token, generations[bucket]));
      for (int bucket = 0; bucket < generations.length; bucket++) {
        long current = results.get(bucket).offset();
        // A bucket keeps the expected generation only against a replaced job.
        if (current == generations[bucket] && current != token.generation()) {
          throw createReplacedException(table);
        }
        generations[bucket] = current;
      }
      if (Arrays.stream(generations).allMatch(current -> current == token.generation())) {
        task.getJobMaxima().publishValues(Map.of(ACQUIRED, 1L));
        return token;
      }
    }
  }

  private static InvalidJobStateException createReplacedException(Table table) {
    return new InvalidJobStateException(
        "another job has resumed from the state of this job, and has replaced it as the writer of table '%s'"
            .formatted(table.getInfo().name()),
        null);
  }

  /** A job inherits the id of the job whose state it resumes. An added subtask has no state. */
  private static long findWriterId(SinkTask task, List<WriterProgress> restored)
      throws IOException, InterruptedException {
    SharedMaxima shared = task.getSharedMaxima("identity");
    if (!restored.isEmpty() || task.getRestoredCheckpointId().isEmpty()) {
      long id = restored.isEmpty() ? task.getInitialWriterId() : restored.get(0).writerId();
      shared.publishValues(Map.of(WRITER_ID, id));
      return id;
    }
    shared.publishValues(Map.of("subtask" + task.getInfo().getIndexOfThisSubtask(), 0L));
    return shared
        .waitUntil(
            values ->
                values.containsKey(WRITER_ID)
                    || values.size() == task.getInfo().getNumberOfParallelSubtasks())
        .getOrDefault(WRITER_ID, task.getInitialWriterId());
  }
}
