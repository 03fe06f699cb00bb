package io.lodestar.server.relay;

import io.lodestar.core.protocol.Priority;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connections to one node. While they get no answer, it pings that node both directly
 * and through a peer, and uses the peer if only that works. Used on the client's loop.
 */
final class Route {
  private static final Logger LOG = LoggerFactory.getLogger(Route.class);

  /** The interval of the checks, and the timeout of a ping. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A relayed route tries the direct link again after so many checks. */
  private static final int RETURN_CHECK_COUNT = 5;

  /** Passes on the events of one connection, until the route has changed. */
  private final class Observer implements ConnectionListener {
    final ConnectionListener listener;
    long sentByteCount;
    long receivedByteCount;
    boolean isAbandoned;

    Observer(ConnectionListener listener) {
      this.listener = listener;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (!isAbandoned) {
        listener.onFrame(connection, frame);
      }
    }

    @Override
    public void onWritable(Connection connection) {
      if (!isAbandoned) {
        listener.onWritable(connection);
      }
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {
      if (!isAbandoned) {
        observers.remove(connection);
        isAwaitingAnswer |= cause != null || relay != null;
        listener.onClose(connection, cause);
      }
    }
  }

  private static final class Probe implements ConnectionListener {
    boolean isAnswered;

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      isAnswered = true;
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {}
  }

  private final Network network;
  private final EventLoop loop;
  private final Address target;
  private final Supplier<List<Address>> peers;
  private final Map<Connection, Observer> observers = new LinkedHashMap<>();
  private @Nullable Address relay;
  private boolean isAwaitingAnswer;
  private boolean isChecking;
  private int checkCount;

  Route(Network network, EventLoop loop, Address target, Supplier<List<Address>> peers) {
    this.network = network;
    this.loop = loop;
    this.target = target;
    this.peers = peers;
  }

  Connection connect(int endpoint, ConnectionListener listener) {
    var observer = new Observer(listener);
    Connection connection = openConnection(relay, endpoint, observer);
    observers.put(connection, observer);
    if (!isChecking) {
      isChecking = true;
      loop.schedule(INTERVAL_NANOS, this::checkConnections);
    }
    return connection;
  }

  private void checkConnections() {
    boolean hasAnswer = false;
    for (Map.Entry<Connection, Observer> entry : observers.entrySet()) {
      Connection connection = entry.getKey();
      Observer observer = entry.getValue();
      isAwaitingAnswer |= connection.getSentByteCount() > observer.sentByteCount;
      hasAnswer |= connection.getReceivedByteCount() > observer.receivedByteCount;
      observer.sentByteCount = connection.getSentByteCount();
      observer.receivedByteCount = connection.getReceivedByteCount();
    }
    boolean isSilent = isAwaitingAnswer && !hasAnswer;
    isAwaitingAnswer = false;
    if (isSilent) {
      probeRoutes(choosePeer());
    } else if (relay != null && ++checkCount % RETURN_CHECK_COUNT == 0) {
      probeRoutes(relay);
    } else {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    isChecking = !observers.isEmpty() || relay != null;
    if (isChecking) {
      loop.schedule(INTERVAL_NANOS, this::checkConnections);
    }
  }

  private @Nullable Address choosePeer() {
    List<Address> candidates = new ArrayList<>(peers.get());
    // A seed that is no member has no relay, and the node's own address needs none.
    return candidates.remove(target) && !candidates.isEmpty()
        ? candidates.get(loop.getRandom().nextInt(candidates.size()))
        : null;
  }

  /** The direct ping has twice the time, so a node that ends a pause does not get a relay. */
  private void probeRoutes(@Nullable Address peer) {
    if (peer == null) {
      scheduleCheck();
      return;
    }
    var direct = new Probe();
    var relayed = new Probe();
    List<Connection> connections = List.of(sendPing(null, direct), sendPing(peer, relayed));
    loop.schedule(
        INTERVAL_NANOS,
        () -> {
          boolean isRelayInTime = relayed.isAnswered;
          loop.schedule(
              INTERVAL_NANOS,
              () -> {
                connections.forEach(Connection::close);
                if (direct.isAnswered || isRelayInTime) {
                  setRelay(direct.isAnswered ? null : peer);
                }
                scheduleCheck();
              });
        });
  }

  private Connection sendPing(@Nullable Address peer, Probe probe) {
    Connection connection = openConnection(peer, Network.FIRST_CLIENT_ENDPOINT, probe);
    byte[] ping = Priority.LOW.encodePing();
    connection.send(ping, 0, ping.length);
    return connection;
  }

  private Connection openConnection(
      @Nullable Address peer, int endpoint, ConnectionListener listener) {
    return peer == null
        ? network.connect(loop, target, endpoint, listener)
        : Relay.connectThrough(network, loop, peer, target, endpoint, listener);
  }

  /** Reports the closes itself, since a cut link can delay those of the transport. */
  private void setRelay(@Nullable Address newRelay) {
    if (Objects.equals(relay, newRelay)) {
      return;
    }
    relay = newRelay;
    String description = relay == null ? "directly" : "through " + relay;
    LOG.info("HTTP requests reach {} {}", target, description);
    Map<Connection, Observer> abandoned = new LinkedHashMap<>(observers);
    observers.clear();
    abandoned.forEach(
        (connection, observer) -> {
          observer.isAbandoned = true;
          connection.setBorrowingReceiver((_, _) -> {});
          connection.close();
          observer.listener.onClose(
              connection, new IOException("the node is now reached " + description));
        });
  }
}
