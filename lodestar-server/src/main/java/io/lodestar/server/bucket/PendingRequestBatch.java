package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionOverlay;
import org.jspecify.annotations.Nullable;

/** A request batch between its arrival at a leader and its response. */
final class PendingRequestBatch {
  final Responder responder;
  final long startNanos;
  WriteRequestBatch batch;

  /** Null until the request batch is admitted. */
  SessionOverlay.@Nullable ActiveSession session;

  /** The sequence of the next write to evaluate, and its position in the frame. */
  long sequence;

  int position;

  /** The end of the writes whose disk reads have been started. */
  int prefetchPosition;

  PendingRequestBatch(Responder responder, WriteRequestBatch batch, long startNanos) {
    this.responder = responder;
    this.batch = batch;
    this.startNanos = startNanos;
    sequence = batch.firstSequence();
    position = batch.operationsOffset();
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
