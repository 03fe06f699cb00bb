package io.lodestar.core.net;

import io.lodestar.core.bytes.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames, copying each byte once. A frame is a little-endian int32 length
 * and that many bytes. A negative length marks a {@link CloseNotice}.
 */
final class FrameDecoder {
  private static final int MAX_UNRESERVED_BYTES = 4 << 10;

  private final int maxFrameBytes;
  private final IntPredicate reserveMemory;
  private int header;
  private int headerLength;
  private byte @Nullable [] frame;
  private int filledLength;

  /**
   * {@code reserveMemory} admits the length of a frame that must be held while the rest arrives.
   */
  FrameDecoder(int maxFrameBytes, IntPredicate reserveMemory) {
    this.maxFrameBytes = maxFrameBytes;
    this.reserveMemory = reserveMemory;
  }

  /** Returns the next frame, or null once {@code input} is consumed or memory was refused. */
  byte @Nullable [] decode(ByteBuf input) throws CloseNotice {
    if (frame == null) {
      if (!readHeader(input)) {
        return null;
      }
      if (header == 0 || header > maxFrameBytes || header < -CloseNotice.MAX_BYTES) {
        throw new MalformedDataException(
            "frame length " + header + " is outside 1.." + maxFrameBytes);
      }
      if (header > Math.max(MAX_UNRESERVED_BYTES, input.readableBytes())
          && !reserveMemory.test(header)) {
        return null;
      }
      frame = new byte[Math.abs(header)];
    }
    int count = Math.min(input.readableBytes(), frame.length - filledLength);
    input.readBytes(frame, filledLength, count);
    filledLength += count;
    if (filledLength < frame.length) {
      return null;
    }
    byte[] complete = frame;
    boolean isCloseNotice = header < 0;
    frame = null;
    header = 0;
    headerLength = 0;
    filledLength = 0;
    if (isCloseNotice) {
      throw CloseNotice.decode(complete);
    }
    return complete;
  }

  private boolean readHeader(ByteBuf input) {
    while (headerLength < Integer.BYTES && input.isReadable()) {
      header |= input.readUnsignedByte() << (Byte.SIZE * headerLength++);
    }
    return headerLength == Integer.BYTES;
  }
}
