package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.IndexMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Keeps filters within their account, by folding or evicting those whose memory saves the fewest
 * reads. A false positive costs a read whatever the run's size, so large runs shrink first, and
 * bases before them: their filters save a read only for absent keys.
 */
final class FilterCache {
  /** The assumed share of the lookups that reach a base and do not find their key there. */
  private static final double ABSENT_KEY_SHARE = 1.0 / 32;

  /** With fewer, a filter saves less per byte than with more. */
  private static final double MIN_BITS_PER_KEY = 2.4;

  /** Favors what is in memory, so that similar filters do not evict each other repeatedly. */
  private static final double RESIDENT_WEIGHT = 1.5;

  /** The planned size of one run's filter. */
  private static final class Plan {
    final RunPartition partition;
    final Run run;
    final boolean isBase;
    int foldCount;

    /** The reads per lookup that the next fold or the eviction adds, per byte that it frees. */
    double cost;

    Plan(RunPartition partition, Run run, boolean isBase) {
      this.partition = partition;
      this.run = run;
      this.isBase = isBase;
    }

    long getByteCount() {
      return run.getFilterBytes(foldCount);
    }

    int getNextFoldCount() {
      return getBitsPerKey(foldCount) < 2 * MIN_BITS_PER_KEY || getByteCount() == Long.BYTES
          ? Run.NO_FILTER
          : foldCount + 1;
    }

    void updateCost() {
      int next = getNextFoldCount();
      double addedRate =
          (next == Run.NO_FILTER ? 1 : BloomFilter.estimateFalsePositiveRate(getBitsPerKey(next)))
              - BloomFilter.estimateFalsePositiveRate(getBitsPerKey(foldCount));
      double weight =
          (isBase ? ABSENT_KEY_SHARE : 1)
              * (run.getFilterFoldCount() <= foldCount ? RESIDENT_WEIGHT : 1);
      cost = weight * addedRate / (double) (getByteCount() - run.getFilterBytes(next));
    }

    private double getBitsPerKey(int folds) {
      return (double) (Byte.SIZE * run.getFilterBytes(folds))
          / (double) Math.max(1, run.getDescriptor().rowCount());
    }
  }

  private final IndexMemory memory;

  /** Whether a run other than a base lacks part of its filter. */
  private volatile boolean isShortOfMemory;

  FilterCache(IndexMemory memory) {
    this.memory = memory;
  }

  /** Returns the filter size for a new run, or zero if such a filter would not be kept. */
  int getFilterWordCount(RunPartition partition, long rowCount) {
    List<Run> runs = partition.getRuns();
    long baseRowCount = partition.isStaged() ? 0 : RunLists.countRows(RunLists.getBase(runs));
    int bitsPerKey = 2 * rowCount > baseRowCount ? 10 : 16 * rowCount > baseRowCount ? 16 : 24;
    long maxWordCount = Math.min(memory.getFilterLimitBytes() / Long.BYTES, 1 << 30);
    long wordCount = Math.min(Math.ceilDiv(rowCount * bitsPerKey, Long.SIZE), maxWordCount);
    // The filter of a large base would take much memory while it is built, and then be evicted.
    boolean isUseless =
        isShortOfMemory && rowCount >= baseRowCount && wordCount > maxWordCount / 16;
    return isUseless || (double) (wordCount * Long.SIZE) < MIN_BITS_PER_KEY * (double) rowCount
        ? 0
        : (int) wordCount;
  }

  /** Folds and evicts filters, and returns the loads that then fit. */
  List<MetadataLoad> rebalance(List<RunPartition> partitions) {
    List<Plan> plans = new ArrayList<>();
    for (RunPartition partition : partitions) {
      List<Run> runs = partition.getRuns();
      int baseStart = RunLists.findBaseStart(runs);
      for (int i = 0; i < runs.size(); i++) {
        if (runs.get(i).getDescriptor().filterWordCount() > 0) {
          plans.add(new Plan(partition, runs.get(i), i >= baseStart));
        }
      }
    }
    shrinkPlans(plans);
    isShortOfMemory = plans.stream().anyMatch(plan -> !plan.isBase && plan.foldCount > 0);
    plans.forEach(plan -> plan.run.shrinkFilter(plan.foldCount));
    // Before the loads, so that the row cache starts to free memory for them.
    memory.getFilters().reportUsage(plans.stream().mapToLong(Plan::getByteCount).sum());
    return plans.stream()
        .filter(plan -> plan.foldCount < plan.run.getFilterFoldCount())
        .map(
            plan ->
                new MetadataLoad(
                    plan.partition,
                    plan.run,
                    plan.run.getFilterBytes(0),
                    () -> plan.run.loadFilter(plan.foldCount)))
        .toList();
  }

  private void shrinkPlans(List<Plan> plans) {
    long excessBytes =
        plans.stream().mapToLong(Plan::getByteCount).sum() - memory.getFilterLimitBytes();
    // The upper half of the account saves more reads as row cache than as filters of bases.
    long upperHalfBytes = memory.getFilterLimitBytes() / 2;
    if (excessBytes + upperHalfBytes <= 0) {
      return;
    }
    var cheapestFirst = new PriorityQueue<Plan>(Comparator.comparingDouble(plan -> plan.cost));
    plans.forEach(Plan::updateCost);
    cheapestFirst.addAll(plans);
    while (excessBytes + upperHalfBytes > 0 && !cheapestFirst.isEmpty()) {
      Plan plan = cheapestFirst.remove();
      if (excessBytes <= 0 && !plan.isBase) {
        continue;
      }
      excessBytes -= plan.getByteCount();
      plan.foldCount = plan.getNextFoldCount();
      excessBytes += plan.getByteCount();
      if (plan.foldCount != Run.NO_FILTER) {
        plan.updateCost();
        cheapestFirst.add(plan);
      }
    }
  }
}
