package io.lodestar.history.commit;

import io.lodestar.history.Retention;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Segment;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Chooses the segments whose range indexes and manifests a commit joins, which rewrites no data.
 *
 * <p>Eight adjacent segments of one level become one of the next level. That keeps the segment
 * count logarithmic in the number of commits, plus one segment for each {@link #MAX_FILE_COUNT}
 * files or so. Segments that await another compaction, or a restore's copy, stay separate.
 */
public final class SegmentMergePolicy {
  private static final int FAN_IN = 8;
  private static final int MAX_FILE_COUNT = 25_000;
  private static final int MAX_RANGE_COUNT = 300_000;

  private SegmentMergePolicy() {}

  /**
   * Applies the merges that are due to {@code segments}, in place.
   *
   * @param merger joins two or more segments into one with the level of the first
   */
  public static void mergeSegments(
      List<Segment> segments,
      List<Compaction> compactions,
      Retention retention,
      Function<List<Segment>, Segment> merger) {
    Set<String> pinnedIndexes = Compaction.listPinnedIndexes(compactions);
    for (int start = findMergeableRun(segments, pinnedIndexes);
        start >= 0;
        start = findMergeableRun(segments, pinnedIndexes)) {
      int count = countWithinLimits(segments.subList(start, start + FAN_IN), retention);
      List<Segment> inputs = segments.subList(start, start + count);
      Segment merged = count == 1 ? inputs.getFirst() : merger.apply(inputs);
      inputs.clear();
      segments.add(start, merged.withLevel(merged.level() + 1));
    }
  }

  /** Returns the start of the oldest run of {@link #FAN_IN} like segments, or -1. */
  private static int findMergeableRun(List<Segment> segments, Set<String> pinnedIndexes) {
    int start = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      Segment first = segments.get(start);
      if (isFull(segment)
          || segment.compactionLevel() > 0
          || segment.borrowsFiles()
          || pinnedIndexes.contains(segment.index())) {
        start = index + 1;
      } else if (segment.level() != first.level() || segment.compacted() != first.compacted()) {
        start = index;
      } else if (index - start + 1 == FAN_IN) {
        return start;
      }
    }
    return -1;
  }

  /** Returns whether {@code segment} is too large to be merged. */
  public static boolean isFull(Segment segment) {
    return segment.rangeCount() > MAX_RANGE_COUNT / 2
        || segment.manifest().countFiles() > MAX_FILE_COUNT / 2;
  }

  private static int countWithinLimits(List<Segment> run, Retention retention) {
    int fileCount = 0;
    int rangeCount = 0;
    for (int count = 0; count < run.size(); count++) {
      Segment segment = run.get(count);
      fileCount += segment.manifest().countFiles();
      rangeCount += segment.rangeCount();
      long spanMicros = segment.maxTimestamp() - run.getFirst().minTimestamp();
      if (fileCount > MAX_FILE_COUNT
          || rangeCount > MAX_RANGE_COUNT
          || spanMicros > retention.getSegmentSpanMicros()) {
        return Math.max(count, 1);
      }
    }
    return run.size();
  }
}
