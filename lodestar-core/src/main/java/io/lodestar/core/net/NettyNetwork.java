package io.lodestar.core.net;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.net.IdentityLoader.Identity;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.AuthenticationException;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Credentials;
import io.lodestar.core.version.Agreement;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionMismatchException;
import io.lodestar.core.version.VersionNegotiator;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens and accepts TCP connections, with epoll where it is available and NIO elsewhere. */
final class NettyNetwork implements Network {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int MAX_READ_BYTES = 256 << 10;

  private final TransportConfig config;
  private final Supplier<NettyEventLoop> acceptorLoops;
  private final Executor resolver;
  private final @Nullable IdentityLoader identityLoader;
  private final @Nullable Authenticator authenticator;
  private final AtomicInteger clientConnectionCount = new AtomicInteger();
  private final PendingHandshakes pendingHandshakes = new PendingHandshakes();
  private final VersionNegotiator negotiator = new VersionNegotiator(Release.CURRENT);
  private volatile ClientMemory clientMemory =
      new ClientMemory(new MemoryBudget(Runtime.getRuntime().maxMemory() / 2));
  private volatile @Nullable UUID clusterId;
  private volatile boolean node;
  private volatile boolean pinning;

  NettyNetwork(TransportConfig config, Supplier<NettyEventLoop> acceptorLoops, Executor resolver) {
    this.config = config;
    this.acceptorLoops = acceptorLoops;
    this.resolver = resolver;
    Credentials credentials = config.credentials();
    identityLoader = credentials == null ? null : new IdentityLoader(credentials);
    authenticator =
        credentials == null ? null : new Authenticator(credentials, config.revokedCallers());
  }

  static IoHandlerFactory newIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  @Override
  public Connection connect(
      EventLoop eventLoop, Address address, int endpoint, ConnectionListener listener) {
    NettyEventLoop loop = (NettyEventLoop) eventLoop;
    var connection = new NettyConnection(loop, Caller.UNRESTRICTED, null, null);
    connection.setListener(listener);
    boolean literal =
        NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host());
    Executor executor = literal && identityLoader == null ? Runnable::run : resolver;
    executor.execute(
        () -> {
          var resolved = new InetSocketAddress(address.host(), address.port());
          Identity identity = identityLoader == null ? null : identityLoader.loadIdentity();
          loop.execute(() -> openChannel(loop, address, resolved, endpoint, identity, connection));
        });
    return connection;
  }

  @Override
  public Closeable listen(Address address, Acceptor acceptor) throws IOException {
    Credentials credentials = config.credentials();
    SslContext tls = credentials == null ? null : TlsContexts.createServerContext(credentials);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptorLoops.get().getIoLoop())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                newInitializer(
                    channel -> {
                      if (tls != null) {
                        // A plaintext caller is told why it is refused; see authenticate.
                        channel.pipeline().addLast(new OptionalSslHandler(tls));
                      }
                      channel.pipeline().addLast(new InboundHandshake(this, acceptor));
                    }))
            .bind(new InetSocketAddress(address.host(), address.port()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    return () -> binding.channel().close().awaitUninterruptibly(CONNECT_TIMEOUT_MILLIS);
  }

  @Override
  public VersionNegotiator getNegotiator() {
    return negotiator;
  }

  void setClusterId(UUID newClusterId) {
    clusterId = newClusterId;
    node = true;
  }

  void setMemoryBudget(MemoryBudget budget) {
    clientMemory = new ClientMemory(budget);
  }

  void pinFirstCluster() {
    pinning = true;
  }

  Hello createHello(int endpoint, String token) {
    return new Hello(endpoint, node, clusterId, token, negotiator.getOffer());
  }

  /** Negotiates the protocol version, after {@link #checkCluster}. */
  Agreement negotiate(Channel channel, Hello sent, Hello remote, boolean isPeerTrusted)
      throws VersionMismatchException {
    Agreement agreement =
        negotiator.negotiate(sent.offer(), remote.offer(), isPeerTrusted && remote.node());
    Runnable untrackAction = negotiator.trackConnection(remote.offer(), channel::close);
    channel.closeFuture().addListener(unused -> untrackAction.run());
    return agreement;
  }

  /** Checks the other side's cluster, and adopts it if this is a client that has met none yet. */
  synchronized void checkCluster(Hello remote) throws CloseNotice {
    if (clusterId == null && pinning) {
      clusterId = remote.clusterId();
    }
    if (clusterId != null && remote.clusterId() != null && !clusterId.equals(remote.clusterId())) {
      throw new CloseNotice(
          "one side belongs to cluster " + clusterId + ", the other to " + remote.clusterId(),
          true);
    }
  }

  @Nullable Authenticator findAuthenticator() {
    return authenticator;
  }

  boolean requiresTls() {
    return authenticator != null;
  }

  Caller authenticate(Channel channel, String token) throws CloseNotice {
    if (authenticator == null) {
      return Caller.UNRESTRICTED;
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      throw new CloseNotice("the server requires TLS, and no credentials were given", true);
    }
    try {
      return authenticator.authenticate(tls.engine().getSession(), token, Instant.now());
    } catch (AuthenticationException e) {
      throw new CloseNotice(String.valueOf(e.getMessage()), true);
    }
  }

  /** Counts a client's connection, and returns the memory that it shares with the others. */
  ClientMemory admitClient(Channel channel) throws CloseNotice {
    if (clientConnectionCount.incrementAndGet() > config.maxConnections()) {
      clientConnectionCount.decrementAndGet();
      throw new CloseNotice(
          "the node is at its limit of " + config.maxConnections() + " client connections", false);
    }
    channel.closeFuture().addListener(unused -> clientConnectionCount.decrementAndGet());
    return clientMemory;
  }

  private void openChannel(
      NettyEventLoop loop,
      Address address,
      InetSocketAddress resolved,
      int endpoint,
      @Nullable Identity identity,
      NettyConnection connection) {
    if (resolved.isUnresolved()) {
      connection.abort(new UnknownHostException("unknown host " + address.host()));
      return;
    }
    var hello = createHello(endpoint, identity == null ? "" : identity.credentials().token());
    var target =
        identity == null ? null : new PendingHandshakes.Target(loop, address, hello, identity);
    if (target != null && pendingHandshakes.transferHandshake(target, connection)) {
      connection.markTlsHandshakeStarted();
      return;
    }
    var handshake = new OutboundHandshake(this, hello, connection);
    new Bootstrap()
        .group(loop.getIoLoop())
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .disableResolver()
        .handler(
            newInitializer(
                channel -> {
                  if (identity != null) {
                    channel
                        .pipeline()
                        .addLast(
                            handshake.newPlaintextDetector(),
                            identity
                                .tls()
                                .newHandler(channel.alloc(), address.host(), address.port()));
                  }
                  channel.pipeline().addLast(handshake);
                }))
        .connect(resolved)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.abort(new ConnectException(result.cause().getMessage()));
              } else if (target != null) {
                // Not earlier, because an unanswered SYN is repeated only after seconds.
                pendingHandshakes.addHandshake(target, handshake);
                connection.markTlsHandshakeStarted();
              }
            });
  }

  private static ChannelInitializer<Channel> newInitializer(Consumer<Channel> addHandlers) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        var options = channel.config();
        options.setOption(ChannelOption.TCP_NODELAY, true);
        options.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
          options.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        }
        options.setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(4 << 10, 16 << 10, MAX_READ_BYTES));
        addHandlers.accept(channel);
      }
    };
  }
}
