package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.runtime.Connection;

/** A connection that carries the frames of other senders too, with which a frame can wait to go. */
interface DeferringConnection extends Connection {
  /**
   * Sends {@code frame} with the next frame that does not wait, and at the latest {@code
   * intervalNanos} after the previous one.
   */
  void sendDeferred(ByteWriter frame, long intervalNanos);
}
