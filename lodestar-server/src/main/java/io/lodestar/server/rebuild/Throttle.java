package io.lodestar.server.rebuild;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.Futures;
import java.util.concurrent.CompletableFuture;

/** Enforces a configured limit on the combined rate of its callers. Thread-safe. */
public final class Throttle {
  private final double nanosPerByte;
  private boolean isUsed;
  private long availableAtNanos;

  public Throttle(long bytesPerSecond) {
    nanosPerByte = 1e9 / (double) bytesPerSecond;
  }

  /**
   * Accounts for {@code byteCount}, and completes on the calling {@code loop} once the earlier
   * bytes are within the rate.
   */
  public CompletableFuture<Empty> acquireBytes(EventLoop loop, long byteCount) {
    long delayNanos = reserveBytes(loop, byteCount);
    return delayNanos == 0
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : Futures.sleep(loop, delayNanos);
  }

  private synchronized long reserveBytes(EventLoop loop, long byteCount) {
    long nowNanos = loop.getNanoTime();
    long delayNanos = isUsed ? Math.max(0, availableAtNanos - nowNanos) : 0;
    isUsed = true;
    availableAtNanos = nowNanos + delayNanos + (long) ((double) byteCount * nanosPerByte);
    return delayNanos;
  }
}
