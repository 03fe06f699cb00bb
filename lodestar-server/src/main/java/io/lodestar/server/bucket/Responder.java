package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRun;

/** The way back to the client that sent a request. */
public interface Responder {
  /**
   * Returns the {@link FrameType#RESPONSE} frame to append one response to. It is sent before the
   * loop sleeps.
   */
  ByteWriter getFrame();

  /**
   * Like {@link #getFrame}, but the frame may wait for the results of the shard's other buckets.
   */
  ByteWriter getResultFrame();

  /** Frees the credit of a run that a bucket was given. Called once, with its last response. */
  void finishRun(WriteRun run);

  /** Like {@link #finishRun}, for a lookup. */
  void finishLookup(long groupId, int cost);

  /** Refuses and finishes a run. */
  default void refuseRun(WriteRun run, Refusal refusal, long detail, String message) {
    Responses.writeWriteRefusal(getFrame(), run, refusal, detail, message);
    finishRun(run);
  }

  /** Returns whether the client has too many unread responses to be sent a row now. */
  boolean isCongested();

  /**
   * Runs {@code task} once the congestion ends or the connection closes. If that takes too long, it
   * runs {@code onTimeout} instead, which must free the request's credit for other clients.
   */
  void runWhenDrained(Runnable task, Runnable onTimeout);
}
