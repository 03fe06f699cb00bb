package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.parquet.BucketRange;

/** The changes {@code [startOffset, endOffset)} of one bucket in a changelog file. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record FileRange(
    int bucket, long startOffset, long endOffset, long minTimestamp, long maxTimestamp) {
  public FileRange {
    checkArgument(
        bucket >= 0 && startOffset >= 0 && startOffset < endOffset && minTimestamp <= maxTimestamp,
        "invalid range: bucket=%s, offsets %s..%s, timestamps %s..%s",
        bucket,
        startOffset,
        endOffset,
        minTimestamp,
        maxTimestamp);
  }

  public static FileRange of(BucketRange range) {
    return new FileRange(
        range.bucket(),
        range.startOffset(),
        range.endOffset(),
        range.minTimestampMicros(),
        range.maxTimestampMicros());
  }

  public OffsetRange toOffsetRange() {
    return new OffsetRange(bucket, startOffset, endOffset);
  }

  public long countChanges() {
    return endOffset - startOffset;
  }
}
