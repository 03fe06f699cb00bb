package io.lodestar.core.runtime;

import com.google.common.primitives.Bytes;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.security.Caller;
import io.lodestar.core.version.Agreement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One side of a connection, used only on its event loop. Frames arrive in order or not at all. */
public interface Connection {
  /**
   * How far TCP has come with the frames. Unlike a reply, it does not wait for the other process.
   *
   * @param acknowledgedByteCount the part of {@link #getSentByteCount} that the other side's
   *     machine has received
   * @param unsentByteCount the bytes below the send limit that TCP has not yet passed to the
   *     network
   */
  record SendProgress(long acknowledgedByteCount, long unsentByteCount) {}

  /** Handles frames like {@link ConnectionListener#onFrame}, but must not retain {@code buffer}. */
  interface BorrowingReceiver {
    void onFrame(byte[] buffer, int length);
  }

  /**
   * Lets the transport pass later frames to {@code receiver} instead of the listener, in buffers
   * that it reuses.
   */
  default void setBorrowingReceiver(BorrowingReceiver receiver) {}

  /**
   * Copies a frame to the send queue, which is flushed before the loop sleeps. The caller may reuse
   * {@code frame} at once. Does nothing on a closed connection.
   */
  void send(byte[] frame, int offset, int length);

  default void send(ByteWriter frame) {
    send(frame.getArray(), 0, frame.getLength());
  }

  /** Queues {@code frame} without copying it. Does nothing on a closed connection. */
  default void send(SharedFrame frame) {
    byte[] body = ((HeapFrame) frame).getBody();
    send(body, 0, body.length);
  }

  /** Concatenates {@code parts} into a frame for any connections of this event loop. */
  default SharedFrame newSharedFrame(List<byte[]> parts) {
    return new HeapFrame(Bytes.concat(parts.toArray(byte[][]::new)), () -> {});
  }

  /** Returns false while the send queue is above its high-water mark, or once closed. */
  boolean isWritable();

  /**
   * Returns whether the other side's machine has accepted the connection, and the handshake over
   * TLS has not ended. The transport closes the connection if that takes too long.
   */
  default boolean isTlsHandshakePending() {
    return false;
  }

  /** Returns the length of all frames that were passed to {@code send}, with their headers. */
  default long getSentByteCount() {
    return 0;
  }

  /**
   * Keeps the bytes beyond the first {@code byteCount} of {@link #getSentByteCount} in the send
   * queue, until the limit is raised or {@link #close} is called. {@link Long#MAX_VALUE} removes
   * it.
   */
  default void setSendLimit(long byteCount) {}

  /** Returns null if the transport cannot tell, or once closed. It may cost a system call. */
  default @Nullable SendProgress readSendProgress() {
    return null;
  }

  /**
   * Makes TCP acknowledge whatever is read at once, instead of within 40 ms. A sender of bulk
   * frames waits for that.
   */
  default void disableDelayedAcknowledgments() {}

  /** Returns whether the other side is known to be on this machine. */
  default boolean isLoopback() {
    return false;
  }

  /** Returns a count that grows whenever bytes arrive, even those of an incomplete frame. */
  long getReceivedByteCount();

  /** Stops or resumes the delivery of frames, which pushes back on the sender. */
  void setReading(boolean reading);

  /** Returns who opened an inbound connection. A transport without authentication trusts all. */
  default Caller getCaller() {
    return Caller.UNRESTRICTED;
  }

  /** Returns null until the handshake has ended, which precedes the first received frame. */
  default @Nullable Agreement findAgreement() {
    return null;
  }

  /** Closes after sending the queued frames. {@link ConnectionListener#onClose} follows later. */
  void close();

  /** Closes as if the listener had thrown {@code cause}, for a frame that another loop decoded. */
  default void closeAsMalformed(MalformedDataException cause) {
    close();
  }
}
