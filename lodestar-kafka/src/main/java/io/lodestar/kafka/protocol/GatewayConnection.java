package io.lodestar.kafka.protocol;

import io.lodestar.core.security.AuthenticationException;
import io.lodestar.core.security.Caller;
import io.lodestar.kafka.metrics.GatewayMetrics;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.network.Send;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one connection on a virtual thread, one request at a time, as a Kafka broker does. */
final class GatewayConnection {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayConnection.class);
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A larger request needs authentication, and waits for its share of the memory. */
  private static final int SMALL_REQUEST_BYTES = 32 << 10;

  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Socket socket;
  private final RequestRouter router;
  private final @Nullable GatewayTls tls;
  private final Semaphore largeRequestBytes;
  private final GatewayMetrics metrics;
  private final ConsumerSession session;
  private final long acceptNanos = System.nanoTime();
  private volatile long deadlineNanos = acceptNanos + IDLE_TIMEOUT.toNanos();

  GatewayConnection(
      Socket socket,
      RequestRouter router,
      @Nullable GatewayTls tls,
      Semaphore largeRequestBytes,
      GatewayMetrics metrics) {
    this.metrics = metrics;
    this.socket = socket;
    this.router = router;
    this.tls = tls;
    this.largeRequestBytes = largeRequestBytes;
    session = new ConsumerSession((InetSocketAddress) socket.getRemoteSocketAddress());
  }

  void serveRequests() {
    try {
      socket.setTcpNoDelay(true);
      Socket transport = openTransport();
      var input = new DataInputStream(new BufferedInputStream(transport.getInputStream()));
      OutputStream output = transport.getOutputStream();
      while (!session.closesAfterResponse) {
        setTimeout(IDLE_TIMEOUT);
        serveRequest(input.readInt(), input, output);
      }
    } catch (RuntimeException | SSLException e) {
      metrics.recordClosedConnection(e instanceof SSLException ? "tls" : "request");
      LOG.warn("Closing the connection from {}: {}", session.remoteAddress, e.toString());
    } catch (IOException | InterruptedException e) {
      LOG.debug("The connection from {} ended", session.remoteAddress, e);
    } finally {
      close();
      session.close();
    }
  }

  /** Closes the connection if it has timed out, or its caller's access has ended. Thread-safe. */
  void closeIfExpired() {
    Caller caller = session.caller;
    long nowNanos = System.nanoTime();
    if (caller == null
        ? nowNanos - acceptNanos > AUTHENTICATION_TIMEOUT.toNanos()
        : nowNanos - deadlineNanos > 0
            || (tls != null && tls.authenticator().findRefusal(caller, Instant.now()) != null)) {
      close();
    }
  }

  /** Closes the socket below TLS, since closing TLS would wait for a blocked write. */
  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Cannot close the connection from {}", session.remoteAddress, e);
    }
  }

  private Socket openTransport() throws IOException {
    if (tls == null) {
      session.caller = Caller.UNRESTRICTED;
      return socket;
    }
    SSLSocket tlsSocket = tls.acceptHandshake(socket);
    session.tlsSession = tlsSocket.getSession();
    try {
      session.caller = tls.authenticator().authenticate(tlsSocket.getSession(), "", Instant.now());
    } catch (AuthenticationException e) {
      LOG.debug("{} needs SASL: {}", session.remoteAddress, e.getMessage());
    }
    return tlsSocket;
  }

  private void serveRequest(int length, DataInputStream input, OutputStream output)
      throws IOException, InterruptedException {
    int maxLength = session.caller == null ? SMALL_REQUEST_BYTES : MAX_REQUEST_BYTES;
    if (length < 0 || length > maxLength) {
      throw new InvalidRequestException(
          "the request length %d is outside 0..%d".formatted(length, maxLength));
    }
    int reservedBytes = length > SMALL_REQUEST_BYTES ? length : 0;
    if (reservedBytes > 0) {
      largeRequestBytes.acquire(reservedBytes);
    }
    try {
      setTimeout(TRANSFER_TIMEOUT);
      var frame = new byte[length];
      input.readFully(frame);
      setTimeout(IDLE_TIMEOUT);
      Send response = router.handleFrame(ByteBuffer.wrap(frame), session);
      setTimeout(TRANSFER_TIMEOUT);
      ResponseChannel.sendResponse(response, output);
    } finally {
      largeRequestBytes.release(reservedBytes);
      router.releaseResponse(session);
    }
  }

  private void setTimeout(Duration timeout) {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }
}
