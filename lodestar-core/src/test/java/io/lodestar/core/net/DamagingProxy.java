package io.lodestar.core.net;

import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards one loopback connection, and flips a bit of one byte in one direction. */
public final class DamagingProxy implements AutoCloseable {
  private static final int NO_INDEX = -1;

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  public DamagingProxy(Address target, boolean damagesResponse, int byteIndex) throws IOException {
    var unused =
        threads.submit(
            () -> {
              Socket client = listener.accept();
              var server = new Socket(target.host(), target.port());
              var responses =
                  threads.submit(
                      () -> copyBytes(server, client, damagesResponse ? byteIndex : NO_INDEX));
              return copyBytes(client, server, damagesResponse ? NO_INDEX : byteIndex)
                  + responses.get();
            });
  }

  public Address getAddress() {
    return new Address("127.0.0.1", listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }

  /** Returns the byte count, after closing both sockets. */
  private static int copyBytes(Socket source, Socket target, int damagedIndex) throws IOException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      int index = 0;
      for (int value; (value = source.getInputStream().read()) >= 0; index++) {
        target.getOutputStream().write(index == damagedIndex ? value ^ 1 : value);
      }
      return index;
    }
  }
}
