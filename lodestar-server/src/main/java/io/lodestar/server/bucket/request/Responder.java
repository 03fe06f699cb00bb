package io.lodestar.server.bucket.request;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import org.jspecify.annotations.Nullable;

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

  /**
   * Frees the credit of a request batch that a bucket was given. Called once, with its last
   * response.
   */
  void finishBatch(WriteRequestBatch batch);

  /** Like {@link #finishBatch}, for a lookup. */
  void finishLookup(long groupId, int cost);

  /** Returns null unless the request is traced. */
  default @Nullable RequestTrace getTrace() {
    return null;
  }

  /** Ends a stage of the request now, if it is traced. */
  default void endStage(RequestStage stage) {}

  /** Refuses and finishes a request batch. */
  default void refuseBatch(WriteRequestBatch batch, Refusal refusal, long detail, String message) {
    Responses.writeWriteRefusal(getFrame(), batch, refusal, detail, message);
    finishBatch(batch);
  }

  /** Returns whether the disk reads of the client's requests yield to those of other clients. */
  boolean isLowPriority();

  /** Returns whether the client has too many unread responses to be sent a row now. */
  boolean isCongested();

  /**
   * Runs {@code task} once the congestion ends or the connection closes. If that takes too long, it
   * runs {@code onTimeout} instead, which must free the request's credit for other clients.
   */
  void runWhenDrained(Runnable task, Runnable onTimeout);
}
