package io.lodestar.core.net;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One loop's buffers for borrowed frames. A new array would be zeroed, and cold in the CPU cache.
 *
 * <p>With assertions enabled, as in tests, a released buffer is poisoned, so that a late read gets
 * no valid frame. A late write, a second release and a leak then throw.
 */
final class FrameBufferPool {
  /** A replication frame ends with the first entry beyond 256 KiB. */
  private static final int BUFFER_BYTES = 320 << 10;

  /** A connection holds a buffer only while a frame is arriving. */
  private static final int MAX_BUFFER_COUNT = 3;

  private static final int MIN_FRAME_BYTES = 4 << 10;

  private static final boolean IS_CHECKED = FrameBufferPool.class.desiredAssertionStatus();
  private static final byte[] POISON = new byte[IS_CHECKED ? BUFFER_BYTES : 0];

  static {
    Arrays.fill(POISON, (byte) -1);
  }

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
    byte[] buffer = idleBuffers.poll();
    if (IS_CHECKED && buffer != null) {
      checkPoison(buffer);
    }
    return buffer;
  }

  void releaseBuffer(byte[] buffer) {
    if (IS_CHECKED) {
      checkState(!idleBuffers.contains(buffer), "a frame buffer was released twice");
      System.arraycopy(POISON, 0, buffer, 0, BUFFER_BYTES);
    }
    idleBuffers.push(buffer);
  }

  /** Runs after the loop has ended, on any thread. */
  void checkAllReleased() {
    if (IS_CHECKED) {
      int leakCount = bufferCount - idleBuffers.size();
      checkState(leakCount == 0, "%s of %s frame buffers were leaked", leakCount, bufferCount);
      idleBuffers.forEach(FrameBufferPool::checkPoison);
    }
  }

  private static void checkPoison(byte[] buffer) {
    int index = Arrays.mismatch(buffer, POISON);
    checkState(index < 0, "a frame buffer was written at index=%s after its release", index);
  }
}
