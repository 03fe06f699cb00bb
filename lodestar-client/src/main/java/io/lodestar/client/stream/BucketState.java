package io.lodestar.client.stream;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.history.OffsetRange;
import org.jspecify.annotations.Nullable;

/** A stream's progress in one bucket, which at any time has one source: a flow, history or none. */
final class BucketState {
  static final long NO_EPOCH = -1;

  final int bucket;
  final long endOffset;

  /** The first offset that is not yet in the delivery queue. */
  long nextOffset;

  @Nullable Flow flow;

  /** The offsets below this are read from cold history. */
  long historyEndOffset;

  long epoch = NO_EPOCH;

  /** The attempts to find a leader since one last served the bucket, and when they began. */
  int failureCount;

  long firstFailureNanos;
  long retryNanos;

  BucketState(OffsetRange range) {
    bucket = range.bucket();
    nextOffset = range.startOffset();
    endOffset = range.endOffset();
  }

  boolean isInHistory() {
    return nextOffset < historyEndOffset;
  }

  /**
   * Adopts the leader's epoch. A new epoch may have reassigned the offsets from {@code
   * epochStartOffset} on, so a reader that has seen any of them cannot continue.
   */
  void adoptEpoch(long newEpoch, long epochStartOffset) {
    boolean isSafe =
        epoch == NO_EPOCH
            || newEpoch == epoch
            || (newEpoch == epoch + 1 && nextOffset <= epochStartOffset);
    if (!isSafe) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "bucket %d was recovered after the loss of replicas, and its changes from offset %d on"
                  + " may differ from those already read; the stream was at offset %d",
              bucket, epochStartOffset, nextOffset));
    }
    epoch = newEpoch;
  }
}
