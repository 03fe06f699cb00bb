package io.lodestar.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free TCP ports on the loopback interface.
 *
 * <p>A port is unbound while its node starts or is down. So that a concurrent process does not pick
 * it then, each process reserves whole blocks, by listening on a block's first port until it exits.
 */
public final class Ports {
  // Below the ephemeral range, which on some machines starts at 16384, so that no outgoing
  // connection takes the port of a stopped node.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 16_000;
  private static final int BLOCK_SIZE = 50;

  /** Referenced, because the garbage collector would close them. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private static int nextPort;

  private Ports() {}

  /** Returns a free port that neither this process nor another running one has been given. */
  public static synchronized int allocatePort() {
    while (true) {
      if (nextPort % BLOCK_SIZE == 0) {
        RESERVATIONS.add(reserveBlock());
        nextPort = RESERVATIONS.getLast().getLocalPort() + 1;
      }
      int port = nextPort++;
      if (isPortFree(port)) {
        return port;
      }
    }
  }

  static boolean isPortFree(int port) {
    try (ServerSocket socket = bindPort(port)) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }

  private static ServerSocket reserveBlock() {
    IOException failure = null;
    for (int attempt = 0; attempt < 1000; attempt++) {
      int block = ThreadLocalRandom.current().nextInt(MIN_PORT / BLOCK_SIZE, MAX_PORT / BLOCK_SIZE);
      try {
        return bindPort(block * BLOCK_SIZE);
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IllegalStateException("no free port in " + MIN_PORT + ".." + MAX_PORT, failure);
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
