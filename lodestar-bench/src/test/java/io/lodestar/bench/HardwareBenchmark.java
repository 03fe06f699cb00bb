package io.lodestar.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the unit costs that bound the main job. It needs only the JDK: {@code java
 * -XX:+UseTransparentHugePages -Xms2g HardwareBenchmark.java DIRECTORY}.
 */
public final class HardwareBenchmark {
  private static final int SAMPLE_COUNT = 4000;

  /** About the time between two batches on a shard, in which an idle core halts. */
  private static final long PAUSE_NANOS = 500_000;

  private interface Operation {
    void run(int sampleIndex) throws IOException;
  }

  private HardwareBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    measureRoundTrip();
    measureSync(Files.createTempFile(Path.of(arguments[0]), "sync", ".tmp"));
    measureCacheMiss();
  }

  private static void measureRoundTrip() throws IOException {
    try (var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var client = SocketChannel.open(listener.getLocalAddress());
        var server = listener.accept()) {
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread.ofPlatform().daemon().start(() -> echoBytes(server));
      ByteBuffer buffer = ByteBuffer.allocateDirect(1);
      measureOperation(
          "loopback round trip",
          _ -> {
            client.write(buffer.clear());
            client.read(buffer.clear());
          });
    }
  }

  private static void echoBytes(SocketChannel channel) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(1);
    try {
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        channel.read(buffer.clear());
        channel.write(buffer.flip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void measureSync(Path path) throws IOException {
    ByteBuffer block = ByteBuffer.allocateDirect(64 << 10);
    try (var file =
        FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        file.write(block.clear());
      }
      file.force(true);
      measureOperation(
          "64 KiB write and fdatasync",
          index -> {
            file.write(block.clear(), (long) index * block.capacity());
            file.force(false);
          });
    }
  }

  /** Follows one random cycle through 1 GiB, so that each load depends on the previous one. */
  private static void measureCacheMiss() {
    int stride = 16;
    int lineCount = 1 << 24;
    int[] successors = new int[lineCount * stride];
    var random = new SplittableRandom(1);
    for (int line = 1; line < lineCount; line++) {
      int predecessor = random.nextInt(line) * stride;
      successors[line * stride] = successors[predecessor];
      successors[predecessor] = line * stride;
    }
    int stepCount = 1 << 22;
    int position = 0;
    long startNanos = System.nanoTime();
    for (int step = 0; step < stepCount; step++) {
      position = successors[position];
    }
    System.out.printf(
        "dependent cache miss: %d ns (ended at %d)%n",
        (System.nanoTime() - startNanos) / stepCount, position);
  }

  private static void measureOperation(String name, Operation operation) throws IOException {
    long[] nanos = new long[SAMPLE_COUNT];
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      LockSupport.parkNanos(PAUSE_NANOS);
      long startNanos = System.nanoTime();
      operation.run(index);
      nanos[index] = System.nanoTime() - startNanos;
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50 %d us, p99 %d us, p99.9 %d us; caller's CPU with its pause %d us%n",
        name,
        nanos[SAMPLE_COUNT / 2] / 1000,
        nanos[SAMPLE_COUNT * 99 / 100] / 1000,
        nanos[SAMPLE_COUNT * 999 / 1000] / 1000,
        cpuNanos / SAMPLE_COUNT / 1000);
  }
}
