package io.lodestar.core.net;

import com.google.common.base.CharMatcher;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.bytes.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames, copying each byte once. A frame is a header and a body. The
 * header is three little-endian int32: the length of the body, the complement of that, and the
 * CRC-32C of the body. A negative length marks a {@link CloseNotice}.
 */
final class FrameDecoder {
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static final int MAX_UNRESERVED_BYTES = 4 << 10;

  private final int maxFrameBytes;
  private final IntPredicate reserveMemory;
  private final IntFunction<byte[]> allocator;
  private final boolean isHandshake;
  private final ByteBuffer headerBytes;
  private int signedLength;
  private int headerLength;
  private byte @Nullable [] frame;
  private int frameLength;
  private int filledLength;

  /**
   * {@code reserveMemory} admits the length of a frame that must be held while the rest arrives.
   * {@code allocator} returns an array of at least the given length.
   */
  FrameDecoder(int maxFrameBytes, IntPredicate reserveMemory, IntFunction<byte[]> allocator) {
    this(maxFrameBytes, reserveMemory, allocator, /* isHandshake= */ false);
  }

  private FrameDecoder(
      int maxFrameBytes,
      IntPredicate reserveMemory,
      IntFunction<byte[]> allocator,
      boolean isHandshake) {
    this.allocator = allocator;
    this.isHandshake = isHandshake;
    headerBytes =
        ByteBuffer.allocate(isHandshake ? Integer.BYTES : HEADER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    this.maxFrameBytes = maxFrameBytes;
    this.reserveMemory = reserveMemory;
  }

  /** A handshake's header is only the length, so that every protocol version can read a refusal. */
  static FrameDecoder forHandshake() {
    return new FrameDecoder(Hello.MAX_BYTES, length -> true, byte[]::new, /* isHandshake= */ true);
  }

  /**
   * Appends a frame with the {@code Math.abs(signedLength)} bytes at {@code offset} as its body.
   */
  static void writeFrame(ByteBuf output, byte[] body, int offset, int signedLength) {
    int length = Math.abs(signedLength);
    writeHeader(output, signedLength, Checksums.computeCrc32c(body, offset, length));
    output.writeBytes(body, offset, length);
  }

  static void writeHeader(ByteBuf output, int signedLength, int checksum) {
    output.writeIntLE(signedLength).writeIntLE(~signedLength).writeIntLE(checksum);
  }

  /** Returns the next frame, or null once {@code input} is consumed or memory was refused. */
  byte @Nullable [] decode(ByteBuf input) throws CloseNotice, DamagedFrameException {
    if (frame == null) {
      if (!readHeader(input)) {
        return null;
      }
      if (signedLength == 0
          || signedLength > maxFrameBytes
          || signedLength < -CloseNotice.MAX_BYTES) {
        throw new MalformedDataException(
            "frame length " + signedLength + " is outside 1.." + maxFrameBytes);
      }
      if (signedLength > Math.max(MAX_UNRESERVED_BYTES, input.readableBytes())
          && !reserveMemory.test(signedLength)) {
        return null;
      }
      frameLength = Math.abs(signedLength);
      frame = signedLength < 0 ? new byte[frameLength] : allocator.apply(frameLength);
    }
    int count = Math.min(input.readableBytes(), frameLength - filledLength);
    input.readBytes(frame, filledLength, count);
    filledLength += count;
    if (filledLength < frameLength) {
      return null;
    }
    if (!isHandshake
        && Checksums.computeCrc32c(frame, 0, frameLength)
            != headerBytes.getInt(2 * Integer.BYTES)) {
      throw new DamagedFrameException("a frame of " + frameLength + " bytes");
    }
    byte[] complete = frame;
    boolean isCloseNotice = signedLength < 0;
    frame = null;
    signedLength = 0;
    headerLength = 0;
    filledLength = 0;
    if (isCloseNotice) {
      throw CloseNotice.decode(complete);
    }
    return complete;
  }

  /** Returns the length of the frame that {@link #decode} has just returned. */
  int getFrameLength() {
    return frameLength;
  }

  private boolean readHeader(ByteBuf input) throws CloseNotice, DamagedFrameException {
    int count = Math.min(input.readableBytes(), headerBytes.capacity() - headerLength);
    input.readBytes(headerBytes.array(), headerLength, count);
    headerLength += count;
    if (headerLength < headerBytes.capacity()) {
      return false;
    }
    signedLength = headerBytes.getInt(0);
    if (isHandshake) {
      checkNotText();
    }
    // With a damaged length, the decoder could wait forever for the end of the body.
    if (!isHandshake && headerBytes.getInt(Integer.BYTES) != ~signedLength) {
      throw new DamagedFrameException("the length of a frame");
    }
    return true;
  }

  /** No valid length has a printable high byte, so four such bytes are a text protocol's. */
  private void checkNotText() throws CloseNotice {
    String text = new String(headerBytes.array(), StandardCharsets.ISO_8859_1);
    if (CharMatcher.inRange(' ', '~').matchesAllOf(text)) {
      throw new CloseNotice(
          "invalid handshake '"
              + text
              + "': the peer is not a Lodestar server or client; a node serves HTTP on a separate port",
          true);
    }
  }
}
