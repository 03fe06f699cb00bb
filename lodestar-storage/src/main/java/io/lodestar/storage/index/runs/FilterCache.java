package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Keeps as many filters in memory as a budget allows. Bases come last: their filters are the
 * largest, and save a read only for absent keys. A miss then still costs about one read.
 */
final class FilterCache {
  private record Candidate(RunPartition partition, Run run, boolean isBase) {}

  private static final Comparator<Candidate> PRIORITY =
      Comparator.comparing(Candidate::isBase)
          .thenComparingLong(candidate -> candidate.run().getFilterBytes());

  private final long budgetBytes;

  /** Whether the filters of runs other than bases are close to eviction. */
  private volatile boolean isShortOfMemory;

  FilterCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the filter size for a new run, or zero if such a filter could never be kept. */
  int getFilterWordCount(RunPartition partition, long rowCount) {
    long wordCount = BloomFilter.getWordCount(rowCount, chooseBitsPerKey(partition, rowCount));
    return wordCount * Long.BYTES > budgetBytes || wordCount > 1 << 30 ? 0 : (int) wordCount;
  }

  /**
   * A false positive costs a read whatever the run's size, so the many small runs get more bits.
   * Those of the base serve only absent keys.
   */
  private int chooseBitsPerKey(RunPartition partition, long rowCount) {
    List<Run> runs = partition.getRuns();
    long baseRowCount = runs.isEmpty() ? 0 : runs.getLast().getDescriptor().rowCount();
    if (isShortOfMemory || 2 * rowCount > baseRowCount) {
      return 10;
    }
    return 16 * rowCount > baseRowCount ? 16 : 24;
  }

  /** Loads and evicts filters. Blocks. */
  void rebalance(List<RunPartition> partitions, BiConsumer<RunPartition, Throwable> onCorruption) {
    List<Candidate> candidates = new ArrayList<>();
    long totalBytes = 0;
    long newerBytes = 0;
    for (RunPartition partition : partitions) {
      List<Run> runs = partition.getRuns();
      for (int i = 0; i < runs.size(); i++) {
        candidates.add(new Candidate(partition, runs.get(i), i == runs.size() - 1));
        totalBytes += runs.get(i).getFilterBytes();
        newerBytes += i == runs.size() - 1 ? 0 : runs.get(i).getFilterBytes();
      }
    }
    isShortOfMemory = newerBytes > budgetBytes / 4 * 3;
    if (totalBytes > budgetBytes) {
      candidates.sort(PRIORITY);
    }
    long remainingBytes = budgetBytes;
    for (Candidate candidate : candidates) {
      Run run = candidate.run();
      remainingBytes -= run.getFilterBytes();
      if (remainingBytes < 0) {
        run.setFilter(null);
      } else if (!candidate.partition().isCorrupt && run.tryRetain()) {
        try {
          run.loadFilter();
        } catch (CorruptIndexException e) {
          onCorruption.accept(candidate.partition(), e);
        } finally {
          run.release();
        }
      }
    }
  }
}
