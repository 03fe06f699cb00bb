package io.lodestar.history.metadata;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A rewrite of adjacent {@code segments} that is in progress. The head records it, so that any
 * controller leader can continue it. For a segment that borrows files, the rewrite is a copy. Until
 * it ends, no commit merges or removes those segments.
 *
 * @param stamp the commit that started it, or 0 before that. Its files have this stamp.
 * @param outputLevel the {@link Segment#compactionLevel} of the result
 */
public record Compaction(long stamp, List<Segment> segments, int outputLevel) {
  /** Returns the index names of the segments of {@code compactions}. */
  public static Set<String> listPinnedIndexes(List<Compaction> compactions) {
    return compactions.stream()
        .flatMap(compaction -> compaction.segments().stream())
        .map(Segment::index)
        .collect(Collectors.toSet());
  }
}
