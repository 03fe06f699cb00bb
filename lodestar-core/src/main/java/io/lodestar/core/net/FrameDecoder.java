package io.lodestar.core.net;

import io.lodestar.core.bytes.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames, copying each byte once. A frame is a little-endian int32 length
 * and that many bytes. A negative length marks a {@link CloseNotice}.
 */
final class FrameDecoder {
  /** A longer frame's array grows as its bytes arrive, so that a length alone costs no memory. */
  private static final int MAX_INITIAL_CAPACITY = 256 << 10;

  private final int maxFrameBytes;
  private int header;
  private int headerLength;
  private byte @Nullable [] frame;
  private int filledLength;

  FrameDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Returns the next frame, or null after consuming all of {@code input}. */
  byte @Nullable [] decode(ByteBuf input) throws CloseNotice {
    if (frame == null) {
      if (!readHeader(input)) {
        return null;
      }
      if (header == 0 || header > maxFrameBytes || header < -CloseNotice.MAX_BYTES) {
        throw new MalformedDataException(
            "frame length " + header + " is outside 1.." + maxFrameBytes);
      }
      frame = new byte[Math.min(Math.abs(header), MAX_INITIAL_CAPACITY)];
    }
    int frameLength = Math.abs(header);
    int count = Math.min(input.readableBytes(), frameLength - filledLength);
    if (filledLength + count > frame.length) {
      int capacity = Math.max(filledLength + count, 4 * frame.length);
      frame = Arrays.copyOf(frame, Math.min(capacity, frameLength));
    }
    input.readBytes(frame, filledLength, count);
    filledLength += count;
    if (filledLength < frameLength) {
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
    if (headerLength == 0 && input.readableBytes() >= Integer.BYTES) {
      header = input.readIntLE();
      return true;
    }
    while (headerLength < Integer.BYTES && input.isReadable()) {
      header |= input.readUnsignedByte() << (Byte.SIZE * headerLength++);
    }
    return headerLength == Integer.BYTES;
  }
}
