package io.lodestar.server.concurrent;

import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spaces the attempts of work that keeps failing, and logs each failure. */
public final class Backoff {
  private static final Logger LOG = LoggerFactory.getLogger(Backoff.class);

  private final EventLoop loop;
  private final String workName;
  private final long minDelayNanos;
  private long delayNanos;
  private long failedAtNanos;

  /** The delay doubles from {@code minDelayNanos} up to about 30 times that, or 30 seconds. */
  public Backoff(EventLoop loop, String workName, long minDelayNanos) {
    this.loop = loop;
    this.workName = workName;
    this.minDelayNanos = minDelayNanos;
  }

  public boolean isWaiting() {
    return delayNanos > 0 && loop.getNanoTime() - failedAtNanos < delayNanos;
  }

  /** Records an attempt's outcome; {@code failure} is null for a success. */
  public void recordOutcome(@Nullable Throwable failure) {
    if (failure == null) {
      delayNanos = 0;
      return;
    }
    long maxDelayNanos = Math.min(30 * minDelayNanos, TimeUnit.SECONDS.toNanos(30));
    delayNanos = Math.min(Math.max(2 * delayNanos, minDelayNanos), maxDelayNanos);
    failedAtNanos = loop.getNanoTime();
    RpcException exception = RpcException.from(failure);
    LOG.warn(
        "{} failed, and is retried in {} ms: {}",
        workName,
        TimeUnit.NANOSECONDS.toMillis(delayNanos),
        exception.getMessage());
    LOG.debug("{} failed", workName, failure);
  }
}
