package io.lodestar.flink.sink;

import static io.lodestar.core.protocol.WriterCommands.NO_CHECKPOINT;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.flink.InvalidJobStateException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.flink.api.common.TaskInfo;
import org.jspecify.annotations.Nullable;

/**
 * Reverts what a sink wrote after the checkpoint that it restores. {@link CheckpointBuffer} writes
 * only rows that no replay can contradict, but a replay from an older checkpoint than the newest
 * can.
 */
record TableRollback(Table table, SinkTask task, FencedWrites writes) {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final String GENERATION = "generation";
  private static final String PARALLELISM = "parallelism";
  private static final String OFFSET_PREFIX = "offset";
  private static final String STATE_COUNT_PREFIX = "stateCount";
  private static final String FINISHED_ATTEMPT = "finishedAttempt";

  private static final String STARTED = "started";

  /**
   * Subtask 0 reverts the changes while the others wait. The sink's shuffle makes them restart
   * together, so none has a higher attempt number than subtask 0.
   *
   * @param checkpointId 0 if none is restored
   * @param revertsOnFailover false if a replay from the job's own state overwrites all later
   *     changes
   */
  void revertLaterChanges(
      long checkpointId, List<WriterProgress> restored, boolean revertsOnFailover)
      throws IOException, InterruptedException {
    TaskInfo info = task.getInfo();
    SharedMaxima shared = task.getSharedMaxima("checkpoint" + checkpointId);

    shared.publishValues(summarizeStates(restored));
    if (info.getIndexOfThisSubtask() > 0) {
      shared.waitUntil(
          values -> values.getOrDefault(FINISHED_ATTEMPT, -1L) >= info.getAttemptNumber());
      return;
    }
    List<String> countNames =
        IntStream.range(0, info.getNumberOfParallelSubtasks())
            .mapToObj(subtask -> STATE_COUNT_PREFIX + subtask)
            .toList();
    Map<String, Long> state = shared.waitUntil(values -> values.keySet().containsAll(countNames));
    long stateCount = countNames.stream().mapToLong(name -> state.getOrDefault(name, 0L)).sum();
    // A finished subtask leaves no offsets. The input had ended then, so the state has every
    // result.
    boolean hasAllOffsets = checkpointId == 0 || stateCount == state.getOrDefault(PARALLELISM, -1L);

    // The job's first start has reverted the changes of other jobs.
    boolean hasOnlyOwnChanges =
        checkpointId == 0
            || task.isOfThisJob(state.getOrDefault(GENERATION, 0L))
            || task.getJobMaxima().publishValues(Map.of()).containsKey(STARTED);
    if (hasAllOffsets && (revertsOnFailover || !hasOnlyOwnChanges)) {
      revertBuckets(checkpointId, state);
    }
    task.getJobMaxima().publishValues(Map.of(STARTED, 1L));
    shared.publishValues(Map.of(FINISHED_ATTEMPT, (long) info.getAttemptNumber()));
  }

  private Map<String, Long> summarizeStates(List<WriterProgress> restored) {
    Map<String, Long> values = new HashMap<>();
    values.put(STATE_COUNT_PREFIX + task.getInfo().getIndexOfThisSubtask(), (long) restored.size());
    for (WriterProgress progress : restored) {
      values.put(GENERATION, progress.generation());
      values.put(PARALLELISM, (long) progress.parallelism());
      progress
          .endOffsets()
          .getOffsets()
          .forEach((bucket, offset) -> values.merge(OFFSET_PREFIX + bucket, offset, Math::max));
    }
    return values;
  }

