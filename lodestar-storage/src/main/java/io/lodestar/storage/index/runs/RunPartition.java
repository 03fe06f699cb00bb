package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CacheCoverage;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.MergingIterator;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs of one bucket. Readers use them without a lock. */
final class RunPartition implements IndexEngine.Partition {

  private final long groupId;
  private final boolean isStaged;

  /** Newest first. Replaced under the {@link RunCatalog}'s lock, before any old run is released. */
  private volatile List<Run> runs = List.of();

  /** As of the last flush. Merges that only lookups need wait for the first one after a restart. */
  volatile CacheCoverage coverage = CacheCoverage.LOADING;

  /** Excludes the partition from merges until its next flush, which may have repaired it. */
  volatile boolean isCorrupt;

  /** Stays set until a merge of all runs starts. */
  volatile boolean isFullMergeRequested;

  /** Makes the next manifest omit the partition. */
  volatile boolean isDiscarded;

  RunPartition(long groupId, boolean isStaged) {
    this.groupId = groupId;
    this.isStaged = isStaged;
  }

  /** Returns whether the runs are those of a {@link RunStagingArea}. */
  boolean isStaged() {
    return isStaged;
  }

  long getGroupId() {
    return groupId;
  }

  List<Run> getRuns() {
    return runs;
  }

  void setRuns(List<Run> newestFirst) {
    runs = List.copyOf(newestFirst);
  }

  @Override
  public long getDiskBytes() {
    return Merge.getLength(runs);
  }

  @Override
  public long getRowBytes() {
    return RunLists.getRowLength(runs);
  }

  @Override
  public long estimateRowCount() {
    return RunLists.countRows(runs);
  }

  @Override
  public boolean mayContain(long sortKey) {
    long filterHash = BloomFilter.hashSortKey(sortKey);
    List<Run> currentRuns = runs;
    // Most keys that miss the cache are in the oldest run.
    if (!currentRuns.isEmpty() && currentRuns.getLast().probeFilter(sortKey, filterHash) != 0) {
      return true;
    }
    long matches = 0;
    // No early exit: without a branch on each probe, their cache misses overlap.
    for (int i = 0; i < currentRuns.size() - 1; i++) {
      matches |= currentRuns.get(i).probeFilter(sortKey, filterHash);
    }
    return matches != 0;
  }

  @Override
  public int getLargeBlockLength(long sortKey) {
    int maxLength = 0;
    List<Run> currentRuns = runs;
    for (int i = 0; i < currentRuns.size(); i++) {
      Run run = currentRuns.get(i);
      maxLength =
          Math.max(
              maxLength, run.getBlockIndex().getLargeBlockLength(sortKey, run.getDescriptor()));
    }
    return maxLength;
  }

  @Override
  public @Nullable SymbolTable getMainSymbols() {
    return runs.stream()
        .max(Comparator.comparingLong(run -> run.getDescriptor().getRowLength()))
        .map(Run::getSymbols)
        .orElse(null);
  }

  @Override
  public RowIterator openIterator(long minSortKey, long maxSortKey, @Nullable SymbolTable symbols) {
    if (minSortKey > maxSortKey) {
      return new MergingIterator(List.of());
    }
    while (true) {
      RowIterator iterator =
          RunLists.tryOpenIterator(List.of(), runs, new KeyRange(minSortKey, maxSortKey), symbols);
      if (iterator != null) {
        return iterator;
      }
    }
  }
}
