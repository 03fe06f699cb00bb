package io.lodestar.flink.sink;

import io.lodestar.core.protocol.WriterToken;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * The part of the restored {@link WriterProgress} that all subtasks share. Both generations are
 * {@link WriterToken#NO_GENERATION} if the sink has no state.
 */
record WriterIdentity(long writerId, long generation, long stoppedGeneration) {
  private static final String WRITER_ID = "writerId";
  private static final String GENERATION = "generation";
  private static final String STOPPED_GENERATION = "stoppedGeneration";

  /**
   * A subtask that rescaling has added has no state, and waits for one that has checked its own.
   */
  static WriterIdentity findIdentity(SinkTask task, List<WriterProgress> restored)
      throws IOException, InterruptedException {
    SharedMaxima shared =
        task.getSharedMaxima("identity" + task.getRestoredCheckpointId().orElse(0));
    Map<String, Long> values = Map.of();
    if (!restored.isEmpty()) {
      WriterProgress progress = restored.get(0);
      values =
          Map.of(
              WRITER_ID,
              progress.writerId(),
              GENERATION,
              progress.generation(),
              STOPPED_GENERATION,
              progress.stoppedGeneration());
      shared.publishValues(values);
    } else {
      shared.publishValues(Map.of("subtask" + task.getInfo().getIndexOfThisSubtask(), 0L));
      if (task.getRestoredCheckpointId().isPresent()) {
        values =
            shared.waitUntil(
                all ->
                    all.containsKey(WRITER_ID)
                        || all.size() == task.getInfo().getNumberOfParallelSubtasks());
      }
    }
    return new WriterIdentity(
        values.getOrDefault(WRITER_ID, task.getInitialWriterId()),
        values.getOrDefault(GENERATION, WriterToken.NO_GENERATION),
        values.getOrDefault(STOPPED_GENERATION, WriterToken.NO_GENERATION));
  }

  boolean isRestored() {
    return generation != WriterToken.NO_GENERATION;
  }
}
