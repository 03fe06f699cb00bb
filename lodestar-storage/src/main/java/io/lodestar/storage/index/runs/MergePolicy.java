package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CacheCoverage;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Chooses consecutive runs of a bucket to merge. The oldest run is the base. Newer runs merge in
 * tiers of similar size, and into the base once they reach a fraction of it, which bounds the space
 * of overwritten rows and the memory of filters. A fully cached bucket is merged only as a last
 * resort, because no lookup reads its runs and flushes supersede them. Sizes are those of the
 * decoded rows, so that compression changes no decision.
 */
final class MergePolicy {
  private static final int TIER_RUN_COUNT = 8;

  /** All runs below this length are in one tier. */
  private static final long MIN_TIER_LENGTH = 64 << 10;

  /** A small base trades space for fewer rewrites; a large one does the opposite. */
  private static final long LARGE_BASE_LENGTH = 1L << 30;

  private static final double SMALL_BASE_GROWTH = 1.0;
  private static final double LARGE_BASE_GROWTH = 0.25;

  /** A file above this length is vacated when less than a quarter of it is live. */
  private static final long MIN_SPARSE_FILE_LENGTH = 256 << 10;

  /** Twice what the runs of a fully cached bucket take while all buckets are equally busy. */
  private static final int MAX_CACHED_SPACE_AMPLIFICATION = 8;

  private static final double MAX_SCARCE_SPACE_AMPLIFICATION = 1.5;
  private static final int MAX_CACHED_RUN_COUNT = 48;

  private MergePolicy() {}

  /**
   * Returns the runs to merge, none of which is being merged, or an empty list.
   *
   * @param isSpaceScarce whether to merge a cached bucket early, while the output still fits
   * @param maxLength the total length of the longest merge that can start
   */
  static List<Run> chooseRuns(
      RunPartition partition, List<Run> newestFirst, boolean isSpaceScarce, long maxLength) {
    double maxAmplification =
        isSpaceScarce ? MAX_SCARCE_SPACE_AMPLIFICATION : MAX_CACHED_SPACE_AMPLIFICATION;
    int idleCount = 0;
    while (idleCount < newestFirst.size() && !newestFirst.get(idleCount).isMerging) {
      idleCount++;
    }
    CacheCoverage coverage = partition.coverage;
    long rowLength = RunLists.getRowLength(newestFirst);
    int depth = RunLists.getDepth(newestFirst);
    if (idleCount == newestFirst.size()
        && partition.isFullMergeRequested
        && Merge.getLength(newestFirst) <= maxLength) {
      return newestFirst;
    }
    if (idleCount == newestFirst.size() && depth >= 2) {
      boolean hasExcessData =
          rowLength >= MIN_TIER_LENGTH
              && (coverage.isPartial()
                  ? hasOutgrownBase(partition.getGroupId(), newestFirst)
                  : (long) (rowLength / maxAmplification) > coverage.liveLength());
      // The range run of a repair divides the tiers, and only a merge of all runs removes it.
      boolean hasDividedTiers =
          depth > MAX_CACHED_RUN_COUNT
              && !RunLists.listRanges(newestFirst.subList(0, depth - 1)).isEmpty();
      if ((hasExcessData || hasDividedTiers) && Merge.getLength(newestFirst) <= maxLength) {
        return newestFirst;
      }
    }
    // Tiny runs cost more in the manifest than in a merge.
    boolean mergesTiers =
        coverage.isPartial() || depth > Math.min(MAX_CACHED_RUN_COUNT, rowLength / MIN_TIER_LENGTH);
    List<Run> idleRuns = newestFirst.subList(0, idleCount);
    for (int start = 0; mergesTiers && start + TIER_RUN_COUNT <= idleCount; start++) {
      int end = findTierEnd(idleRuns, start);
      if (end - start >= TIER_RUN_COUNT) {
        while (Merge.getLength(idleRuns.subList(start, end)) > maxLength) {
          end--;
        }
        if (end - start >= (hasExcessRuns(newestFirst) ? 2 : TIER_RUN_COUNT)) {
          return idleRuns.subList(start, end);
        }
      }
    }
    for (Run run : idleRuns) {
      RunFile file = run.getFile();
      if (run.getRange() == null
          && Merge.getLength(List.of(run)) <= maxLength
          && (file.mustBeVacated
              || (file.getLength() > MIN_SPARSE_FILE_LENGTH
                  && 4 * file.getLiveLength() < file.getLength()))) {
        return List.of(run);
      }
    }
    // Last, because every bucket waits for its conversion at once, on a large node for days.
    return idleCount == newestFirst.size()
            && hasLegacyRun(newestFirst)
            && Merge.getLength(newestFirst) <= maxLength
        ? newestFirst
        : List.of();
  }

  /** Returns whether any merge is better than waiting for the most efficient one. */
  static boolean hasExcessRuns(List<Run> newestFirst) {
    return RunLists.getDepth(newestFirst) > MAX_CACHED_RUN_COUNT;
  }

  /**
   * Returns how urgently a bucket needs merges. It reaches 1 with too many runs, or when the newer
   * runs are twice as long as what starts a merge into the base.
   *
   * @param spaceBacklog counts only for a cached bucket; a half-full disk is normal for the others
   */
  static double computeBacklog(RunPartition partition, List<Run> newestFirst, double spaceBacklog) {
    int depth = RunLists.getDepth(newestFirst);
    if (depth == 0) {
      return 0;
    }
    if (!partition.coverage.isPartial()) {
      return Math.max(spaceBacklog, (double) depth / MAX_CACHED_RUN_COUNT - 1);
    }
    long baseLength = RunLists.getRowLength(RunLists.getBase(newestFirst));
    double maxNewerLength = Math.max(MIN_TIER_LENGTH, getGrowth(baseLength) * baseLength);
    return Math.max(
        (double) (depth - TIER_RUN_COUNT) / (MAX_CACHED_RUN_COUNT - TIER_RUN_COUNT),
        (double) (RunLists.getRowLength(newestFirst) - baseLength) / maxNewerLength - 1);
  }

  private static boolean hasLegacyRun(List<Run> runs) {
    return runs.stream().anyMatch(run -> run.getDescriptor().isLegacy());
  }

  private static double getGrowth(long baseLength) {
    return baseLength < LARGE_BASE_LENGTH ? SMALL_BASE_GROWTH : LARGE_BASE_GROWTH;
  }

  private static boolean hasOutgrownBase(long groupId, List<Run> newestFirst) {

    List<Run> base = RunLists.getBase(newestFirst);
    List<Run> newerRuns = newestFirst.subList(0, newestFirst.size() - base.size());
    long baseLength = RunLists.getRowLength(base);
    long baseFileId = base.getLast().getDescriptor().fileId();

    // Buckets grow at the same rate. The jitter keeps them from all merging after the same flush.
    double jitter = 0.6 + 0.6 * (HashCommon.murmurHash3(groupId + baseFileId) & 0xff) / 255;
    double growth = jitter * getGrowth(baseLength);
    // Tombstones are short, so the row count is what reveals mass deletion.
    return RunLists.getRowLength(newerRuns) >= growth * baseLength
        || RunLists.countRows(newerRuns) >= growth * RunLists.countRows(base);
  }

  private static int findTierEnd(List<Run> runs, int start) {
    long maxLength = Math.max(runs.get(start).getDescriptor().getRowLength(), MIN_TIER_LENGTH);
    int end = start;
    while (end < runs.size()
        && runs.get(end).getRange() == null
        && runs.get(end).getDescriptor().getRowLength() <= 2 * maxLength) {
      end++;
    }
    return end;
  }
}
