package io.lodestar.client.internal.stream;

import io.lodestar.core.history.OffsetRange;
import org.jspecify.annotations.Nullable;

/** A stream's progress in one bucket, which at any time has one source: a flow, history or none. */
final class BucketState {

  final int bucket;
  final long endOffset;

  /** The first offset that is not yet in the delivery queue. */
  long nextOffset;

  @Nullable Flow flow;

  /** The offsets below this are read from cold history. */
  long historyEndOffset;

  /** Set while the bucket waits for {@link StreamEpochs#verifyWithLeaders}. */
  boolean verifying;

  /** The attempts to find a leader since one last served the bucket, and when they began. */
  int failureCount;

  long firstFailureNanos;
  long retryNanos;

  /** Whether the last attempt met a silent endpoint. */
  boolean skippedEndpoint;

  /** Set from a failure of the replica in the client's rack until the next attempt to use it. */
  boolean avoidsRack;

  BucketState(OffsetRange range) {
    bucket = range.bucket();
    nextOffset = range.startOffset();
    endOffset = range.endOffset();
  }

  boolean isInHistory() {
    return nextOffset < historyEndOffset;
  }
}
