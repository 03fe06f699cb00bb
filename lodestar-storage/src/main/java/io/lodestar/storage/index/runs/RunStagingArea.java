package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.StagingArea;
import io.lodestar.storage.index.engine.SymbolTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each staged range as a run in a file of its own, in a partition that is never merged. */
final class RunStagingArea implements StagingArea {
  private static final Logger LOG = LoggerFactory.getLogger(RunStagingArea.class);

  /** What the areas of one engine share. {@code onCommitted} runs after each new range. */
  record Context(
      RunDirectory directory,
      RunCatalog catalog,
      TableCompressors compressors,
      FilterCache filters,
      Executor deletionExecutor,
      Runnable onCommitted) {}

  private final Context context;
  private final RunPartition partition;
  private final List<StagedRange> ranges;
  private volatile boolean isSealed;

  RunStagingArea(Context context, RunPartition partition, List<StagedRange> ranges) {
    this.context = context;
    this.partition = partition;
    this.ranges = new CopyOnWriteArrayList<>(ranges);
  }

  RunPartition getPartition() {
    return partition;
  }

  @Override
  public List<StagedRange> listRanges() {
    return List.copyOf(ranges);
  }

  @Override
  public RangeWriter openWriter(long expectedRowCount, long expectedLength) {
    return new RangeRunWriter(expectedRowCount, expectedLength);
  }

  @Override
  public void seal() {
    isSealed = true;
  }

  @Override
  public void discard() {
    seal();
    partition.isDiscarded = true;
    context
        .deletionExecutor()
        .execute(
            () -> {
              try {
                if (!partition.getRuns().isEmpty()) {
                  context.catalog().commit(List.of(), _ -> {});
                }
              } catch (IOException e) {
                LOG.debug("Cannot delete staged ranges; the next manifest omits them", e);
              }
            });
  }

  private final class RangeRunWriter implements RangeWriter {
    private final long expectedRowCount;
    private final long expectedLength;
    private final ByteWriter decodedRow = new ByteWriter(0);
    private @Nullable RunWriter writer;
    private @Nullable SymbolTable sourceSymbols;
    private boolean keepsSourceSymbols;
    private long minSortKey = Long.MAX_VALUE;
    private long maxSortKey = Long.MIN_VALUE;

    RangeRunWriter(long expectedRowCount, long expectedLength) {
      this.expectedRowCount = expectedRowCount;
      this.expectedLength = expectedLength;
    }

    @Override
    public void appendRows(RowIterator rows, @Nullable SymbolTable symbols) throws IOException {
      RunWriter output = openRun(symbols);
      checkArgument(symbols == sourceSymbols, "the symbols changed within a range");
      while (rows.advance()) {
        if (symbols == null) {
          output.addRow(rows.getArray(), rows.getOffset());
        } else if (keepsSourceSymbols) {
          output.addEncodedRow(rows.getArray(), rows.getOffset());
        } else {
          decodedRow.clear();
          symbols.decodeRow(rows.getArray(), rows.getOffset(), decodedRow);
          output.addRow(decodedRow.getArray(), 0);
        }
        maxSortKey = rows.getSortKey();
        minSortKey = Math.min(minSortKey, maxSortKey);
      }
    }

    @Override
    public void commit(KeyRange range, byte[] tag) throws IOException {
      checkArgument(
          range.min() <= minSortKey && maxSortKey <= range.max(),
          "the sort keys from %s to %s exceed %s",
          minSortKey,
          maxSortKey,
          range);
      RunWriter output = openRun(/* symbols= */ null);
      output.endRun(tag, /* generation= */ 0, range);
      List<Run> newRuns = output.finish();
      context
          .catalog()
          .commit(
              newRuns,
              runsByPartition -> {
                checkState(!isSealed, "the staging area is sealed");
                List<Run> runs = runsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
                checkState(
                    RunLists.listRanges(runs).stream().noneMatch(range::overlaps),
                    "%s overlaps a staged range",
                    range);
                runs.addAll(newRuns);
              });
      ranges.add(new StagedRange(range, tag));
      context.onCommitted().run();
    }

    @Override
    public void close() {
      if (writer != null) {
        writer.close();
      }
    }

    private RunWriter openRun(@Nullable SymbolTable symbols) throws IOException {
      if (writer == null) {
        // As with merges, half of the free space stays for the WAL and for flushes.
        long freeBytes = context.directory().getFreeBytes();
        if (expectedLength > freeBytes / 2) {
          throw new IOException(
              "a range of "
                  + expectedLength
                  + " bytes exceeds half of the "
                  + freeBytes
                  + " free bytes");
        }
        writer = new RunWriter(context.directory(), /* bypassesCache= */ true);
        TableCompressor compressor = context.compressors().getCompressor(partition.getGroupId());
        StoredSymbols imported = symbols == null ? null : compressor.importSymbols(symbols);
        sourceSymbols = symbols;
        keepsSourceSymbols = imported != null;
        writer.beginRun(
            expectedLength,
            context.filters().getFilterWordCount(partition, expectedRowCount),
            compressor,
            imported != null ? imported : compressor.getSymbols());
      }
      return writer;
    }
  }
}
