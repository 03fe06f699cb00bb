package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.TableStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies changes from the WAL into one file, a bucket at a time. It alternates between a read on
 * the bucket's shard and encoding on the executor, so it holds one read and one row group, and only
 * one thread at a time touches its fields.
 */
final class FileJob {
  /** A bucket to copy from {@code startOffset}. */
  record Input(Backlog backlog, long startOffset) {}

  /**
   * The outcome of a job.
   *
   * @param file null if there was nothing to write
   * @param written the bucket of each of the file's ranges
   * @param remaining the buckets with changes that did not fit the file's size or day
   */
  record Result(@Nullable ChangelogFile file, List<Backlog> written, List<Backlog> remaining) {}

  private static final int READ_BYTES = 1 << 20;

  private final TieringContext context;
  private final TableStore store;
  private final String name;
  private final ArrayDeque<Input> inputs;
  private final List<Backlog> written = new ArrayList<>();
  private final List<Backlog> remaining = new ArrayList<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private @Nullable ChangelogFileWriter writer;
  private long byteCount;
  private int day;

  FileJob(TieringContext context, TableStore store, String name, List<Input> inputs) {
    this.context = context;
    this.store = store;
    this.name = name;
    this.inputs = new ArrayDeque<>(inputs);
  }

  /** The result completes on the control loop. */
  CompletableFuture<Result> start() {
    context.executor().execute(() -> runStep(this::startNextBucket));
    return result;
  }

  private interface Step {
    void run() throws IOException;
  }

  private void runStep(Step step) {
    try {
      step.run();
    } catch (IOException | RuntimeException e) {
      try {
        if (writer != null) {
          writer.close();
        }
      } catch (IOException | RuntimeException closeFailure) {
        e.addSuppressed(closeFailure);
      }
      context.loop().execute(() -> result.completeExceptionally(e));
    }
  }

  private void startNextBucket() throws IOException {
    if (!inputs.isEmpty() && !isFull()) {
      readChanges(inputs.element().startOffset());
      return;
    }
    inputs.forEach(input -> remaining.add(input.backlog()));
    var outcome = new Result(writer == null ? null : writer.finish(), written, remaining);
    context.loop().execute(() -> result.complete(outcome));
  }

  private void readChanges(long offset) {
    Backlog backlog = inputs.element().backlog();
    backlog
        .shard()
        .readChanges(
            backlog.groupId(),
            offset,
            READ_BYTES,
            batches -> context.executor().execute(() -> runStep(() -> appendBatches(batches))));
  }

  /** No batches means that the replica was closed, or that another node tiered these changes. */
  private void appendBatches(List<ChangeBatch> batches) throws IOException {
    Backlog backlog = inputs.element().backlog();
    boolean bucketEnded = batches.isEmpty();
    for (ChangeBatch batch : batches) {
      if (writer == null) {
        writer = new ChangelogFileWriter(store, findNewestSchema(), name);
        day = ChangelogFile.getDay(batch.timestampMicros());
      } else if (isFull() || ChangelogFile.getDay(batch.timestampMicros()) != day) {
        remaining.add(backlog);
        bucketEnded = true;
        break;
      }
      writer.append(batch);
      byteCount += batch.byteCount();
      if (written.isEmpty() || written.getLast().groupId() != backlog.groupId()) {
        written.add(backlog);
      }
      if (batch.getEndOffset() >= backlog.endOffset()) {
        bucketEnded = true;
        break;
      }
    }
    if (bucketEnded) {
      inputs.remove();
      startNextBucket();
    } else {
      readChanges(batches.getLast().getEndOffset());
    }
  }

  /** A round that started at the size threshold normally fits one file. */
  private boolean isFull() {
    return byteCount >= 2 * context.fileBytes();
  }

  private Schema findNewestSchema() {
    return inputs.stream()
        .map(input -> input.backlog().schema())
        .max(Comparator.comparingInt(Schema::getColumnCount))
        .orElseThrow();
  }
}
