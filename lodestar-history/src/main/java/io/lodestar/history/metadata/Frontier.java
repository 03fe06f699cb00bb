package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * A position in every bucket of a table. The arrays are indexed by bucket and never modified.
 *
 * @param offsets exclusive end offsets
 * @param timestamps the timestamp of the change before each offset, or 0
 */
public record Frontier(long[] offsets, long[] timestamps) {
  public static Frontier createEmpty(int bucketCount) {
    return new Frontier(new long[bucketCount], new long[bucketCount]);
  }

  /** Returns the position after {@code files}, whose ranges must continue this one in order. */
  public Frontier advance(List<ChangelogFile> files) {
    long[] newOffsets = offsets.clone();
    long[] newTimestamps = timestamps.clone();
    for (ChangelogFile file : files) {
      for (FileRange range : file.ranges()) {
        checkArgument(
            range.startOffset() == newOffsets[range.bucket()],
            "%s of %s does not start at the bucket's end offset %s",
            range,
            file.name(),
            newOffsets[range.bucket()]);
        newOffsets[range.bucket()] = range.endOffset();
        newTimestamps[range.bucket()] = range.maxTimestamp();
      }
    }
    return new Frontier(newOffsets, newTimestamps);
  }
}
