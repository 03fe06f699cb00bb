package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One flush: a new run for each update, and then the manifest. */
final class RunCommit implements IndexEngine.Commit {
  private final List<IndexEngine.Update> updates;
  private final List<IndexEngine.Partition> droppedPartitions;
  private final RunWriter writer;
  private final FilterCache filters;
  private final TableCompressors compressors;
  private final RunCatalog catalog;
  private final LongConsumer onCommitted;
  private final long totalLength;
  private long addedLength;
  private int finishedCount;
  private @Nullable RowIterator rows;

  /** {@code onCommitted} receives the length of the new files. */
  RunCommit(
      List<IndexEngine.Update> updates,
      List<IndexEngine.Partition> droppedPartitions,
      RunWriter writer,
      FilterCache filters,
      TableCompressors compressors,
      RunCatalog catalog,
      LongConsumer onCommitted) {
    this.updates = updates;
    this.droppedPartitions = droppedPartitions;
    this.writer = writer;
    this.filters = filters;
    this.compressors = compressors;
    this.catalog = catalog;
    this.onCommitted = onCommitted;
    totalLength = updates.stream().mapToLong(IndexEngine.Update::length).sum();
  }

  @Override
  public boolean runStep(long stepLength) throws IOException {
    boolean isPaused = false;
    try {
      isPaused = !writeRuns(stepLength);
      if (!isPaused) {
        commitRuns();
      }
      return !isPaused;
    } finally {
      if (!isPaused) {
        closeRows();
        writer.close();
      }
    }
  }

  @Override
  public double getProgress() {
    return (double) addedLength / Math.max(1, totalLength);
  }

  /** Returns whether all runs are written. */
  private boolean writeRuns(long stepLength) throws IOException {
    long startLength = addedLength;
    for (; finishedCount < updates.size(); finishedCount++) {
      IndexEngine.Update update = updates.get(finishedCount);
      RowIterator source = rows == null ? beginRun(update) : rows;
      while (source.advance()) {
        writer.addRow(source.getArray(), source.getOffset());
        addedLength += source.getLength();
        if (addedLength - startLength >= stepLength) {
          return false;
        }
      }
      closeRows();
      writer.endRun(update.state().toByteArray(), update.generation(), /* range= */ null);
    }
    return true;
  }

  private RowIterator beginRun(IndexEngine.Update update) throws IOException {
    var partition = (RunPartition) update.partition();
    TableCompressor compressor = compressors.getCompressor(partition.getGroupId());
    writer.beginRun(
        update.length() + update.state().getLength(),
        filters.getFilterWordCount(partition, update.rowCount()),
        compressor,
        compressor.getSymbols());
    rows = update.rows().get();
    return rows;
  }

  private void closeRows() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }

  private void commitRuns() throws IOException {
    List<Run> newRuns = writer.finish();
    catalog.commit(
        newRuns,
        runsByPartition -> {
          droppedPartitions.forEach(partition -> runsByPartition.remove((RunPartition) partition));
          for (int i = 0; i < updates.size(); i++) {
            addRun(runsByPartition, updates.get(i), newRuns.get(i));
          }
        });
    onCommitted.accept(writer.getWrittenLength());
  }

  private static void addRun(
      Map<RunPartition, List<Run>> runsByPartition, IndexEngine.Update update, Run run) {
    RunPartition partition = (RunPartition) update.partition();
    partition.coverage = update.coverage();
    partition.isCorrupt = false;
    List<Run> runs = runsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    long newestGeneration = runs.isEmpty() ? Long.MIN_VALUE : runs.getFirst().getGeneration();
    checkState(
        newestGeneration < run.getGeneration(),
        "generation=%s is flushed after generation=%s",
        run.getGeneration(),
        newestGeneration);
    runs.removeIf(old -> old.getGeneration() <= update.coverage().supersededGeneration());
    if (update.stagedRanges() instanceof RunStagingArea area) {
      List<Run> stagedRuns = requireNonNull(runsByPartition.remove(area.getPartition()));
      // They must not be superseded before the runs that they hide.
      stagedRuns.forEach(staged -> staged.setGeneration(run.getGeneration()));
      runs.addAll(0, stagedRuns);
    }
    runs.addFirst(run);
  }
}