  private void revertBuckets(long checkpointId, Map<String, Long> state)
      throws IOException, InterruptedException {
    // The check below does not cover what another writer adds after it, so the end precedes it.
    TablePosition end = WrittenOffsets.findEndOffsets(table);
    List<BucketCommands.Result> results =
        BucketCommands.sendToAll(
            table,
            (output, bucket) ->
                WriterCommands.writeFindLaterChanges(
                    output,
                    bucket,
                    writes.getToken(),
                    state.getOrDefault(GENERATION, 0L),
                    checkpointId,
                    state.getOrDefault(OFFSET_PREFIX + bucket, 0L)));
    if (results.stream().anyMatch(result -> result.status() == WriteStatus.CONDITION_FAILED)) {
      throw createRefusal(
          "another writer has changed the table too, or other sinks have evicted the record of those rows",
          null);
    }
    if (results.stream().anyMatch(result -> result.status() == WriteStatus.APPLIED)) {
      CompletedStop.removeRecord(table, writes.getToken());
    }
    try {
      for (int bucket = 0; bucket < results.size(); bucket++) {
        if (results.get(bucket).status() == WriteStatus.APPLIED) {

          revertBucket(bucket, results.get(bucket).offset(), end.selectBuckets(List.of(bucket)));
        }
      }
    } catch (LodestarException e) {
      throw e.getCode() == ErrorCode.UNAVAILABLE ? e : createRefusal(e.getMessage(), e);
    }
  }

  /**
   * Restores the before-image of each key's first change, on the condition that the key has not
   * changed since its last one. So it cannot overwrite another writer's change.
   */
  private void revertBucket(int bucket, long startOffset, TablePosition end)
      throws IOException, InterruptedException {
    StreamOptions range =
        StreamOptions.DEFAULT
            .withStart(new StreamStart.AtOffsets(end.withOffset(bucket, startOffset)))
            .withEnd(new StreamEnd.AtOffsets(end));
    Map<ByteBuffer, Condition> conditions = new HashMap<>();
    readChanges(
        range,
        (change, row) ->
            conditions.put(
                ByteBuffer.wrap(row.toKey()),
                change.getType() == ChangeType.DELETE
                    ? Condition.ROW_ABSENT
                    : new Condition.VersionEquals(change.getOffset())));
    readChanges(
        range,
        (change, row) -> {
          Condition isUnchanged = conditions.remove(ByteBuffer.wrap(row.toKey()));
          if (isUnchanged == null) {
            return;
          }
          if (change.getType() != ChangeType.INSERT) {
            writes.addUpdate(row, List.of(isUnchanged), NO_CHECKPOINT);
          } else if (!isUnchanged.equals(Condition.ROW_ABSENT)) {
            writes.addDelete(row, List.of(isUnchanged), NO_CHECKPOINT);
          }
        });
    writes.flush();
    if (writes.hasUnmetCondition()) {
      throw createRefusal("another writer has changed one of them during the rollback", null);
    }
  }

  /** Passes each change with its before-image, or with the row of an insert. */
  private void readChanges(StreamOptions range, BiConsumer<ChangeCursor, RowBuilder> consumer)
      throws IOException {
    try (ChangeStream stream = table.openStream(range)) {
      while (!stream.isFinished()) {
        writes.checkNoFailure();
        for (ChangeCursor change = stream.poll(POLL_TIMEOUT); change.next(); ) {
          boolean isInsert = change.getType() == ChangeType.INSERT;
          consumer.accept(
              change, copyRow(change, isInsert ? change.getAfter() : change.getBefore()));
        }
      }
    }
  }

  private static RowBuilder copyRow(ChangeCursor change, RowReader image) {
    var row = new RowBuilder(change.getSchema());
    for (int column : change.getSchema().getColumnIndexes()) {
      row.set(column, image.getObject(column));
    }
    return row;
  }

  private InvalidJobStateException createRefusal(
      @Nullable String reason, @Nullable Throwable cause) {
    return new InvalidJobStateException(
        ("table '%s' has rows that the job wrote after the restored checkpoint, and they cannot be"
                + " reverted: %s. Resume from the job's newest checkpoint or savepoint, run it"
                + " without its state into an empty table, or set 'sink.rollback' = 'false' to keep"
                + " those rows")
            .formatted(table.getInfo().name(), reason),
        cause);
  }
}
