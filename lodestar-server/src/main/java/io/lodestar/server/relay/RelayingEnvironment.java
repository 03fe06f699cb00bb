package io.lodestar.server.relay;

import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.version.VersionNegotiator;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The environment of one client on a node's machine, which shares that node's links. Its
 * connections take a {@link Route} around a link that is cut.
 */
public final class RelayingEnvironment implements Environment, Network {
  private final Environment delegate;
  private final Supplier<List<Address>> peers;
  private final Map<Address, Route> routes = new HashMap<>();

  /** {@code peers} returns the addresses of the other members. */
  public RelayingEnvironment(Environment delegate, Supplier<List<Address>> peers) {
    this.delegate = delegate;
    this.peers = peers;
  }

  @Override
  public Connection connect(
      EventLoop loop, Address address, int endpoint, ConnectionListener listener) {
    return routes
        .computeIfAbsent(address, _ -> new Route(delegate.getNetwork(), loop, address, peers))
        .connect(endpoint, listener);
  }

  @Override
  public Closeable listen(Address address, Acceptor acceptor) throws IOException {
    return delegate.getNetwork().listen(address, acceptor);
  }

  @Override
  public VersionNegotiator getNegotiator() {
    return delegate.getNetwork().getNegotiator();
  }

  @Override
  public Network getNetwork() {
    return this;
  }

  @Override
  public EventLoop newEventLoop(String name) {
    return delegate.newEventLoop(name);
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return delegate.newBlockingExecutor(name, threadCount);
  }

  @Override
  public boolean isBlockingAllowed() {
    return delegate.isBlockingAllowed();
  }

  @Override
  public void halt(String reason, Throwable cause) {
    delegate.halt(reason, cause);
  }
}
