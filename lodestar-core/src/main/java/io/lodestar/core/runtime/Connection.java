package io.lodestar.core.runtime;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.security.Caller;

/** One side of a connection, used only on its event loop. Frames arrive in order or not at all. */
public interface Connection {
  /**
   * Copies a frame to the send queue, which is flushed before the loop sleeps. The caller may reuse
   * {@code frame} at once. Does nothing on a closed connection.
   */
  void send(byte[] frame, int offset, int length);

  default void send(ByteWriter frame) {
    send(frame.getArray(), 0, frame.getLength());
  }

  /** Returns false while the send queue is above its high-water mark, or once closed. */
  boolean isWritable();

  /**
   * Returns whether TCP is resending lost packets, or false if that is unknown. Unlike a delay, it
   * shows congestion of the network, and not a busy process. It may cost a system call.
   */
  default boolean isRecoveringFromLoss() {
    return false;
  }

  /** Stops or resumes the delivery of frames, which pushes back on the sender. */
  void setReading(boolean reading);

  /** Returns who opened an inbound connection. A transport without authentication trusts all. */
  default Caller getCaller() {
    return Caller.UNRESTRICTED;
  }

  /** Closes after sending the queued frames. {@link ConnectionListener#onClose} follows later. */
  void close();
}
