package io.lodestar.client.internal.history;

import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one worker's open files. While other workers wait for memory, it expires after a
 * time slice, so that a slow consumer does not block them. Owned by the client's event loop.
 */
final class ColdReadReservation {
  /** One share of prefetched batches, the current and the spare one, footers and decoded pages. */
  private static final long READER_BYTES = 80 << 20;

  private static final long TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final @Nullable MemoryGate gate;
  private final Runnable onExpiry;
  private EventLoop.@Nullable Timer timer;
  private boolean isHeld;
  private boolean isExpired;

  /** Without {@code gate}, memory is unlimited. */
  ColdReadReservation(EventLoop loop, @Nullable MemoryGate gate, Runnable onExpiry) {
    this.loop = loop;
    this.gate = gate;
    this.onExpiry = onExpiry;
  }

  /** Runs {@code task} once the memory is reserved, which may be at once. */
  void acquire(Runnable task) {
    if (gate == null || isHeld) {
      task.run();
      return;
    }
    gate.submit(
        READER_BYTES,
        () -> {
          isHeld = true;
          task.run();
        });
  }

  /** Starts the time slice. Without progress, an expiry would only repeat the same reads. */
  void recordProgress() {
    if (isHeld && timer == null) {
      timer = loop.schedule(TIME_SLICE_NANOS, this::checkExpiry);
    }
  }

  boolean isExpired() {
    return isExpired;
  }

  void release() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (gate != null && isHeld) {
      isHeld = false;
      isExpired = false;
      gate.release(READER_BYTES);
    }
  }

  private void checkExpiry() {
    isExpired = gate != null && gate.hasWaiters();
    if (isExpired) {
      onExpiry.run();
    } else {
      timer = loop.schedule(TIME_SLICE_NANOS, this::checkExpiry);
    }
  }
}
