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
  private static final String GENERATION = "generation";
  private static final String ACQUIRED = "acquired";

  private TokenAcquisition() {}

  /**
   * Reads each bucket's generation, has the JobManager confirm this attempt, and then replaces the
   * generation that it read. An attempt that is paused between those steps therefore cannot fence
   * its replacement.
   */
  static WriterToken acquireToken(Table table, SinkTask task, List<WriterProgress> restored)
      throws IOException, InterruptedException {
    Map<String, Long> identity = findIdentity(task, restored);
    WriterToken token =
        task.createToken(identity.getOrDefault(WRITER_ID, task.getInitialWriterId()));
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
      if (identity.containsKey(GENERATION)) {
        CompletedStop.observeGenerations(task, identity.get(GENERATION), generations);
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

  /**
   * Returns the writer id and generation of the restored state, if it has them. An added subtask
   * has no state, and learns them from the others.
   */
  private static Map<String, Long> findIdentity(SinkTask task, List<WriterProgress> restored)
      throws IOException, InterruptedException {
    SharedMaxima shared = task.getSharedMaxima("identity");
    if (!restored.isEmpty() || task.getRestoredCheckpointId().isEmpty()) {
      Map<String, Long> identity =
          restored.isEmpty()
              ? Map.of(WRITER_ID, task.getInitialWriterId())
              : Map.of(
                  WRITER_ID, restored.get(0).writerId(), GENERATION, restored.get(0).generation());
      shared.publishValues(identity);
      return identity;
    }
    shared.publishValues(Map.of("subtask" + task.getInfo().getIndexOfThisSubtask(), 0L));
    return shared.waitUntil(
        values ->
            values.containsKey(WRITER_ID)
                || values.size() == task.getInfo().getNumberOfParallelSubtasks());
  }
}
