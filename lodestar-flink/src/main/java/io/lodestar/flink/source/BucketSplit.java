package io.lodestar.flink.source;

import static java.util.stream.Collectors.toMap;

import io.lodestar.client.stream.TablePosition;
import java.io.Serializable;
import java.util.Collection;
import java.util.UUID;
import org.apache.flink.api.connector.source.SourceSplit;

/**
 * The read position in one bucket.
 *
 * <p>Below {@code snapshotEndOffset}, {@code position} is the least version of the snapshot's rows
 * still to be emitted, which a scan returns in version order. From there on it is the offset of the
 * next change. So one number resumes either phase exactly.
 *
 * @param epoch the bucket's epoch in which both offsets were valid
 * @param term that of the change before the stream's start, as in {@link TablePosition#getTerms}
 * @param startOffset the least version that the source has emitted, or 0 after a snapshot
 */
public record BucketSplit(
    UUID tableUuid,
    int bucket,
    int epoch,
    int term,
    long position,
    long snapshotEndOffset,
    long startOffset)
    implements SourceSplit, Serializable {
  @Override
  public String splitId() {
    return formatSplitId(bucket);
  }

  static String formatSplitId(int bucket) {
    return Integer.toString(bucket);
  }

  BucketSplit withPosition(int newEpoch, int newTerm, long newPosition) {
    return new BucketSplit(
        tableUuid, bucket, newEpoch, newTerm, newPosition, snapshotEndOffset, startOffset);
  }

  /** Returns where the streams of {@code splits}, all of one table, continue. */
  static TablePosition getStreamStart(Collection<BucketSplit> splits) {
    return TablePosition.of(
            splits.iterator().next().tableUuid(),
            splits.stream()
                .collect(
                    toMap(
                        BucketSplit::bucket,
                        split -> Math.max(split.position, split.snapshotEndOffset))),
            splits.stream().collect(toMap(BucketSplit::bucket, BucketSplit::epoch)))
        .withTerms(splits.stream().collect(toMap(BucketSplit::bucket, BucketSplit::term)));
  }

  boolean isInSnapshot() {
    return position < snapshotEndOffset;
  }
}
