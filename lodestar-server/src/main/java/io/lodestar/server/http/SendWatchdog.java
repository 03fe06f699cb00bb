package io.lodestar.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Disconnects clients that stop reading a response, which would otherwise hold its share of the
 * node's limits forever. The JDK's server can only limit a response's total time, which a stream
 * must not have.
 */
final class SendWatchdog implements AutoCloseable {
  /** The JDK's server keeps, per connection, a buffer of twice its largest write. */
  private static final int MAX_WRITE_BYTES = 16 << 10;

  private interface Send {
    void run() throws IOException;
  }

  private final Map<Thread, Long> sendStartNanos = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("http-watchdog").daemon().factory());

  SendWatchdog(Duration timeout) {
    long timeoutNanos = timeout.toNanos();
    timer.scheduleWithFixedDelay(
        () -> interruptStalledSends(timeoutNanos), 0, timeoutNanos / 4, TimeUnit.NANOSECONDS);
  }

  /** Returns a stream whose writes to {@code body} fail once one blocks for the timeout. */
  OutputStream watchBody(OutputStream body) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        watchSend(() -> body.write(value));
      }

      @Override
      public void write(byte[] array, int offset, int length) throws IOException {
        for (int sentCount = 0; sentCount < length; sentCount += MAX_WRITE_BYTES) {
          int start = sentCount;
          watchSend(
              () -> body.write(array, offset + start, Math.min(MAX_WRITE_BYTES, length - start)));
        }
      }

      @Override
      public void flush() throws IOException {
        watchSend(body::flush);
      }
    };
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void watchSend(Send send) throws IOException {
    sendStartNanos.put(Thread.currentThread(), System.nanoTime());
    try {
      send.run();
    } finally {
      sendStartNanos.remove(Thread.currentThread());
    }
  }

  /** An interrupt closes the socket in which its thread is blocked. */
  private void interruptStalledSends(long timeoutNanos) {
    sendStartNanos.forEach(
        (thread, startNanos) -> {
          if (System.nanoTime() - startNanos > timeoutNanos) {
            thread.interrupt();
          }
        });
  }
}
