package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteWriter;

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

  /** Returns whether the client has too many unread responses to be sent a row now. */
  boolean isCongested();

  /** Runs {@code task} once the congestion ends or the connection closes. */
  void runWhenDrained(Runnable task);
}
