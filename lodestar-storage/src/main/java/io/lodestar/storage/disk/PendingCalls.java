package io.lodestar.storage.disk;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the age of blocking disk calls that have not returned. Its clock advances only by ticks,
 * so a pause of the process does not count. Thread-safe.
 */
public final class PendingCalls {
  /** A call in progress, which {@link #close} ends. */
  public final class Call implements AutoCloseable {
    private final long startNanos = clockNanos.get();
    private final Queue<Call> queue;

    private Call(Queue<Call> queue) {
      this.queue = queue;
    }

    @Override
    public void close() {
      queue.remove(this);
    }
  }

  // Oldest first.
  private final Queue<Call> foregroundCalls = new ConcurrentLinkedQueue<>();
  private final Queue<Call> backgroundCalls = new ConcurrentLinkedQueue<>();

  private final AtomicLong clockNanos = new AtomicLong();

  public Call beginCall() {
    var call = new Call(DiskScheduler.isInForegroundTask() ? foregroundCalls : backgroundCalls);
    call.queue.add(call);
    return call;
  }

  public void runCall(DiskScheduler.Request request) throws IOException {
    try (var _ = beginCall()) {
      request.run();
    }
  }

  public void advanceClock(long tickNanos) {
    clockNanos.addAndGet(tickNanos);
  }

  /** Returns the age of the oldest call of a {@link DiskScheduler#newForegroundQueue}, or 0. */
  public long getForegroundAgeNanos() {
    return getMaxAgeNanos(foregroundCalls);
  }

  /** Returns the age of the oldest other call, or 0. */
  public long getBackgroundAgeNanos() {
    return getMaxAgeNanos(backgroundCalls);
  }

  private long getMaxAgeNanos(Queue<Call> calls) {
    Call oldest = calls.peek();
    return oldest == null ? 0 : clockNanos.get() - oldest.startNanos;
  }
}
