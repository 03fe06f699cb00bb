package io.lodestar.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;

/** Lets one virtual thread read and write a channel's HTTP messages with blocking calls. */
final class HttpConnection extends ChannelInboundHandlerAdapter implements AutoCloseable {
  /** The head and the body of a small request do not pause reading. */
  private static final int MAX_QUEUED_COUNT = 2;

  private final Channel channel;
  private final ConnectionLimiter limiter;
  private final Duration timeout;
  private final ArrayDeque<HttpObject> messages = new ArrayDeque<>();
  private boolean inputEnded;

  HttpConnection(Channel channel, ConnectionLimiter limiter, Duration timeout) {
    this.channel = channel;
    this.limiter = limiter;
    this.timeout = timeout;
    limiter.addChannel(channel);
  }

  SSLSession getTlsSession() {
    return channel.pipeline().get(SslHandler.class).engine().getSession();
  }

  /**
   * Returns the next message, which the caller must release. The timeout and the order of eviction
   * count from {@code startNanos}, so a client gains nothing by sending a body in small parts.
   */
  HttpObject readMessage(long startNanos) throws IOException {
    limiter.startWait(channel, startNanos);
    try {
      return takeMessage(startNanos + timeout.toNanos());
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    } finally {
      limiter.endWait(channel);
    }
  }

  /** Returns once the socket has taken {@code message}. A failure closes the connection. */
  void writeMessage(HttpObject message) throws IOException {
    limiter.startWait(channel, System.nanoTime());
    ChannelFuture write = channel.writeAndFlush(message);
    try {
      if (!write.await(timeout.toMillis())) {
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
    synchronized (this) {
      endInput();
      messages.forEach(ReferenceCountUtil::release);
      messages.clear();
    }
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object message) {
    if (inputEnded) {
      ReferenceCountUtil.release(message);
      return;
    }
    messages.add((HttpObject) message);
    if (messages.size() > MAX_QUEUED_COUNT) {
      channel.config().setAutoRead(false);
    }
    notifyAll();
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

  private synchronized HttpObject takeMessage(long deadlineNanos)
      throws IOException, InterruptedException {
    while (messages.isEmpty()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (inputEnded) {
        throw new EOFException("the connection is closed");
      } else if (remainingNanos <= 0) {
        throw new SocketTimeoutException("the client did not send its request within " + timeout);
      }
      channel.config().setAutoRead(true);
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return messages.remove();
  }

  private synchronized void endInput() {
    inputEnded = true;
    notifyAll();
  }

  private static IOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the server is stopping");
  }
}
