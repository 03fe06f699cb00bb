package io.lodestar.client.internal.history;

import io.lodestar.client.internal.routing.ClientContext;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Paces the retries of a history read, until it has made no progress for the request timeout. */
final class RetryBackoff {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientContext client;
  private long firstFailureNanos;
  private long maxDelayNanos;
  private long delayNanos;

  RetryBackoff(ClientContext client) {
    this.client = client;
  }

  void recordProgress() {
    maxDelayNanos = 0;
  }

  /**
   * Returns false once the timeout has passed. The first failure after progress is always retried.
   */
  boolean recordFailure() {
    long nowNanos = client.getLoop().getNanoTime();
    if (maxDelayNanos == 0) {
      firstFailureNanos = nowNanos;
    }
    maxDelayNanos = Math.min(MAX_DELAY_NANOS, Math.max(MIN_DELAY_NANOS, 2 * maxDelayNanos));
    // Readers that fail together must not plan together. The loop's generator is not thread-safe.
    delayNanos = new SplittableRandom(nowNanos).nextLong(maxDelayNanos / 2, maxDelayNanos);
    return nowNanos - firstFailureNanos < client.getConfig().requestTimeout().toNanos();
  }

  /** Blocks for the delay, on a thread other than the event loop. */
  void awaitDelay() {
    client.await(
        () ->
            CompletableFuture.supplyAsync(
                () -> true,
                task ->
                    client.getLoop().execute(() -> client.getLoop().schedule(delayNanos, task))));
  }

  long getDelayNanos() {
    return delayNanos;
  }
}
