package io.lodestar.parquet;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Serves ranges of local files with the latency and per-request bandwidth of a blob store. */
final class SlowFileServer implements AutoCloseable {
  private static final long LATENCY_NANOS = 20_000_000;

  /** 25 MB/s. */
  private static final long NANOS_PER_BYTE = 40;

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();

  SlowFileServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    server.createContext("/", this::serveRange);
    server.setExecutor(threads);
    server.start();
  }

  /** Returns the slice with a URL. URLs that differ in {@code alias} look like distinct files. */
  FileSlice toRemoteSlice(FileSlice slice, int alias) {
    String url =
        "http://localhost:" + server.getAddress().getPort() + slice.location() + "/" + alias;
    return new FileSlice(
        url, slice.fileLength(), slice.bucket(), slice.startOffset(), slice.endOffset());
  }

  /** Describes the traffic since the previous call. */
  String takeStatistics() {
    return requestCount.getAndSet(0) + " requests, " + byteCount.getAndSet(0) / 1_000_000 + " MB";
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void serveRange(HttpExchange exchange) throws IOException {
    String[] range = exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
    long position = Long.parseLong(range[1]);
    long length = Long.parseLong(range[2]) + 1 - position;
    requestCount.incrementAndGet();
    byteCount.addAndGet(length);
    long dueNanos = System.nanoTime() + LATENCY_NANOS;
    byte[] buffer = new byte[64 << 10];
    try (var file =
        new RandomAccessFile(
            Path.of(exchange.getRequestURI().getPath()).getParent().toFile(), "r")) {
      file.seek(position);
      exchange.sendResponseHeaders(206, length);
      for (long remaining = length; remaining > 0; remaining -= buffer.length) {
        int count = (int) Math.min(buffer.length, remaining);
        file.readFully(buffer, 0, count);
        dueNanos += count * NANOS_PER_BYTE;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        exchange.getResponseBody().write(buffer, 0, count);
      }
    } finally {
      exchange.close();
    }
  }
}
