package io.lodestar.core.net;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One loop's buffers for borrowed frames. A new array would be zeroed, and cold in the CPU cache.
 */
final class FrameBufferPool {
  /** A replication frame ends with the first entry beyond 256 KiB. */
  private static final int BUFFER_BYTES = 320 << 10;

  /** A connection holds a buffer only while a frame is arriving. */
  private static final int MAX_BUFFER_COUNT = 3;

  private static final int MIN_FRAME_BYTES = 4 << 10;

  private final ArrayDeque<byte[]> idleBuffers = new ArrayDeque<>();
  private int bufferCount;

  /** Returns null if the pool has no buffer for a frame of {@code length} bytes. */
  byte @Nullable [] acquireBuffer(int length) {
    if (length < MIN_FRAME_BYTES || length > BUFFER_BYTES) {
      return null;
    }
    if (idleBuffers.isEmpty() && bufferCount < MAX_BUFFER_COUNT) {
      bufferCount++;
      return new byte[BUFFER_BYTES];
    }
    return idleBuffers.poll();
  }

  void releaseBuffer(byte[] buffer) {
    idleBuffers.push(buffer);
  }
}
