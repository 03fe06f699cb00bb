package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.protocol.WriteRun;
import org.jspecify.annotations.Nullable;

/** A run between its arrival at a leader and its response. */
final class PendingRun {
  final Responder responder;
  final long startNanos;
  WriteRun run;

  /** Null until the run is admitted. */
  SessionOverlay.@Nullable ActiveSession session;

  /** The sequence of the next write to evaluate, and its position in the frame. */
  long sequence;

  int position;

  /** The end of the writes whose disk reads have been started. */
  int prefetchPosition;

  PendingRun(Responder responder, WriteRun run, long startNanos) {
    this.responder = responder;
    this.run = run;
    this.startNanos = startNanos;
    sequence = run.firstSequence();
    position = run.operationsOffset();
  }

  /** Points {@code reader} at the sized writes from {@code startPosition} on. */
  void wrapWrites(ByteReader reader, int startPosition) {
    reader.wrap(run.frame(), startPosition, getEndPosition() - startPosition);
  }

  /** Loads a typical run's writes into the CPU cache, and returns a sum of them. */
  long touchWrites() {
    byte[] frame = run.frame();
    int last = getEndPosition() - 1;
    // A run without writes still follows its header.
    int first = Math.min(position, last);
    return (long) frame[first]
        + frame[Math.min(first + 64, last)]
        + frame[Math.min(first + 128, last)]
        + frame[Math.min(first + 192, last)];
  }

  private int getEndPosition() {
    return run.operationsOffset() + run.operationsLength();
  }
}
