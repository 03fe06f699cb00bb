package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.VersionRange;
import java.util.List;

/**
 * Everything that determines the rows of one bucket after the changes below {@code endOffset}.
 *
 * @param base contiguous slices with the rows that were live at {@code baseEndOffset}; empty if
 *     there were none
 * @param changes contiguous changelog slices from {@code baseEndOffset}. If they end before {@code
 *     endOffset}, the rest is read from the hot log.
 */
public record BucketHistory(
    int bucket, List<FileSlice> base, long baseEndOffset, List<FileSlice> changes, long endOffset) {
  public BucketHistory {
    SliceOrder.checkContiguous(base);
    SliceOrder.checkContiguous(changes);
    checkArgument(
        base.isEmpty() || base.get(base.size() - 1).endOffset() == baseEndOffset,
        "the base of bucket %s does not end at baseEndOffset=%s",
        bucket,
        baseEndOffset);
    checkArgument(
        changes.isEmpty() || changes.get(0).startOffset() == baseEndOffset,
        "the changes of bucket %s do not start at baseEndOffset=%s",
        bucket,
        baseEndOffset);
    checkArgument(
        getEndOffset(changes, baseEndOffset) <= endOffset,
        "the files of bucket %s extend beyond endOffset=%s",
        bucket,
        endOffset);
  }

  public VersionRange getAllRows() {
    return VersionRange.ofAllRows(bucket, endOffset);
  }

  /** Returns where the files end, and the changes from the hot log begin. */
  public long getColdEndOffset() {
    return getEndOffset(changes, baseEndOffset);
  }

  private static long getEndOffset(List<FileSlice> changes, long baseEndOffset) {
    return changes.isEmpty() ? baseEndOffset : changes.get(changes.size() - 1).endOffset();
  }
}
