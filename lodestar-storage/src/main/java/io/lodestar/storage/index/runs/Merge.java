package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.storage.index.engine.RowIterator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One merge of consecutive runs of a bucket into one run, which advances in bounded steps. */
final class Merge implements AutoCloseable {
  private final RunPartition partition;
  private final List<Run> inputs;
  private final RowIterator rows;

  /** Whether the oldest run is an input, so that no tombstone has anything left to hide. */
  private final boolean includesBase;

  private final TableCompressor compressor;

  /** Those with which {@link #rows} encodes its values. */
  private final @Nullable StoredSymbols symbols;

  private boolean isStarted;

  /** Claims {@code inputs}, whose merged rows are {@code rows}. */
  Merge(
      RunPartition partition,
      List<Run> inputs,
      RowIterator rows,
      boolean includesBase,
      TableCompressor compressor,
      @Nullable StoredSymbols symbols) {
    this.compressor = compressor;
    this.symbols = symbols;
    this.partition = partition;
    this.inputs = inputs;
    this.rows = rows;
    this.includesBase = includesBase;
    inputs.forEach(run -> run.isMerging = true);
  }

  RunPartition getPartition() {
    return partition;
  }

  static long getLength(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.getDescriptor().getTotalLength()).sum();
  }

  /** Merges about {@code stepLength} bytes, and returns whether the output run is complete. */
  boolean runStep(RunWriter writer, FilterCache filters, long stepLength) throws IOException {
    if (!isStarted) {
      isStarted = true;
      writer.beginRun(
          getLength(inputs),
          filters.getFilterWordCount(partition, estimateRowCount()),
          compressor,
          symbols);
    }
    for (long length = 0; length < stepLength; length += rows.getLength()) {
      if (!rows.advance()) {
        writer.endRun(
            inputs.getFirst().readState(), inputs.getFirst().getGeneration(), /* range= */ null);
        return true;
      }
      if (!includesBase || !rows.isTombstone()) {
        writer.addEncodedRow(rows.getArray(), rows.getOffset());
      }
    }
    return false;
  }

  /**
   * Replaces the inputs with {@code output}. Meanwhile, flushes may have dropped the partition, or
   * deleted its oldest runs and so some or all of the inputs.
   */
  void replaceInputs(Map<RunPartition, List<Run>> runsByPartition, Run output) {
    List<Run> runs = runsByPartition.getOrDefault(partition, List.of());
    int start = runs.indexOf(inputs.getFirst());
    if (start >= 0) {
      int end = Math.min(start + inputs.size(), runs.size());
      // Otherwise the output would hide a newer run, or uncover rows that its dropped tombstones
      // hid.
      checkState(
          runs.subList(start, end).equals(inputs.subList(0, end - start))
              && (!includesBase || end == runs.size()),
          "the %s inputs of a merge with includesBase=%s are not consecutive from run %s of %s",
          inputs.size(),
          includesBase,
          start,
          runs.size());
      runs.removeAll(inputs);
      runs.add(start, output);
    }
  }

  @Override
  public void close() {
    inputs.forEach(run -> run.isMerging = false);
    rows.close();
  }

  private long estimateRowCount() {
    long rowCount = RunLists.countRows(inputs);
    // Assume that half of the newer rows replace a row of the base.
    return includesBase
        ? (rowCount + RunLists.countRows(RunLists.getBase(inputs)) + 1) / 2
        : rowCount;
  }
}
