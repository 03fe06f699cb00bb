package io.lodestar.server.http;

import java.util.concurrent.TimeUnit;

/**
 * Detects that a connection made no progress for so long that its client may have timed out. The
 * wait behind pipelined requests that are served promptly is not a delay.
 */
final class RequestDelays {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** When serving the current request began. */
  private long startNanos;

  /** When the current request arrived or its predecessor began, whichever is later. */
  private long waitStartNanos;

  private boolean followsDelayedRequest;

  RequestDelays(long minConnectNanos) {
    startNanos = minConnectNanos;
    waitStartNanos = minConnectNanos;
  }

  void startRequest(long minArrivalNanos, long nowNanos) {
    boolean wasQueued = minArrivalNanos - startNanos < 0;
    followsDelayedRequest = wasQueued && isRequestDelayed(nowNanos);
    waitStartNanos = wasQueued ? startNanos : minArrivalNanos;
    startNanos = nowNanos;
  }

  boolean isRequestDelayed(long nowNanos) {
    return followsDelayedRequest || nowNanos - waitStartNanos >= MIN_DELAY_NANOS;
  }
}
