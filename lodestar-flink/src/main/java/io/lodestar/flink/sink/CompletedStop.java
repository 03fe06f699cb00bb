package io.lodestar.flink.sink;

import io.lodestar.client.Table;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import java.io.IOException;
import java.util.Map;

/**
 * A stop-with-savepoint that has written the rows that its savepoint still holds. The buckets
 * record it, so that the resumed job does not write those rows over later changes of other writers.
 */
record CompletedStop(long generation, long checkpointId) {
  static final CompletedStop NONE =
      new CompletedStop(WriterToken.NO_GENERATION, WriterCommands.NO_CHECKPOINT);

  /** Each subtask calls this once its rows are acknowledged, and the last one writes the record. */
  static void recordStop(Table table, SinkTask task, WriterToken token, long checkpointId)
      throws IOException {
    int stoppedCount =
        task.getSharedMaxima("stop" + checkpointId)
            .publishValues(Map.of("subtask" + token.subtask(), 0L))
            .size();
    if (stoppedCount == task.getInfo().getNumberOfParallelSubtasks()) {
      writeRecord(table, token, checkpointId);
    }
  }

  /** This must precede a rollback, which also reverts the rows that the stop has written. */
  static void removeRecord(Table table, WriterToken token) {
    writeRecord(table, token, WriterCommands.NO_CHECKPOINT);
  }

  /** Returns the stop whose rows the restored state can hold. */
  static CompletedStop findStop(
      Table table, SinkTask task, WriterToken token, WriterIdentity identity) {
    if (!identity.isRestored()) {
      return NONE;
    }
    CompletedStop restored = readRecord(table, token, identity.generation());
    if (restored.checkpointId == task.getRestoredCheckpointId().orElseThrow()) {
      return restored;
    }
    // The resumed job's first checkpoint still holds the stop's rows.
    return identity.stoppedGeneration() == WriterToken.NO_GENERATION
        ? NONE
        : readRecord(table, token, identity.stoppedGeneration());
  }

  private static void writeRecord(Table table, WriterToken token, long checkpointId) {
    var unused =
        BucketCommands.sendToAll(
            table,
            (output, bucket) ->
                WriterCommands.writeCompleteCheckpoint(output, bucket, token, checkpointId));
  }

  private static CompletedStop readRecord(Table table, WriterToken token, long generation) {
    long checkpointId =
        BucketCommands.sendToAll(
                table,
                (output, bucket) ->
                    WriterCommands.writeFindCompletedCheckpoint(output, bucket, token, generation))
            .stream()
            .mapToLong(
                result ->
                    result.status() == WriteStatus.APPLIED
                        ? result.offset()
                        : WriterCommands.NO_CHECKPOINT)
            .min()
            .orElseThrow();
    return checkpointId == WriterCommands.NO_CHECKPOINT
        ? NONE
        : new CompletedStop(generation, checkpointId);
  }
}
