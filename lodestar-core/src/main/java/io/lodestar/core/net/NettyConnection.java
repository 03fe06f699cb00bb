package io.lodestar.core.net;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries frames over a channel whose handshake is complete, and queues them until then. */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int LOW_WATER_MARK_BYTES = 1 << 20;
  private static final int HIGH_WATER_MARK_BYTES = 2 << 20;

  /** Above this backlog of responses, an inbound connection's requests are no longer read. */
  private static final int READ_PAUSE_BYTES = 8 << 20;

  private static final int MAX_QUEUED_BYTES = 256 << 20;
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NettyEventLoop loop;
  private final Caller caller;
  private final boolean inbound;
  private final FrameDecoder decoder = new FrameDecoder(Network.MAX_FRAME_BYTES);
  private final ArrayDeque<ByteBuf> outputChunks = new ArrayDeque<>();
  private final ArrayDeque<ByteBuf> inputChunks = new ArrayDeque<>();
  private @Nullable ConnectionListener listener;
  private @Nullable Channel channel;

  /** Bytes that were sent and that the socket has not accepted yet. */
  private long queuedBytes;

  private boolean writable = true;
  private boolean reading = true;
  private boolean backlogged;
  private boolean flushRequested;
  private boolean closed;

  NettyConnection(NettyEventLoop loop, Caller caller, boolean inbound) {
    this.loop = loop;
    this.caller = caller;
    this.inbound = inbound;
    loop.addConnection(this);
  }

  void setListener(ConnectionListener newListener) {
    listener = newListener;
  }

  /** Takes over a channel after its handshake. */
  void attach(Channel established) {
    if (closed) {
      established.close();
      return;
    }
    channel = established;
    established.pipeline().addLast(this);
    updateAutoRead();
    requestFlush();
    if (!established.isActive()) {
      abort(null);
    }
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    checkArgument(
        length > 0 && length <= Network.MAX_FRAME_BYTES,
        "frame length %s is outside 1..%s",
        length,
        Network.MAX_FRAME_BYTES);
    if (closed) {
      return;
    }
    int byteCount = Integer.BYTES + length;
    ByteBuf chunk = outputChunks.peekLast();
    if (chunk == null || chunk.writableBytes() < byteCount) {
      // A chunk that stays queued behind a slow reader should be about as large as its contents.
      int capacity = chunk == null ? 0 : Math.min(4 * chunk.capacity(), CHUNK_BYTES);
      chunk = ByteBufAllocator.DEFAULT.directBuffer(Math.max(byteCount, capacity));
      outputChunks.add(chunk);
    }
    chunk.writeIntLE(length).writeBytes(frame, offset, length);
    queuedBytes += byteCount;
    requestFlush();
    if (queuedBytes > HIGH_WATER_MARK_BYTES) {
      handleBacklog();
    }
  }

  @Override
  public boolean isWritable() {
    return writable && !closed;
  }

  @Override
  public void setReading(boolean newReading) {
    if (reading != newReading) {
      reading = newReading;
      updateAutoRead();
    }
  }

  @Override
  public Caller getCaller() {
    return caller;
  }

  @Override
  public void close() {
    closeAfter(Unpooled.EMPTY_BUFFER, null);
  }

  /** Closes without sending the queued frames. */
  void abort(@Nullable Throwable cause) {
    if (!closed) {
      finish(cause);
    }
    if (channel != null) {
      channel.close();
    }
  }

  void flush() {
    flushRequested = false;
    if (channel == null || outputChunks.isEmpty()) {
      return;
    }
    int byteCount = 0;
    while (outputChunks.size() > 1) {
      ByteBuf chunk = outputChunks.remove();
      byteCount += chunk.readableBytes();
      channel.write(chunk, channel.voidPromise());
    }
    ByteBuf lastChunk = outputChunks.remove();
    int totalByteCount = byteCount + lastChunk.readableBytes();
    channel.writeAndFlush(lastChunk).addListener(unused -> handleWritten(totalByteCount));
  }

  /** Takes ownership of {@code input}, and delivers its frames. */
  void receive(ByteBuf input) {
    if (closed) {
      input.release();
      return;
    }
    inputChunks.add(input);
    deliverFrames();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    receive((ByteBuf) message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(cause);
  }

  private void deliverFrames() {
    try {
      while (reading && !backlogged && !inputChunks.isEmpty()) {
        byte[] frame = decoder.decode(inputChunks.element());
        if (frame == null) {
          inputChunks.remove().release();
        } else {
          requireNonNull(listener).onFrame(this, frame);
        }
      }
    } catch (CloseNotice notice) {
      abort(notice);
    } catch (MalformedDataException e) {
      LOG.warn("Closing {} after a malformed frame: {}", channel, e.getMessage());
      closeAfter(new CloseNotice("malformed frame: " + e.getMessage(), false).encode(), e);
    } catch (Throwable e) {
      loop.reportFailure(e);
      abort(e);
    }
  }

  private void handleBacklog() {
    writable = false;
    if (queuedBytes > MAX_QUEUED_BYTES) {
      abort(new IOException("the send queue exceeds its limit of " + MAX_QUEUED_BYTES + " bytes"));
    } else if (inbound && !backlogged && queuedBytes > READ_PAUSE_BYTES) {
      backlogged = true;
      updateAutoRead();
    }
  }

  private void handleWritten(int byteCount) {
    queuedBytes -= byteCount;
    if (writable || closed || queuedBytes > LOW_WATER_MARK_BYTES) {
      return;
    }
    writable = true;
    if (backlogged) {
      backlogged = false;
      updateAutoRead();
    }
    loop.execute(
        () -> {
          if (isWritable()) {
            requireNonNull(listener).onWritable(this);
          }
        });
  }

  private void updateAutoRead() {
    if (channel != null && !closed) {
      channel.config().setAutoRead(reading && !backlogged);
      if (reading && !backlogged && !inputChunks.isEmpty()) {
        loop.execute(this::deliverFrames);
      }
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      loop.requestFlush(this);
    }
  }

  private void closeAfter(ByteBuf lastBytes, @Nullable Throwable cause) {
    if (closed) {
      return;
    }
    Channel closing = channel;
    if (closing != null) {
      flush();
      var timer = loop.schedule(CLOSE_TIMEOUT_NANOS, closing::close);
      closing.closeFuture().addListener(unused -> timer.cancel());
      closing.writeAndFlush(lastBytes).addListener(ChannelFutureListener.CLOSE);
    }
    if (!closed) {
      finish(cause);
    }
  }

  private void finish(@Nullable Throwable cause) {
    closed = true;
    releaseAll(outputChunks);
    releaseAll(inputChunks);
    loop.removeConnection(this);
    loop.execute(() -> requireNonNull(listener).onClose(this, cause));
  }

  private static void releaseAll(ArrayDeque<ByteBuf> chunks) {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
  }
}
