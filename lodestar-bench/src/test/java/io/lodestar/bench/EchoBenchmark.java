package io.lodestar.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Measures what the sockets alone cost the servers of {@code ClientBenchmark#measureClientCounts}:
 * six threads answer each request with one read and one write, and do nothing else. Run it from the
 * module's test classes, with the arguments {@code measure CLIENT_COUNT}. The server is a second
 * process, because 2,000 clients need 12,000 descriptors on each side.
 */
public final class EchoBenchmark {
  private static final int SHARD_COUNT = 6;
  private static final int CLIENT_THREAD_COUNT = 4;

  // The frames of a lookup of a row of 180 bytes. A write has about the same sizes, in reverse.
  private static final int REQUEST_BYTES = 36;
  private static final int RESPONSE_BYTES = 208;

  private static final int LISTEN_BACKLOG = 4096;
  private static final long RUN_MILLIS = 3000;

  private static final LongAdder responseCount = new LongAdder();

  /** A thread that serves the readable sockets of one selector. */
  private static final class Poller {
    final Selector selector = Selector.open();
    final ByteBuffer buffer = ByteBuffer.allocateDirect(4096);
    final SplittableRandom random = new SplittableRandom(1);

    Poller() throws IOException {}

    void register(SocketChannel channel, List<SocketChannel> clientChannels) throws IOException {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      channel.register(selector, SelectionKey.OP_READ, clientChannels);
    }

    void answerRequest(SelectionKey key) {
      readFrame(key);
      writeFrame((SocketChannel) key.channel(), RESPONSE_BYTES);
    }

    /** A client has one request in flight, and sends the next to a random shard. */
    void sendNextRequest(SelectionKey key) {
      readFrame(key);
      responseCount.increment();
      List<?> channels = (List<?>) key.attachment();
      writeFrame((SocketChannel) channels.get(random.nextInt(SHARD_COUNT)), REQUEST_BYTES);
    }

    void writeFrame(SocketChannel channel, int byteCount) {
      try {
        channel.write(buffer.clear().limit(byteCount));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void readFrame(SelectionKey key) {
      try {
        ((SocketChannel) key.channel()).read(buffer.clear());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void start(Consumer<SelectionKey> handler) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                try {
                  while (true) {
                    selector.select(handler);
                  }
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    }
  }

  private EchoBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int clientCount = Integer.parseInt(arguments[1]);
    if (arguments[0].equals("serve")) {
      serveClients(clientCount);
    } else {
      measureServer(clientCount);
    }
  }

  /** Prints its port, and answers requests until its standard input ends. */
  private static void serveClients(int clientCount) throws IOException {
    List<Poller> shards = createPollers(SHARD_COUNT);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var listener = ServerSocketChannel.open().bind(address, LISTEN_BACKLOG)) {
      System.out.println(listener.socket().getLocalPort());
      for (int index = 0; index < clientCount * SHARD_COUNT; index++) {
        shards.get(index % SHARD_COUNT).register(listener.accept(), List.of());
      }
    }
    shards.forEach(shard -> shard.start(shard::answerRequest));
    System.in.readAllBytes();
  }

  private static void measureServer(int clientCount) throws IOException, InterruptedException {
    Process server =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                EchoBenchmark.class.getName(),
                "serve",
                String.valueOf(clientCount))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    int port = Integer.parseInt(server.inputReader().readLine());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    List<Poller> clientThreads = createPollers(CLIENT_THREAD_COUNT);
    for (int client = 0; client < clientCount; client++) {
      Poller clientThread = clientThreads.get(client % CLIENT_THREAD_COUNT);
      List<SocketChannel> channels = new ArrayList<>();
      while (channels.size() < SHARD_COUNT) {
        channels.add(SocketChannel.open(address));
        clientThread.register(channels.getLast(), channels);
      }
      clientThread.writeFrame(channels.getFirst(), REQUEST_BYTES);
    }
    clientThreads.forEach(thread -> thread.start(thread::sendNextRequest));

    Thread.sleep(RUN_MILLIS);
    long cpuNanos = -getCpuNanos(server);
    long count = -responseCount.sum();
    Thread.sleep(RUN_MILLIS);
    cpuNanos += getCpuNanos(server);
    count += responseCount.sum();
    System.out.printf(
        "%d clients, echo: %d/s, servers %.2f us%n",
        clientCount, count * 1000 / RUN_MILLIS, cpuNanos / 1e3 / count);
  }

  private static List<Poller> createPollers(int count) throws IOException {
    List<Poller> pollers = new ArrayList<>();
    while (pollers.size() < count) {
      pollers.add(new Poller());
    }
    return pollers;
  }

  private static long getCpuNanos(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
