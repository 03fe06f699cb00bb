package io.lodestar.core.runtime;

import org.jspecify.annotations.Nullable;

/** Receives the events of one connection, on its event loop. */
public interface ConnectionListener {
  /**
   * Handles a non-empty frame, which the listener may retain. If this throws {@link
   * io.lodestar.core.bytes.MalformedDataException}, the transport reports the cause to the other
   * side and closes the connection.
   */
  void onFrame(Connection connection, byte[] frame);

  /** Called when {@link Connection#isWritable} turns true again. */
  default void onWritable(Connection connection) {}

  /** Called once, last. {@code cause} is null after an orderly close by either side. */
  void onClose(Connection connection, @Nullable Throwable cause);
}
