package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lodestar.core.security.AuthenticationException;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Lets one virtual thread read and write a channel's HTTP messages with blocking calls.
 *
 * <p>It avoids {@link Object#wait}, which Netty's futures also use: the JVM resumes a virtual
 * thread from a monitor through its unblocker thread, which adds a context switch to each wait.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements AutoCloseable {
  /** The head and the body of a small request do not pause reading. */
  private static final int MAX_QUEUED_COUNT = 2;

  private static final int CHECKS_PER_TIMEOUT = 12;

  private record Authentication(SSLSession session, String token, Caller caller) {}

  private final Channel channel;
  private final ConnectionLimiter limiter;
  private final Duration timeout;

  /** Guards the fields from {@link #messages} to {@link #deadlineNanos}. */
  private final ReentrantLock inputLock = new ReentrantLock();

  private final Condition inputChanged = inputLock.newCondition();
  private final ArrayDeque<HttpObject> messages = new ArrayDeque<>();
  private boolean inputEnded;
  private boolean awaitsHead;
  private long deadlineNanos;

  private volatile @Nullable Authentication authentication;

  HttpConnection(Channel channel, ConnectionLimiter limiter, Duration timeout) {
    this.channel = channel;
    this.limiter = limiter;
    this.timeout = timeout;
    limiter.addChannel(channel);
  }

  /** See {@link ConnectionLimiter#checkHeadBytes}. */
  void checkHeadBytes() {
    limiter.checkHeadBytes(channel);
  }

  /** See {@link ConnectionLimiter#reserveResponseBytes}. */
  void reserveResponseBytes(long byteCount) {
    limiter.reserveResponseBytes(byteCount);
  }

  void releaseResponseBytes(long byteCount) {
    limiter.releaseResponseBytes(byteCount);
  }

  /**
   * Closes the connection once its {@linkplain TcpInfo#isPeerLost client is lost}, until the caller
   * cancels the result. A closed window may belong to a slow reader, so it counts only while {@code
   * isSlotNeeded}.
   */
  Future<?> startLostClientChecks(BooleanSupplier isSlotNeeded) {
    long intervalNanos = timeout.toNanos() / CHECKS_PER_TIMEOUT;
    try {
      // Only the event loop closes the descriptor, whose number another socket could then reuse.
      return channel
          .eventLoop()
          .scheduleWithFixedDelay(
              () -> {
                if (channel.isOpen()
                    && NativeSocketOptions.readTcpInfo(getSocketChannel())
                        .filter(
                            info ->
                                info.isPeerLost(timeout)
                                    || (info.isWindowClosed(timeout)
                                        && isSlotNeeded.getAsBoolean()))
                        .isPresent()) {
                  // The kernel then discards the unsent bytes instead of retransmitting them.
                  channel.config().setOption(ChannelOption.SO_LINGER, 0);
                  var unused = channel.close();
                }
              },
              intervalNanos,
              intervalNanos,
              TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      // The event loop has terminated, and has closed the channel.
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Returns whether the client has closed the connection. One that has closed only its output looks
   * the same and still reads, so that counts only while slots are scarce.
   */
  boolean isAbandoned() {
    boolean hasInputEnded;
    inputLock.lock();
    try {
      hasInputEnded = inputEnded;
    } finally {
      inputLock.unlock();
    }
    return hasInputEnded && (!channel.isActive() || limiter.areSlotsScarce());
  }

  /** Verifies a signature or parses a certificate only if they differ from the last request's. */
  Caller authenticateCaller(Authenticator authenticator, String token)
      throws AuthenticationException {
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    Instant now = Instant.now();
    Authentication last = authentication;
    if (last == null
        || !last.session().equals(session)
        || !MessageDigest.isEqual(last.token().getBytes(UTF_8), token.getBytes(UTF_8))
        || last.caller().isExpired(now)) {
      last = new Authentication(session, token, authenticator.authenticate(session, token, now));
      authentication = last;
    }
    return last.caller();
  }

  /**
   * Returns whether the thread waits for a request and none is queued. If so, its timeout and its
   * order of eviction start again.
   */
  boolean tryRestartIdleWait() {
    inputLock.lock();
    try {
      if (!awaitsHead || !messages.isEmpty() || inputEnded) {
        return false;
      }
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    } finally {
      inputLock.unlock();
    }
    limiter.startWait(channel, System.nanoTime());
    return true;
  }

  /** Counts the connection as serving a request, although its thread still waits for one. */
  void endIdleWait() {
    limiter.endWait(channel);
  }

  /** Returns the head of the next request, which the caller must release. */
  HttpRequest readHead() throws IOException {
    return (HttpRequest) readMessage(System.nanoTime(), /* isHead= */ true);
  }

  /**
   * Returns the next part of a body, which the caller must release. The timeout and the order of
   * eviction count from {@code startNanos}, so a client gains nothing by sending a body in small
   * parts.
   */
  HttpContent readContent(long startNanos) throws IOException {
    return (HttpContent) readMessage(startNanos, /* isHead= */ false);
  }

  private HttpObject readMessage(long startNanos, boolean isHead) throws IOException {
    limiter.startWait(channel, startNanos);
    try {
      return takeMessage(startNanos, isHead);
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    } finally {
      limiter.endWait(channel);
    }
  }

  /** Returns once the socket has taken {@code message}. A failure closes the connection. */
  void writeMessage(HttpObject message) throws IOException {
    limiter.startWait(channel, System.nanoTime());
    var completion = new CountDownLatch(1);
    // The listener must also run if the channel's event loop has terminated.
    ChannelPromise write =
        new DefaultChannelPromise(channel, ImmediateEventExecutor.INSTANCE)
            .addListener(_ -> completion.countDown());
    var unused = channel.writeAndFlush(message, write);
    try {
      if (!completion.await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new SocketTimeoutException("the client did not read the response for " + timeout);
      }
      if (!write.isSuccess()) {
        throw new IOException("cannot send the response", write.cause());
      }
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    } finally {
      limiter.endWait(channel);
      if (!write.isSuccess()) {
        close();
      }
    }
  }

  @Override
  public void close() {
    limiter.removeChannel(channel);
    var unused = channel.close();
    inputLock.lock();
    try {
      endInput();
      messages.forEach(ReferenceCountUtil::release);
      messages.clear();
    } finally {
      inputLock.unlock();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    inputLock.lock();
    try {
      if (inputEnded) {
        ReferenceCountUtil.release(message);
        return;
      }
      messages.add((HttpObject) message);
      if (messages.size() > MAX_QUEUED_COUNT) {
        channel.config().setAutoRead(false);
      }
      inputChanged.signalAll();
    } finally {
      inputLock.unlock();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      endInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
  }

  /** A reset or a failed TLS handshake concerns only that client. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var unused = channel.close();
  }

  private SocketChannel getSocketChannel() {
    return (SocketChannel) ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch();
  }

  private HttpObject takeMessage(long startNanos, boolean isHead)
      throws IOException, InterruptedException {
    inputLock.lock();
    try {
      deadlineNanos = startNanos + timeout.toNanos();
      awaitsHead = isHead;
      while (messages.isEmpty()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (inputEnded) {
          throw new EOFException("the connection is closed");
        } else if (remainingNanos <= 0) {
          throw new SocketTimeoutException("the client did not send its request within " + timeout);
        }
        inputChanged.awaitNanos(remainingNanos);
      }
      HttpObject message = messages.remove();
      if (messages.isEmpty() && !inputEnded && !channel.config().isAutoRead()) {
        channel.config().setAutoRead(true);
      }
      return message;
    } finally {
      awaitsHead = false;
      inputLock.unlock();
    }
  }

  private void endInput() {
    inputLock.lock();
    try {
      inputEnded = true;
      inputChanged.signalAll();
    } finally {
      inputLock.unlock();
    }
  }

  private static IOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the server is stopping");
  }
}
