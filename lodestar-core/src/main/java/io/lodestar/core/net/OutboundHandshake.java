package io.lodestar.core.net;

import com.google.common.base.Throwables;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.HandshakeException;
import io.lodestar.core.version.VersionMismatchException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.security.cert.CertificateException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;

/** The connecting side of the handshake. Frames stay queued until the acceptor has answered. */
final class OutboundHandshake extends HandshakeHandler {
  /** These alerts are encrypted, so damage in transit cannot cause them. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("Received fatal alert: (\\w*certificate|unknown_ca)");

  private final NettyNetwork network;
  private final Hello hello;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private NettyConnection connection;
  private boolean hasPlaintextNotice;

  OutboundHandshake(NettyNetwork network, Hello hello, NettyConnection connection) {
    this.network = network;
    this.hello = hello;
    this.connection = connection;
  }

  /** Returns a handler to precede TLS, which recognizes the reply of a server without it. */
  ChannelHandler newPlaintextDetector() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        hasPlaintextNotice = CloseNotice.hasLengthPrefix((ByteBuf) message);
        context.pipeline().remove(this);
        context.fireChannelRead(message);
      }
    };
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
    try {
      connection.setAgreement(network.negotiate(channel, hello, reply, /* isPeerTrusted= */ true));
    } catch (VersionMismatchException e) {
      throw new CloseNotice(String.valueOf(e.getMessage()), e.isPermanent());
    }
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

  /** A failure is permanent only if a damaged byte cannot explain it. */
  private HandshakeException describeFailure(Throwable cause) {
    for (Throwable link : Throwables.getCausalChain(cause)) {
      if (link instanceof CloseNotice notice) {
        return new HandshakeException(String.valueOf(notice.getMessage()), notice.isPermanent());
      } else if (link instanceof MalformedDataException) {
        return new HandshakeException(
            "not a Lodestar server, or a damaged handshake: " + link.getMessage(), false);
      } else if (link instanceof NotSslRecordException) {
        return new HandshakeException(
            hasPlaintextNotice
                ? "credentials were given, but the server has no TLS"
                : "not a Lodestar server, or a damaged handshake: the reply is no TLS record",
            hasPlaintextNotice);
      } else if (link instanceof SSLHandshakeException
          && !(link instanceof SslHandshakeTimeoutException)) {
        String reason = Throwables.getRootCause(link).getMessage();
        boolean isCertificateRefused =
            Throwables.getCausalChain(link).stream()
                    .anyMatch(CertificateException.class::isInstance)
                || CERTIFICATE_ALERT.matcher(String.valueOf(reason)).find();
        return new HandshakeException("the TLS handshake failed: " + reason, isCertificateRefused);
      }
    }
    return new HandshakeException(String.valueOf(cause.getMessage()), false);
  }
}
