package io.lodestar.flink.source;

import java.util.UUID;
import org.apache.flink.api.connector.source.SourceSplit;

/**
 * The read position in one bucket.
 *
 * <p>Below {@code snapshotEndOffset}, {@code position} is the least version of the snapshot's rows
 * still to be emitted, which a scan returns in version order. From there on it is the offset of the
 * next change. So one number resumes either phase exactly.
 */
public record BucketSplit(UUID tableUuid, int bucket, long position, long snapshotEndOffset)
    implements SourceSplit {
  @Override
  public String splitId() {
    return formatSplitId(bucket);
  }

  static String formatSplitId(int bucket) {
    return Integer.toString(bucket);
  }

  BucketSplit withPosition(long newPosition) {
    return new BucketSplit(tableUuid, bucket, newPosition, snapshotEndOffset);
  }

  boolean isInSnapshot() {
    return position < snapshotEndOffset;
  }
}
