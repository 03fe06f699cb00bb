package io.lodestar.check.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A TCP proxy to one node that withholds a client's request, and delivers it after the client has
 * gone.
 */
final class DelayingProxy implements AutoCloseable {
  private record HeldRequest(Socket target, byte[] bytes) {}

  private final ServerSocket listener;
  private final HostAndPort server;
  private final String marker;
  private final AtomicInteger remainingPassCount;
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final Queue<HeldRequest> heldRequests = new ConcurrentLinkedQueue<>();

  /**
   * Forwards the first {@code passCount} requests that contain {@code marker}, and holds the
   * others.
   */
  DelayingProxy(String server, String marker, int passCount) {
    this.server = HostAndPort.fromString(server);
    this.marker = marker;
    remainingPassCount = new AtomicInteger(passCount);
    try {
      listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofVirtual().start(this::acceptConnections);
  }

  String getAddress() {
    return HostAndPort.fromParts(
            listener.getInetAddress().getHostAddress(), listener.getLocalPort())
        .toString();
  }

  /** Returns whether a request was delivered. */
  boolean deliverRequests() {
    boolean delivered = false;
    for (HeldRequest request; (request = heldRequests.poll()) != null; ) {
      try {
        request.target().getOutputStream().write(request.bytes());
        delivered = true;
      } catch (IOException e) {
        // The node has restarted, so the request is lost.
      }
    }
    return delivered;
  }

  @Override
  public void close() {
    try {
      listener.close();
      for (Socket socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket inbound = listener.accept();
        sockets.add(inbound);
        var outbound = new Socket(server.getHost(), server.getPort());
        sockets.add(outbound);
        Thread.ofVirtual().start(() -> copyBytes(inbound, outbound, true));
        Thread.ofVirtual().start(() -> copyBytes(outbound, inbound, false));
      }
    } catch (IOException e) {
      // The proxy is closed, or the node is down and the client times out.
    }
  }

  private void copyBytes(Socket source, Socket target, boolean towardNode) {
    byte[] buffer = new byte[64 << 10];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (towardNode
            && new String(buffer, 0, length, ISO_8859_1).contains(marker)
            && remainingPassCount.getAndDecrement() <= 0) {
          heldRequests.add(new HeldRequest(target, Arrays.copyOf(buffer, length)));
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException e) {
      // A close is not forwarded, because the node would discard the held request.
    }
  }
}
