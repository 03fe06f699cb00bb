package io.lodestar.server.http;

import io.lodestar.server.http.ArrivalClock.Mark;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds marks before which a connection's unread input cannot have been sent, although its event
 * loop never finds it idle. It must be the first handler, so that each buffer is one socket read.
 */
final class BacklogTracker extends ChannelInboundHandlerAdapter {
  interface ReadListener {
    /** {@code isShort} shows that the read has emptied the socket. */
    void onRead(int byteCount, boolean isShort) throws IOException;
  }

  /** Input also waits at the client, whose send buffer Linux limits to 4 MiB by default. */
  static final long MAX_SEND_BUFFER_BYTES = 16 << 20;

  /** Within this time, a client that waited for a full receive buffer causes a full read again. */
  static final long MIN_REFILL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Supplier<Mark> markSupplier;
  private final IntSupplier receiveBufferSize;
  private final Consumer<Mark> markListener;
  private final ReadListener readListener;

  /** A read that emptied the socket, and that no read of the maximum size has followed. */
  private @Nullable Mark shortReadMark;

  /** Becomes valid after {@link #remainingBytes}, which is all that the buffers could hold. */
  private @Nullable Mark backlogMark;

  private long remainingBytes;

  BacklogTracker(
      Supplier<Mark> markSupplier,
      IntSupplier receiveBufferSize,
      Consumer<Mark> markListener,
      ReadListener readListener) {
    this.readListener = readListener;
    this.markSupplier = markSupplier;
    this.receiveBufferSize = receiveBufferSize;
    this.markListener = markListener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    var input = (ByteBuf) message;
    int byteCount = input.readableBytes();
    boolean isShort = input.isWritable();
    // A new mark holds only for later reads, so the requests of this one are dated first.
    context.fireChannelRead(input);
    if (context.channel().isOpen()) {
      readListener.onRead(byteCount, isShort);
      Mark now = markSupplier.get();
      trackShortReads(now, byteCount, isShort);
      trackBacklog(now, byteCount);
    }
  }

  private void trackShortReads(Mark now, int byteCount, boolean isShort) {
    if (byteCount >= HttpListener.MAX_READ_BYTES) {
      shortReadMark = null;
    } else if (isShort && shortReadMark == null) {
      shortReadMark = now;
    } else if (isShort
        && shortReadMark != null
        && now.nanos() - shortReadMark.nanos() >= MIN_REFILL_NANOS) {
      markListener.accept(shortReadMark);
      shortReadMark = now;
    }
  }

  private void trackBacklog(Mark now, int byteCount) {
    remainingBytes -= byteCount;
    if (backlogMark != null && remainingBytes <= 0) {
      markListener.accept(backlogMark);
      backlogMark = null;
    }
    if (backlogMark == null) {
      backlogMark = now;
      // Java reports half of the size that Linux uses.
      remainingBytes = 2L * receiveBufferSize.getAsInt() + MAX_SEND_BUFFER_BYTES;
    }
  }
}
