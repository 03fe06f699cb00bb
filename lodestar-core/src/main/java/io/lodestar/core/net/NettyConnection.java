package io.lodestar.core.net;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.runtime.SharedFrame;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.core.version.Agreement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries frames over a channel whose handshake is complete, and queues them until then. */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);

  /** Above this backlog of responses, a client's requests are no longer read. */
  private static final int READ_PAUSE_BYTES = 8 << 20;

  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Duration ACCESS_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final long MEMORY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NettyEventLoop loop;
  private final Caller caller;
  private final @Nullable Authenticator authenticator;

  /** Null unless this is the inbound connection of a client. */
  private final @Nullable ClientMemory memory;

  private final FrameDecoder decoder;
  private final SendQueue output;
  private final TcpProgress tcpProgress = new TcpProgress();
  private final ArrayDeque<ByteBuf> inputChunks = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;
  private final Runnable writtenTask = this::handleWritten;
  private @Nullable ConnectionListener listener;
  private @Nullable BorrowingReceiver borrowingReceiver;
  private byte @Nullable [] pooledBuffer;
  private @Nullable Channel channel;
  private @Nullable Agreement agreement;
  private EventLoop.@Nullable Timer reservationTimer;
  private EventLoop.Timer expiryTimer = () -> {};
  private long receivedByteCount;
  private int reservedBytes;
  private boolean writable = true;
  private boolean reading = true;
  private boolean acknowledgingAtOnce;
  private boolean backlogged;
  private boolean awaitingMemory;
  private boolean flushRequested;
  private boolean tlsHandshakeStarted;
  private boolean closed;

  NettyConnection(
      NettyEventLoop loop,
      Caller caller,
      @Nullable Authenticator authenticator,
      @Nullable ClientMemory memory) {
    this.authenticator = authenticator;
    this.loop = loop;
    this.caller = caller;
    this.memory = memory;
    decoder =
        new FrameDecoder(
            memory == null ? Network.MAX_FRAME_BYTES : Network.MAX_CLIENT_FRAME_BYTES,
            this::reserveMemory,
            this::allocateFrame);
    output = new SendQueue(memory);
    loop.addConnection(this);
  }

  void setListener(ConnectionListener newListener) {
    listener = newListener;
  }

  void setAgreement(Agreement newAgreement) {
    agreement = newAgreement;
  }

  @Override
  public @Nullable Agreement findAgreement() {
    return agreement;
  }

  boolean isClosed() {
    return closed;
  }

  void markTlsHandshakeStarted() {
    tlsHandshakeStarted = true;
  }

  @Override
  public boolean isTlsHandshakePending() {
    return tlsHandshakeStarted && channel == null && !closed;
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
    } else if (authenticator != null && !caller.isNode()) {
      checkAccess(authenticator);
    }
  }

  /** Repeats, because the caller can be revoked, and timers do not follow the wall clock. */
  private void checkAccess(Authenticator checker) {
    Instant now = Instant.now();
    String refusal = checker.findRefusal(caller, now);
    if (refusal != null) {
      var notice = new CloseNotice(refusal, true);
      closeAfter(notice.encodeFrame(), notice);
    } else {
      expiryTimer =
          loop.schedule(
              caller.limitToExpiry(now, ACCESS_CHECK_INTERVAL).toNanos(),
              () -> checkAccess(checker));
    }
  }

  @Override
  public void setBorrowingReceiver(BorrowingReceiver receiver) {
    borrowingReceiver = receiver;
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    if (admitFrame(length)) {
      output.add(frame, offset, length);
      handleQueuedFrame();
    }
  }

  @Override
  public SharedFrame newSharedFrame(List<byte[]> parts) {
    return new DirectFrame(parts);
  }

  @Override
  public void send(SharedFrame frame) {
    if (admitFrame(frame.getLength())) {
      output.add(((DirectFrame) frame).retainBuffer());
      handleQueuedFrame();
    }
  }

  private boolean admitFrame(int length) {
    checkArgument(
        length > 0 && length <= Network.MAX_FRAME_BYTES,
        "frame length %s is outside 1..%s",
        length,
        Network.MAX_FRAME_BYTES);
    // The frame itself does not count, so that a connection that keeps up is never closed.
    if (!closed && output.isOverflowing()) {
      abort(new IOException("the other side has left " + output.getByteCount() + " bytes unread"));
    }
    return !closed;
  }

  private void handleQueuedFrame() {
    requestFlush();
    if (output.isAboveHighWaterMark()) {
      writable = false;
      if (memory != null && !backlogged && output.getByteCount() > READ_PAUSE_BYTES) {
        backlogged = true;
        updateAutoRead();
      }
    }
  }

  @Override
  public boolean isWritable() {
    return writable && !closed;
  }

  @Override
  public long getSentByteCount() {
    return output.getAddedByteCount();
  }

  @Override
  public void setSendLimit(long byteCount) {
    boolean isRaised = byteCount > output.getLimit();
    output.setLimit(byteCount);
    if (isRaised && !closed) {
      requestFlush();
    }
  }

  @Override
  public @Nullable SendProgress readSendProgress() {
    return channel instanceof EpollSocketChannel socket && !closed && socket.isActive()
        ? tcpProgress.read(socket, output.getFlushedByteCount(), output.getWritingByteCount())
        : null;
  }

  @Override
  public void disableDelayedAcknowledgments() {
    acknowledgingAtOnce = true;
  }

  @Override
  public boolean isLoopback() {
    return channel != null
        && channel.localAddress() instanceof InetSocketAddress local
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && (remote.getAddress().isLoopbackAddress()
            || remote.getAddress().equals(local.getAddress()));
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount;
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

  @Override
  public void closeAsMalformed(MalformedDataException cause) {
    LOG.warn("Closing {} after a malformed frame: {}", channel, cause.getMessage());
    closeAfter(
        new CloseNotice("malformed frame: " + cause.getMessage(), false).encodeFrame(), cause);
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

  private void flush() {
    flushRequested = false;
    if (channel != null) {
      output.flush(channel, writtenTask);
    }
  }

  /** Takes ownership of {@code input}, and delivers its frames. */
  void receive(ByteBuf input) {
    if (closed) {
      input.release();
      return;
    }
    receivedByteCount += input.readableBytes();
    inputChunks.add(input);
    deliverFrames();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    receive((ByteBuf) message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (acknowledgingAtOnce && channel instanceof EpollSocketChannel socket && socket.isActive()) {
      TcpProgress.sendAcknowledgment(socket);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(cause);
  }

  private boolean isDelivering() {
    return reading && !backlogged && !awaitingMemory;
  }

  private void deliverFrames() {
    try {
      while (isDelivering() && !inputChunks.isEmpty()) {
        byte[] frame = decoder.decode(inputChunks.element());
        if (frame != null) {
          releaseMemory();
          deliverFrame(frame);
        } else if (!awaitingMemory) {
          inputChunks.remove().release();
        }
      }
    } catch (CloseNotice notice) {
      abort(notice);
    } catch (DamagedFrameException e) {
      LOG.warn("Closing {}: {}", channel, e.getMessage());
      abort(e);
    } catch (MalformedDataException e) {
      closeAsMalformed(e);
    } catch (Throwable e) {
      loop.reportFailure(e);
      abort(e);
    }
  }

  private byte[] allocateFrame(int length) {
    pooledBuffer = borrowingReceiver == null ? null : loop.getFrameBuffers().acquireBuffer(length);
    return pooledBuffer == null ? new byte[length] : pooledBuffer;
  }

  private void deliverFrame(byte[] frame) {
    if (borrowingReceiver == null) {
      requireNonNull(listener).onFrame(this, frame);
    } else {
      borrowingReceiver.onFrame(frame, decoder.getFrameLength());
      releasePooledBuffer();
    }
  }

  private void releasePooledBuffer() {
    if (pooledBuffer != null) {
      loop.getFrameBuffers().releaseBuffer(pooledBuffer);
      pooledBuffer = null;
    }
  }

  private boolean reserveMemory(int frameLength) {
    if (memory == null) {
      return true;
    }
    if (memory.tryReserveInput(frameLength)) {
      reservedBytes = frameLength;
      scheduleReservationCheck(memory);
      return true;
    }
    awaitingMemory = true;
    updateAutoRead();
    loop.schedule(
        MEMORY_RETRY_NANOS,
        () -> {
          // Reading resumes only after a reservation, or each retry would buffer one more chunk.
          awaitingMemory = false;
          deliverFrames();
          updateAutoRead();
        });
    return false;
  }

  /** A client that stalls within a frame must not keep the others waiting for its memory. */
  private void scheduleReservationCheck(ClientMemory shared) {
    reservationTimer =
        loop.schedule(
            RESERVATION_TIMEOUT_NANOS,
            () -> {
              if (shared.isInputFull()) {
                abort(
                    new IOException(
                        "a frame of " + reservedBytes + " bytes is arriving too slowly"));
              } else {
                scheduleReservationCheck(shared);
              }
            });
  }

  private void releaseMemory() {
    if (reservationTimer != null) {
      reservationTimer.cancel();
      reservationTimer = null;
      requireNonNull(memory).releaseInput(reservedBytes);
    }
  }

  private void handleWritten() {
    if (writable || closed || !output.isBelowLowWaterMark()) {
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
      channel.config().setAutoRead(isDelivering());
      if (isDelivering() && !inputChunks.isEmpty()) {
        loop.execute(this::deliverFrames);
      }
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      loop.requestFlush(flushTask, /* toClient= */ memory != null);
    }
  }

  private void closeAfter(ByteBuf lastBytes, @Nullable Throwable cause) {
    if (closed) {
      return;
    }
    Channel closing = channel;
    if (closing != null) {
      output.setLimit(Long.MAX_VALUE);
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
    expiryTimer.cancel();
    output.discardUnflushed();
    inputChunks.forEach(ByteBuf::release);
    inputChunks.clear();
    releaseMemory();
    loop.removeConnection(this);
    // The receiver may be what closes the connection, and still read its frame.
    loop.execute(this::releasePooledBuffer);
    loop.execute(() -> requireNonNull(listener).onClose(this, cause));
  }
}
