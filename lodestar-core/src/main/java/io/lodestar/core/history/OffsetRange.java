package io.lodestar.core.history;

import static com.google.common.base.Preconditions.checkArgument;

/** The changes of {@code bucket} with offsets in {@code [startOffset, endOffset)}. */
public record OffsetRange(int bucket, long startOffset, long endOffset) {
  public OffsetRange {
    checkArgument(bucket >= 0, "bucket=%s is negative", bucket);
    checkArgument(
        startOffset >= 0 && startOffset <= endOffset,
        "startOffset=%s is outside 0..endOffset=%s",
        startOffset,
        endOffset);
  }

  /** Returns the number of changes. */
  public long countChanges() {
    return endOffset - startOffset;
  }
}
