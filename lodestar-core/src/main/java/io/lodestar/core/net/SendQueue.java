package io.lodestar.core.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The frames of one connection that its socket has not accepted yet, and the limits on them. */
final class SendQueue {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int LOW_WATER_MARK_BYTES = 1 << 20;
  private static final int HIGH_WATER_MARK_BYTES = 2 << 20;
  private static final int MAX_BYTES = 256 << 20;

  /**
   * A connection below this backlog keeps up, and is not closed when the shared memory runs short.
   */
  private static final int MIN_BACKLOG_BYTES = 64 << 10;

  private final @Nullable ClientMemory memory;
  private final ArrayDeque<ByteBuf> unflushedChunks = new ArrayDeque<>();
  private long byteCount;

  SendQueue(@Nullable ClientMemory memory) {
    this.memory = memory;
  }

  void add(byte[] frame, int offset, int length) {
    int framedLength = FrameDecoder.HEADER_BYTES + length;
    ByteBuf chunk = unflushedChunks.peekLast();
    if (chunk == null || chunk.writableBytes() < framedLength) {
      // A chunk that stays queued behind a slow reader should be about as large as its contents.
      int capacity = chunk == null ? 0 : Math.min(4 * chunk.capacity(), CHUNK_BYTES);
      chunk = ByteBufAllocator.DEFAULT.directBuffer(Math.max(framedLength, capacity));
      unflushedChunks.add(chunk);
    }
    FrameDecoder.writeFrame(chunk, frame, offset, length);
    count(framedLength);
  }

  /** Takes over a reference to an encoded frame, which is full and so never written to. */
  void add(ByteBuf encodedFrame) {
    unflushedChunks.add(encodedFrame);
    count(encodedFrame.readableBytes());
  }

  /**
   * Hands the frames to {@code channel}, and runs {@code onWritten} once they have left or failed.
   */
  void flush(Channel channel, Runnable onWritten) {
    if (unflushedChunks.isEmpty()) {
      return;
    }
    int leadingBytes = 0;
    while (unflushedChunks.size() > 1) {
      ByteBuf chunk = unflushedChunks.remove();
      leadingBytes += chunk.readableBytes();
      channel.write(chunk, channel.voidPromise());
    }
    ByteBuf lastChunk = unflushedChunks.remove();
    int flushedBytes = leadingBytes + lastChunk.readableBytes();
    channel
        .writeAndFlush(lastChunk)
        .addListener(
            unused -> {
              count(-flushedBytes);
              onWritten.run();
            });
  }

  void discardUnflushed() {
    for (ByteBuf chunk : unflushedChunks) {
      count(-chunk.readableBytes());
      chunk.release();
    }
    unflushedChunks.clear();
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isAboveHighWaterMark() {
    return byteCount > HIGH_WATER_MARK_BYTES || isAboveFairShare();
  }

  boolean isBelowLowWaterMark() {
    return byteCount <= LOW_WATER_MARK_BYTES && !isAboveFairShare();
  }

  boolean isOverflowing() {
    return byteCount > MAX_BYTES || (isAboveFairShare() && requireNonNull(memory).isOutputFull());
  }

  private boolean isAboveFairShare() {
    return byteCount > MIN_BACKLOG_BYTES && memory != null && memory.isOutputScarce();
  }

  private void count(int delta) {
    byteCount += delta;
    if (memory != null) {
      memory.addOutput(delta);
    }
  }
}
