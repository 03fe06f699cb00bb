package io.lodestar.launcher;

import io.lodestar.core.runtime.Address;
import io.lodestar.launcher.SocketOwners.Endpoints;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * A TCP proxy in front of each node, which partitions a local cluster without privileges. Blocked
 * traffic is held and delivered after the heal, as TCP would retransmit it, and is not reset. The
 * sender of a connection is the node whose process owns it, or else a client. Thread-safe.
 */
public final class NodeProxies implements AutoCloseable {
  /** Stands for all processes that are not nodes. */
  public static final int CLIENTS = 0;

  private static final int UNKNOWN = -1;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Starting threads for thousands of clients that reconnect would take seconds. */
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("node-proxy").daemon().factory());

  private record Direction(int from, int to) {}

  private final Supplier<Map<Integer, Long>> processIds;
  private final Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();

  /** Lets new links share one scan. A scan each would time them out, and they would reconnect. */
  private final Object scanLock = new Object();

  NodeProxies(Supplier<Map<Integer, Long>> processIds) {
    this.processIds = processIds;
  }

  /** Starts to forward connections to {@code target}, and returns the proxy's address. */
  Address addProxy(int nodeId, Address target) {
    try {
      var listener = new ServerSocket(Ports.allocatePort(), 4096, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      nodeIds.add(nodeId);
      startThread(() -> acceptConnections(listener, nodeId, target));
      return new Address(target.host(), listener.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Holds the bytes that {@code from} sends to {@code to}. Either may be {@link #CLIENTS}. */
  public void blockTraffic(int from, int to) {
    identifyInitiators();
    blockedDirections.add(new Direction(from, to));
  }

  /** Cuts a node off from the other nodes in both directions. Clients still reach it. */
  public void isolateFromNodes(int nodeId) {
    identifyInitiators();
    for (int otherId : nodeIds) {
      if (otherId != nodeId) {
        blockedDirections.add(new Direction(nodeId, otherId));
        blockedDirections.add(new Direction(otherId, nodeId));
      }
    }
  }

  /** Closes every connection that no node has opened. */
  public void closeClientConnections() {
    identifyInitiators();
    links.stream().filter(link -> link.initiator == CLIENTS).toList().forEach(Link::closeLink);
  }

  /** Unblocks all traffic to and from a node. */
  public synchronized void reconnectNode(int nodeId) {
    blockedDirections.removeIf(direction -> direction.from() == nodeId || direction.to() == nodeId);
    notifyAll();
  }

  public synchronized void healPartitions() {
    blockedDirections.clear();
    notifyAll();
  }

  @Override
  public void close() {
    sockets.forEach(this::closeSocket);
    healPartitions();
  }

  private void acceptConnections(ServerSocket listener, int nodeId, Address target) {
    try {
      while (true) {
        Socket inbound = listener.accept();
        sockets.add(inbound);
        startThread(() -> new Link(inbound, nodeId).forwardTo(target));
      }
    } catch (IOException e) {
      closeSocket(listener);
    }
  }

  /** Reading {@code /proc} is slow, so it happens only for partitions, for all links at once. */
  private void identifyInitiators() {
    List<Link> unidentified = links.stream().filter(link -> link.initiator == UNKNOWN).toList();
    if (!unidentified.isEmpty()) {
      Map<Endpoints, Integer> owners = SocketOwners.findOwners(processIds.get());
      unidentified.forEach(link -> link.initiator = owners.getOrDefault(link.endpoints, CLIENTS));
    }
  }

  private void closeSocket(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void startThread(Runnable task) {
    THREADS.execute(task);
  }

  private final class Link {
    private final Socket inbound;
    private final Socket outbound = new Socket();
    private final int nodeId;
    private final Endpoints endpoints;
    private volatile int initiator = UNKNOWN;

    Link(Socket inbound, int nodeId) {
      this.inbound = inbound;
      this.nodeId = nodeId;
      endpoints = new Endpoints(inbound.getPort(), inbound.getLocalPort());
    }

    void forwardTo(Address target) {
      links.add(this);
      sockets.add(outbound);
      try {
        waitUntilOpen(true);
        outbound.connect(new InetSocketAddress(target.host(), target.port()));
        inbound.setTcpNoDelay(true);
        outbound.setTcpNoDelay(true);
      } catch (IOException | InterruptedException e) {
        closeLink();
        return;
      }
      startThread(() -> copyBytes(outbound, inbound, false));
      copyBytes(inbound, outbound, true);
    }

    private void copyBytes(Socket source, Socket sink, boolean towardNode) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try {
        try {
          for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
            waitUntilOpen(towardNode);
            sink.getOutputStream().write(buffer, 0, length);
          }
        } finally {
          // A close does not cross a partition either.
          waitUntilOpen(towardNode);
        }
      } catch (IOException | InterruptedException e) {
        // Either end has gone, which closing the link tells the other.
      }
      closeLink();
    }

    private void waitUntilOpen(boolean towardNode) throws InterruptedException {
      if (blockedDirections.isEmpty()) {
        return;
      }
      if (initiator == UNKNOWN) {
        synchronized (scanLock) {
          if (initiator == UNKNOWN) {
            identifyInitiators();
          }
        }
      }
      var direction =
          towardNode ? new Direction(initiator, nodeId) : new Direction(nodeId, initiator);
      synchronized (NodeProxies.this) {
        while (blockedDirections.contains(direction)) {
          NodeProxies.this.wait();
        }
      }
    }

    private void closeLink() {
      links.remove(this);
      closeSocket(inbound);
      closeSocket(outbound);
    }
  }
}
