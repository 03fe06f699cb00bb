package io.lodestar.kafka.log;

import io.lodestar.kafka.metrics.GatewayMetrics;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;

/** The cache and the cursor threads that all topics share. Together they take 5/8 of the heap. */
public final class LogResources {
  /** What one reader of a remote blob store holds with the largest rows, and its unread batches. */
  private static final long CURSOR_BYTES = 96 << 20;

  final Compression compression;
  final BatchCache cache;
  final GatewayMetrics metrics;
  private final ThreadPoolExecutor cursorThreads;

  public LogResources(long heapBytes, Compression compression, GatewayMetrics metrics) {
    this.metrics = metrics;
    this.compression = compression;
    cache = new BatchCache(heapBytes / 4);
    int cursorCount = Math.clamp(heapBytes * 3 / 8 / CURSOR_BYTES, 2, 64);
    cursorThreads =
        new ThreadPoolExecutor(
            cursorCount,
            cursorCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("kafka-cursor-", 0).factory());
    metrics.addGauge("cache_bytes", "Cached record batches.", cache::getByteCount);
    metrics.addGauge(
        "queued_cursors", "Cursors that wait for a thread.", cursorThreads.getQueue()::size);
  }

  /** Runs {@code cursor} on one of the threads, in order of submission. */
  void submitCursor(Runnable cursor) {
    cursorThreads.execute(cursor);
  }

  boolean hasQueuedCursors() {
    return !cursorThreads.getQueue().isEmpty();
  }
}
