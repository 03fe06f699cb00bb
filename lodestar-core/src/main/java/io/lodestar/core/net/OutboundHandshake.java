package io.lodestar.core.net;

import com.google.common.base.Throwables;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.HandshakeException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLHandshakeException;

/** The connecting side of the handshake. Frames stay queued until the acceptor has answered. */
final class OutboundHandshake extends HandshakeHandler {
  private final NettyNetwork network;
  private final Hello hello;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private NettyConnection connection;

  OutboundHandshake(NettyNetwork network, Hello hello, NettyConnection connection) {
    this.network = network;
    this.hello = hello;
    this.connection = connection;
  }

  void runWhenFinished(Runnable action) {
    completion.thenRun(action);
  }

  /** Returns false, and does nothing, if the handshake's connection is still open. */
  boolean replaceClosedConnection(NettyConnection replacement) {
    if (!connection.isClosed()) {
      return false;
    }
    connection = replacement;
    return true;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(hello.encode());
  }

  @Override
  void handleHello(Channel channel, Hello reply, ByteBuf remainder) throws CloseNotice {
    network.checkCluster(reply);
    completion.complete(null);
    connection.attach(channel);
    if (remainder.isReadable()) {
      connection.receive(remainder.retain());
    }
  }

  @Override
  void handleFailure(Channel channel, Throwable cause) {
    completion.complete(null);
    connection.abort(describeFailure(cause));
    channel.close();
  }

  private static HandshakeException describeFailure(Throwable cause) {
    for (Throwable link : Throwables.getCausalChain(cause)) {
      if (link instanceof CloseNotice notice) {
        return new HandshakeException(String.valueOf(notice.getMessage()), notice.isPermanent());
      } else if (link instanceof MalformedDataException) {
        return new HandshakeException(
            "not a Lodestar server, or a damaged handshake: " + link.getMessage(), false);
      } else if (link instanceof NotSslRecordException) {
        return new HandshakeException("credentials were given, but the server has no TLS", true);
      } else if (link instanceof SSLHandshakeException
          && !(link instanceof SslHandshakeTimeoutException)) {
        String reason = Throwables.getRootCause(link).getMessage();
        return new HandshakeException("the TLS handshake failed: " + reason, true);
      }
    }
    return new HandshakeException(String.valueOf(cause.getMessage()), false);
  }
}
