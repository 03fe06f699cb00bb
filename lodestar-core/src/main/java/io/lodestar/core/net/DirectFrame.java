package io.lodestar.core.net;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.runtime.SharedFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.zip.CRC32C;

/** A frame with its header in one pooled, reference-counted buffer, from which sockets write. */
final class DirectFrame implements SharedFrame {
  private final ByteBuf buffer;
  private final int length;

  /** The reference count cannot tell, since connections hold references too. */
  private boolean closed;

  DirectFrame(List<byte[]> parts) {
    var checksum = new CRC32C();
    parts.forEach(checksum::update);
    length = parts.stream().mapToInt(part -> part.length).sum();
    buffer = ByteBufAllocator.DEFAULT.directBuffer(FrameDecoder.HEADER_BYTES + length);
    FrameDecoder.writeHeader(buffer, length, (int) checksum.getValue());
    parts.forEach(buffer::writeBytes);
  }

  /** Returns a view with its own read position and no writable bytes, which the caller releases. */
  ByteBuf retainBuffer() {
    checkState(!closed, "a shared frame was sent after it was closed");
    return buffer.retainedSlice();
  }

  int getReferenceCount() {
    return buffer.refCnt();
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void close() {
    checkState(!closed, "a shared frame was closed twice");
    closed = true;
    buffer.release();
  }
}
