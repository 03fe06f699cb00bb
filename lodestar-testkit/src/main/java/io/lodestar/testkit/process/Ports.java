package io.lodestar.testkit.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Finds free TCP ports on the loopback interface. */
public final class Ports {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 20_000;

  private static final Set<Integer> ALLOCATED_PORTS = new HashSet<>();

  private Ports() {}

  /** Returns a free port that this process has not returned before. */
  public static synchronized int allocatePort() {
    for (int attempt = 0; attempt < 1000; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      if (isPortFree(port) && ALLOCATED_PORTS.add(port)) {
        return port;
      }
    }
    throw new IllegalStateException("no free port in " + MIN_PORT + ".." + MAX_PORT);
  }

  static boolean isPortFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
