package io.lodestar.server.shard;

import io.lodestar.core.runtime.Connection;

/**
 * Serves some frame types on a shard's connections, such as those of streams. Runs on the shard's
 * loop.
 */
public interface FrameHandler {
  /** Handles a frame of one of the registered types. See {@link ConnectionListener#onFrame}. */
  void onFrame(Connection connection, byte[] frame);

  /** Called for every connection of the shard, also for those that never sent such a frame. */
  default void onWritable(Connection connection) {}

  /** Called for every connection of the shard, also for those that never sent such a frame. */
  default void onClose(Connection connection) {}
}
