package io.lodestar.client.internal.stream;

import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.TermLog;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The terms that wrote the changes that a stream reads. The client's event loop records them before
 * it queues those changes, and any thread may look them up.
 */
final class StreamTerms {
  private final long[] startOffsets;
  private final int[] startTerms;
  private final AtomicReferenceArray<TermLog> logs;
  private final AtomicLongArray tieredOffsets;

  StreamTerms(TablePosition start, int bucketCount) {
    startOffsets = new long[bucketCount];
    startTerms = new int[bucketCount];
    logs = new AtomicReferenceArray<>(bucketCount);
    tieredOffsets = new AtomicLongArray(bucketCount);
    for (int bucket : start.getBuckets()) {
      startOffsets[bucket] = start.getOffset(bucket);
      startTerms[bucket] = start.getTerms().getOrDefault(bucket, TermLog.UNKNOWN);
      logs.set(bucket, TermLog.EMPTY);
    }
  }

  /** Returns the term of the change before {@code offset}, which the stream has reached. */
  int findTerm(int bucket, long offset) {
    int startTerm = offset == startOffsets[bucket] ? startTerms[bucket] : TermLog.UNKNOWN;
    int term = TermLog.isKnown(startTerm) ? startTerm : logs.get(bucket).findId(offset);
    if (TermLog.isKnown(term)) {
      return term;
    }
    return offset <= tieredOffsets.get(bucket) ? TermLog.PUBLISHED : startTerm;
  }

  /** Throws if {@code term} covers the last change of {@code state}, and another term wrote it. */
  void addTerm(BucketState state, TermLog.Term term) {
    if (term.startOffset() < state.nextOffset) {
      PositionVerifier.checkTerm(
          state.bucket, state.nextOffset, findTerm(state.bucket, state.nextOffset), term.id());
    }
    logs.set(state.bucket, logs.get(state.bucket).withTerm(term));
  }

  void setTieredOffset(int bucket, long offset) {
    tieredOffsets.set(bucket, offset);
  }
}
