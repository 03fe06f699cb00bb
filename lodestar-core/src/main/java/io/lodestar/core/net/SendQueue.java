package io.lodestar.core.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The frames of one connection that its socket has not accepted yet, and the limits on them. */
final class SendQueue {
  /** The few small frames of a typical packet share one buffer. */
  private static final int MIN_CHUNK_BYTES = 2 << 10;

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

  // Counts since the connection opened.
  private long addedByteCount;
  private long flushedByteCount;
  private long limit = Long.MAX_VALUE;

  SendQueue(@Nullable ClientMemory memory) {
    this.memory = memory;
  }

  void add(byte[] frame, int offset, int length) {
    int framedLength = FrameDecoder.HEADER_BYTES + length;
    ByteBuf chunk = unflushedChunks.peekLast();
    if (chunk == null || chunk.writableBytes() < framedLength) {
      // A chunk that stays queued behind a slow reader should be about as large as its contents.
      int capacity = chunk == null ? MIN_CHUNK_BYTES : Math.min(4 * chunk.capacity(), CHUNK_BYTES);
      chunk = ByteBufAllocator.DEFAULT.directBuffer(Math.max(framedLength, capacity));
      unflushedChunks.add(chunk);
    }
    FrameDecoder.writeFrame(chunk, frame, offset, length);
    addedByteCount += framedLength;
    count(framedLength);
  }

  /** Takes over a reference to an encoded frame, which is full and so never written to. */
  void add(ByteBuf encodedFrame) {
    unflushedChunks.add(encodedFrame);
    addedByteCount += encodedFrame.readableBytes();
    count(encodedFrame.readableBytes());
  }

  /**
   * Hands the bytes below the limit to {@code channel}, and runs {@code onWritten} once they have
   * left or failed.
   */
  void flush(Channel channel, Runnable onWritten) {
    int flushedBytes = (int) (Math.min(addedByteCount, limit) - flushedByteCount);
    if (unflushedChunks.isEmpty() || flushedBytes <= 0) {
      return;
    }
    flushedByteCount += flushedBytes;
    int remainingBytes = flushedBytes;
    while (unflushedChunks.element().readableBytes() < remainingBytes) {
      ByteBuf chunk = unflushedChunks.remove();
      remainingBytes -= chunk.readableBytes();
      channel.write(chunk, channel.voidPromise());
    }
    ByteBuf lastChunk =
        unflushedChunks.element().readableBytes() == remainingBytes
            ? unflushedChunks.remove()
            : unflushedChunks.element().readRetainedSlice(remainingBytes);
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

  long getAddedByteCount() {
    return addedByteCount;
  }

  long getFlushedByteCount() {
    return flushedByteCount;
  }

  /** Returns the length of the flushes that the socket has not completely accepted. */
  long getWritingByteCount() {
    return byteCount - (addedByteCount - flushedByteCount);
  }

  long getLimit() {
    return limit;
  }

  void setLimit(long newLimit) {
    limit = newLimit;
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
