package io.lodestar.server.concurrent;

import io.lodestar.core.runtime.EventLoop;

/** Limits the rate of some work by an event loop's clock. It starts full. Used on that loop. */
public final class TokenBucket {
  private final EventLoop loop;
  private double tokenCount = Double.POSITIVE_INFINITY;
  private long refilledAtNanos;

  public TokenBucket(EventLoop loop) {
    this.loop = loop;
    refilledAtNanos = loop.getNanoTime();
  }

  /** Adds the tokens of the time since the last call, up to {@code capacity}. */
  public void refill(double tokensPerSecond, double capacity) {
    long nowNanos = loop.getNanoTime();
    tokenCount =
        Math.min(
            capacity, tokenCount + tokensPerSecond * (double) (nowNanos - refilledAtNanos) / 1e9);
    refilledAtNanos = nowNanos;
  }

  public boolean hasTokens() {
    return tokenCount > 0;
  }

  /** Takes {@code count} tokens. Later refills repay those that the bucket lacks. */
  public void takeTokens(int count) {
    tokenCount -= count;
  }
}
