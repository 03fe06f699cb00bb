package io.lodestar.flink.sink;

import io.lodestar.client.Table;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.flink.InvalidJobStateException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Makes a starting subtask's token current in every bucket, which fences its predecessors. */
final class TokenAcquisition {

  private static final String ACQUIRED = "acquired";

  private TokenAcquisition() {}

  /**
   * Reads each bucket's generation, has the JobManager confirm this attempt, and then replaces the
   * generation that it read. An attempt that is paused between those steps therefore cannot fence
   * its replacement.
   */
  static WriterToken acquireToken(Table table, SinkTask task, WriterIdentity identity)
      throws IOException {
    WriterToken token = task.createToken(identity.writerId());
    // A bucket refuses a replaced job too, but not after it has evicted the writer.
    boolean hasAcquiredBefore =
        task.getJobMaxima().publishValues(Map.of()).containsKey(ACQUIRED)
            || (identity.isRestored() && task.isOfThisJob(identity.generation()));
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

  /** Returns whether an earlier attempt of a sink without state has acquired a token. */
  static boolean hasAcquiredToken(Table table, SinkTask task) {
    WriterToken token = task.createToken(task.getInitialWriterId());
    return BucketCommands.sendToAll(
            table,
            (output, bucket) ->
                WriterCommands.writeFindCompletedCheckpoint(
                    output, bucket, token, token.generation()))
        .stream()
        .anyMatch(result -> result.status() != WriteStatus.NOT_FOUND);
  }

  private static InvalidJobStateException createReplacedException(Table table) {
    return new InvalidJobStateException(
        "another job has resumed from the state of this job, and has replaced it as the writer of table '%s'"
            .formatted(table.getInfo().name()),
        null);
  }
}
