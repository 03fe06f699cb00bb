package io.lodestar.kafka.protocol;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.kafka.metrics.GatewayMetrics;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, and enforces their number and their timeouts. */
public final class GatewayListener {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayListener.class);

  /** The buffers of one connection, with TLS, and its state. */
  private static final long CONNECTION_BYTES = 64 << 10;

  private static final int LARGE_REQUEST_BYTES = 16 << 20;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ServerSocket serverSocket;
  private final RequestRouter router;
  private final @Nullable GatewayTls tls;
  private final GatewayMetrics metrics;
  private final long maxConnectionCount;
  private final Semaphore largeRequestBytes = new Semaphore(LARGE_REQUEST_BYTES, /* fair= */ true);
  private final Set<GatewayConnection> connections = ConcurrentHashMap.newKeySet();

  public GatewayListener(
      ServerSocket serverSocket,
      RequestRouter router,
      @Nullable GatewayTls tls,
      long memoryBytes,
      GatewayMetrics metrics) {
    this.metrics = metrics;
    metrics.addGauge("connections", "Open connections of consumers and peers.", connections::size);
    this.serverSocket = serverSocket;
    this.router = router;
    this.tls = tls;
    maxConnectionCount = memoryBytes / CONNECTION_BYTES;
  }

  /** Returns once the server socket is closed. */
  public void acceptConnections() {
    Thread.ofVirtual().start(this::closeExpiredConnections);
    while (!serverSocket.isClosed()) {
      try {
        startConnection(serverSocket.accept());
      } catch (IOException e) {
        LOG.warn("Cannot accept a connection: {}", e.toString());
        Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
      }
    }
  }

  private void startConnection(Socket socket) {
    var connection = new GatewayConnection(socket, router, tls, largeRequestBytes, metrics);
    if (connections.size() >= maxConnectionCount) {
      LOG.warn(
          "Refusing {}: this heap allows {} connections",
          socket.getRemoteSocketAddress(),
          maxConnectionCount);
      metrics.recordClosedConnection("limit");
      connection.close();
      return;
    }
    connections.add(connection);
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                connection.serveRequests();
              } finally {
                connections.remove(connection);
              }
            });
  }

  private void closeExpiredConnections() {
    while (!serverSocket.isClosed()) {
      connections.forEach(GatewayConnection::closeIfExpired);
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
    }
  }
}
