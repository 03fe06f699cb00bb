package io.lodestar.core.net;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Caller;
import io.lodestar.core.version.Agreement;
import io.lodestar.core.version.VersionMismatchException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The accepting side of the handshake. It runs on the acceptor's thread, so that TLS negotiation
 * never delays a shard, and then moves the channel to the event loop of its endpoint.
 */
final class InboundHandshake extends HandshakeHandler {
  private static final Logger LOG = LoggerFactory.getLogger(InboundHandshake.class);

  private final NettyNetwork network;
  private final Network.Acceptor acceptor;

  InboundHandshake(NettyNetwork network, Network.Acceptor acceptor) {
    this.network = network;
    this.acceptor = acceptor;
  }

  @Override
  void handleHello(Channel channel, Hello hello, ByteBuf remainder) throws CloseNotice {
    if (remainder.isReadable()) {
      throw new MalformedDataException("a frame was sent before the handshake was answered");
    }
    Caller caller = network.authenticate(channel, hello.token());
    network.checkCluster(hello);
    Hello reply = network.createHello(hello.endpoint(), "");
    Agreement agreement;
    try {
      agreement = network.negotiate(channel, reply, hello, caller.isNode());
    } catch (VersionMismatchException e) {
      // The other side derives the same refusal from the reply.
      LOG.debug("Refused the connection from {}: {}", channel.remoteAddress(), e.getMessage());
      channel.config().setAutoRead(false);
      channel.pipeline().addLast(new EarlyFrameGuard());
      channel.writeAndFlush(reply.encode()).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    if (!(acceptor.getEventLoop(hello.endpoint()) instanceof NettyEventLoop loop)) {
      throw new CloseNotice("this node does not serve endpoint " + hello.endpoint(), false);
    }
    // Clients must not be able to use up the connections and memory that replication needs.
    ClientMemory memory = hello.node() && caller.isNode() ? null : network.admitClient(channel);
    channel.config().setAutoRead(false);
    var guard = new EarlyFrameGuard();
    channel.pipeline().addLast(guard);
    channel
        .deregister()
        .addListener(
            deregistration ->
                loop.getIoLoop()
                    .register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess() && channel.isActive()) {
                            channel.pipeline().remove(guard);
                            loop.runTask(
                                () -> accept(channel, loop, caller, memory, reply, agreement));
                          }
                        }));
  }

  @Override
  void handleFailure(Channel channel, Throwable cause) {
    LOG.debug("Refused the connection from {}: {}", channel.remoteAddress(), cause.toString());
    if (cause instanceof CloseNotice notice) {
      channel.writeAndFlush(notice.encode()).addListener(ChannelFutureListener.CLOSE);
    } else if (network.requiresTls() && channel.pipeline().get(SslHandler.class) == null) {
      // After a damaged TLS record, a plaintext notice would mean that this server has no TLS.
      channel.close();
    } else if (cause instanceof MalformedDataException || cause instanceof DamagedFrameException) {
      // A damaged length or magic is malformed too, so a retry may help.
      handleFailure(channel, new CloseNotice("invalid handshake: " + cause.getMessage(), false));
    } else {
      channel.close();
    }
  }

  private void accept(
      Channel channel,
      NettyEventLoop loop,
      Caller caller,
      @Nullable ClientMemory memory,
      Hello reply,
      Agreement agreement) {
    channel.writeAndFlush(reply.encode());
    var connection = new NettyConnection(loop, caller, network.findAuthenticator(), memory);
    connection.setAgreement(agreement);
    connection.setListener(acceptor.accept(reply.endpoint(), connection));
    connection.attach(channel);
  }

  /** Closes a channel that sends or fails while it moves between loops. */
  private static final class EarlyFrameGuard extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
      context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
