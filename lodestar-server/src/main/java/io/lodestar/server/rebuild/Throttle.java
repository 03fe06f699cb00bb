package io.lodestar.server.rebuild;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.Futures;
import java.util.concurrent.CompletableFuture;

/** Limits the combined rate of the transfers on one event loop. */
public final class Throttle {
  private final EventLoop loop;
  private final double nanosPerByte;
  private long availableAtNanos;

  public Throttle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    nanosPerByte = 1e9 / bytesPerSecond;
    availableAtNanos = loop.getNanoTime();
  }

  /** Accounts for {@code byteCount}, and completes once the earlier bytes are within the rate. */
  public CompletableFuture<Empty> acquireBytes(long byteCount) {
    long now = loop.getNanoTime();
    long delayNanos = Math.max(0, availableAtNanos - now);
    availableAtNanos = now + delayNanos + (long) (byteCount * nanosPerByte);
    return delayNanos == 0
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : Futures.sleep(loop, delayNanos);
  }
}
