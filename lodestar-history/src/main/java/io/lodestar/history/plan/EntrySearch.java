package io.lodestar.history.plan;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the entries of many ranges segment by segment, and so reads each index and each frontier at
 * most once, whatever the size of the cache. Blocks.
 */
final class EntrySearch {
  private final TableStore store;
  private final Head head;
  private final SegmentSearch search;
  private final List<OffsetRange> ranges;
  private final int maxCount;
  private final List<List<SegmentIndex.Entry>> entriesByRange = new ArrayList<>();

  /** By segment index, the frontier's offset for each of {@link #ranges}. */
  private final Map<Integer, long[]> endOffsetsBySegment = new HashMap<>();

  /** By segment index, the indexes of the ranges that continue there. */
  private final TreeMap<Integer, List<Integer>> waitingRanges = new TreeMap<>();

  /** Finds at most {@code maxCount} entries for each of {@code ranges}. */
  EntrySearch(
      TableStore store, Head head, SegmentSearch search, List<OffsetRange> ranges, int maxCount) {
    this.store = store;
    this.head = head;
    this.search = search;
    this.ranges = ranges;
    this.maxCount = maxCount;
  }

  /** Omits the ranges that follow the first {@code maxTotalCount} entries. */
  List<List<SegmentIndex.Entry>> findEntries(int maxTotalCount) {
    for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
      entriesByRange.add(new ArrayList<>());
      enqueueRange(rangeIndex, 0);
    }
    while (!waitingRanges.isEmpty()) {
      Map.Entry<Integer, List<Integer>> next = waitingRanges.pollFirstEntry();
      next.getValue().removeIf(rangeIndex -> rangeIndex >= entriesByRange.size());
      if (!next.getValue().isEmpty()) {
        SegmentIndex index = store.readIndex(head.segments().get(next.getKey()));
        for (int rangeIndex : next.getValue()) {
          addEntries(rangeIndex, index);
          enqueueRange(rangeIndex, next.getKey() + 1);
        }
        omitRangesAfter(maxTotalCount);
      }
    }
    return entriesByRange;
  }

  private void enqueueRange(int rangeIndex, int minSegmentIndex) {
    if (isComplete(rangeIndex)) {
      return;
    }
    long offset = getNextOffset(rangeIndex);
    int segmentIndex =
        search.findSegmentIndex(
            SegmentSearch.Target.ofChange(ranges.get(rangeIndex).bucket(), offset),
            index ->
                index >= minSegmentIndex
                    && endOffsetsBySegment.computeIfAbsent(index, this::readEndOffsets)[rangeIndex]
                        > offset);
    checkFound(segmentIndex < head.segments().size(), rangeIndex);
    waitingRanges.computeIfAbsent(segmentIndex, _ -> new ArrayList<>()).add(rangeIndex);
  }

  private long[] readEndOffsets(int segmentIndex) {
    long[] offsets = store.readFrontier(head.segments().get(segmentIndex)).offsets();
    return ranges.stream().mapToLong(range -> offsets[range.bucket()]).toArray();
  }

  private void addEntries(int rangeIndex, SegmentIndex index) {
    long startOffset = getNextOffset(rangeIndex);
    for (SegmentIndex.Entry entry : index.getEntries(ranges.get(rangeIndex).bucket())) {
      long offset = getNextOffset(rangeIndex);
      if (entry.range().startOffset() <= offset
          && entry.range().endOffset() > offset
          && !isComplete(rangeIndex)) {
        entriesByRange.get(rangeIndex).add(entry);
      }
    }
    checkFound(getNextOffset(rangeIndex) > startOffset, rangeIndex);
  }

  private void omitRangesAfter(int maxTotalCount) {
    int rangeCount = 0;
    for (long totalCount = 0;
        rangeCount < entriesByRange.size() && totalCount < maxTotalCount;
        rangeCount++) {
      totalCount += entriesByRange.get(rangeCount).size();
    }
    entriesByRange.subList(rangeCount, entriesByRange.size()).clear();
  }

  private long getNextOffset(int rangeIndex) {
    List<SegmentIndex.Entry> entries = entriesByRange.get(rangeIndex);
    return entries.isEmpty()
        ? ranges.get(rangeIndex).startOffset()
        : entries.getLast().range().endOffset();
  }

  private boolean isComplete(int rangeIndex) {
    OffsetRange range = ranges.get(rangeIndex);
    return entriesByRange.get(rangeIndex).size() >= maxCount
        || getNextOffset(rangeIndex)
            >= Math.min(range.endOffset(), head.tiered().offsets()[range.bucket()]);
  }

  private void checkFound(boolean isFound, int rangeIndex) {
    checkState(
        isFound,
        "commit %s of table '%s' has no file for offset %s of bucket %s",
        head.sequence(),
        head.table().name(),
        getNextOffset(rangeIndex),
        ranges.get(rangeIndex).bucket());
  }
}
