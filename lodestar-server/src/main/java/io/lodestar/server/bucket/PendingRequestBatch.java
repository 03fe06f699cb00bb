package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.protocol.TransactionPart;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.server.bucket.idempotency.KeySearch;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionOverlay;
import io.lodestar.server.bucket.transaction.Seniority;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request batch between its arrival at a leader and its response. */
final class PendingRequestBatch {
  /**
   * In an overload reads start just before the deadline, and without this most would be wasted. It
   * exceeds the time for which reads run ahead of evaluation.
   */
  private static final long READ_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  final WriteRequestBatch batch;

  /** Replaced once a wait for a transaction frees the batch's credit. */
  Responder responder;

  /** Empty unless it is a transaction. */
  List<TransactionPart> parts = List.of();

  /** Null unless a write has waited for a transaction. That write has {@link #blockedSequence}. */
  @Nullable Seniority seniority;

  long blockedSequence;

  /** Null until the request batch is admitted. */
  SessionOverlay.@Nullable ActiveSession session;

  /** The sequence of the next write to evaluate, and its position in the frame. */
  long sequence;

  int position;

  /** The end of the writes whose disk reads have been started. */
  int prefetchPosition;

  /** For a traced request batch, what {@link RowWaitTimer} showed at its arrival. */
  long rowWaitNanosAtArrival;

  /** The end of the last write that has cost a disk read. */
  int readEndPosition;

  private @Nullable KeySearch keySearch;

  PendingRequestBatch(Responder responder, WriteRequestBatch batch) {
    this.responder = responder;
    this.batch = batch;

    sequence = batch.firstSequence();
    position = batch.operationsOffset();
  }

  /** Returns whether the next write must not be evaluated. An admitted key needs its result. */
  boolean isExpired(long nowNanos) {
    return (session == null || !batch.hasIdempotencyKey())
        && batch.isExpired(position < readEndPosition ? nowNanos - READ_GRACE_NANOS : nowNanos);
  }

  /** Returns the search for the batch's idempotency key, which outlasts its waits. */
  KeySearch getKeySearch() {
    if (keySearch == null) {
      keySearch = new KeySearch(batch.sessionId(), batch.sessionStamp());
    }
    return keySearch;
  }

  /** Points {@code reader} at the sized writes from {@code startPosition} on. */
  void wrapWrites(ByteReader reader, int startPosition) {
    reader.wrap(batch.frame(), startPosition, getEndPosition() - startPosition);
  }

  /** Loads a typical batch's writes into the CPU cache, and returns a sum of them. */
  long touchWrites() {
    byte[] frame = batch.frame();
    int last = getEndPosition() - 1;
    // A request batch without writes still follows its header.
    int first = Math.min(position, last);
    return (long) frame[first]
        + frame[Math.min(first + 64, last)]
        + frame[Math.min(first + 128, last)]
        + frame[Math.min(first + 192, last)];
  }

  private int getEndPosition() {
    return batch.operationsOffset() + batch.operationsLength();
  }
}
