package io.lodestar.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts HTTP connections, and serves the requests of each in order on a virtual thread. */
final class HttpListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
  private static final int BACKLOG = 1024;
  static final int MAX_READ_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 64 << 10;

  /** A stream position in a URL names every bucket. */
  private static final int MAX_REQUEST_LINE_BYTES = 384 << 10;

  interface ExchangeHandler {
    /** Sends the response. An exception closes the connection without completing it. */
    void serveExchange(HttpExchange exchange) throws IOException;
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
          new DefaultThreadFactory("http", /* daemon= */ true),
          NioIoHandler.newFactory());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final @Nullable SslContext tls;
  private final ConnectionLimiter limiter;
  private final Duration clientTimeout;
  private final ExchangeHandler handler;
  private final InlineRequests.Router inlineRouter;
  private final RequestDrainer drainer;
  private final Channel serverChannel;
  private final int port;

  /** {@code clientTimeout} bounds the wait for a request's head, its body, and each write. */
  HttpListener(
      InetSocketAddress address,
      @Nullable SslContext tls,
      ConnectionLimiter limiter,
      RequestDrainer drainer,
      Duration clientTimeout,
      ExchangeHandler handler,
      InlineRequests.Router inlineRouter)
      throws IOException {
    this.inlineRouter = inlineRouter;
    this.tls = tls;
    this.limiter = limiter;
    this.drainer = drainer;
    this.clientTimeout = clientTimeout;
    this.handler = handler;
    ChannelFuture bind =
        new ServerBootstrap()
            .group(loops)
            .channelFactory((ChannelFactory<ServerChannel>) DrainingServerChannel::new)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            // A client may close its output after the request, and still read the response.
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 2048, MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptChannel(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      close();
      throw new IOException(bind.cause().getMessage(), bind.cause());
    }
    serverChannel = bind.channel();
    port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  int getPort() {
    return port;
  }

  /** Returns once the port is closed and the limiter counts every accepted connection. */
  void stopAccepting() {
    // The socket of a registered channel would stay open until its selector's next call.
    var unused = serverChannel.deregister().awaitUninterruptibly();
    unused = serverChannel.close().awaitUninterruptibly();
    for (EventExecutor loop : loops) {
      var _ = loop.submit(() -> {}).awaitUninterruptibly();
    }
  }

  /** Closes the connections first, so that no interrupted handler can complete its response. */
  @Override
  public void close() {
    var unused = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    executor.shutdownNow();
  }

  private void acceptChannel(SocketChannel channel) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    var decoder =
        new MeteredRequestDecoder(
            new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_READ_BYTES),
            byteCount -> limiter.addHeadBytes(channel, byteCount));
    var connection = new HttpConnection(channel, limiter, clientTimeout);
    channel
        .pipeline()
        .addLast(
            decoder,
            new HttpResponseEncoder(),
            new InlineRequests(connection, decoder, drainer, inlineRouter),
            connection);
    executor.execute(
        () ->
            ScopedValue.where(HandlerWaits.CONNECTION, connection)
                .run(() -> serveConnection(connection, decoder)));
  }

  private void serveConnection(HttpConnection connection, MeteredRequestDecoder decoder) {
    try (connection) {
      while (serveRequest(connection)) {
        decoder.releaseRequest();
      }
    } catch (IOException | HttpException e) {
      LOG.debug("An HTTP connection ended", e);
    }
  }

  /** Returns whether the connection can serve another request. */
  private boolean serveRequest(HttpConnection connection) throws IOException {
    try (HttpExchange exchange = HttpExchange.readRequest(connection, drainer)) {
      exchange.sendContinueIfExpected();
      handler.serveExchange(exchange);
      return exchange.finish();
    }
  }
}
