package io.lodestar.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Tracks the requests in progress, so that a stopping node can wait for them. Thread-safe. */
final class RequestDrainer {
  /** An open connection may have a request in transit, which is still served within this time. */
  private static final Duration GRACE_PERIOD = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Set<HttpExchange> exchanges = ConcurrentHashMap.newKeySet();
  private volatile boolean isDraining;
  private volatile boolean isRefusing;

  void addExchange(HttpExchange exchange) {
    exchanges.add(exchange);
  }

  void removeExchange(HttpExchange exchange) {
    exchanges.remove(exchange);
  }

  /** Returns whether each response must close its connection. */
  boolean isDraining() {
    return isDraining;
  }

  /** Throws status 503 if the node might exit before it has answered an added exchange. */
  void checkAdmission() {
    if (isRefusing) {
      throw new HttpException(503, "the node is stopping");
    }
  }

  /** Returns once no request is in progress or can start, or after {@code timeout}. */
  void drainRequests(Duration timeout, BooleanSupplier hasConnections) {
    long startNanos = System.nanoTime();
    isDraining = true;
    waitWhile(
        () ->
            !exchanges.isEmpty()
                || (hasConnections.getAsBoolean() && !hasElapsed(startNanos, GRACE_PERIOD)),
        startNanos,
        timeout);
    isRefusing = true;
    waitWhile(() -> !exchanges.isEmpty(), startNanos, timeout);
  }

  private static void waitWhile(BooleanSupplier condition, long startNanos, Duration timeout) {
    while (condition.getAsBoolean() && !hasElapsed(startNanos, timeout)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }
}
