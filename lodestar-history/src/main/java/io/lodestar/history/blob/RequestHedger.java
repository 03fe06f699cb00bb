package io.lodestar.history.blob;

import com.google.common.base.Throwables;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request again, to the next endpoint, if it is slow. The first answer counts,
 * and the caller repeats a request whose attempts have all failed. Earlier attempts continue, so a
 * uniformly slow store costs no extra latency. Thread-safe and blocking.
 */
final class RequestHedger {
  static final int MAX_ATTEMPT_COUNT = 4;

  /** Bounds the extra load on an overloaded store, and the connections of abandoned attempts. */
  static final int MAX_HEDGED_REQUEST_COUNT = 8;

  private record Outcome<T>(@Nullable T response, @Nullable Throwable failure) {}

  private final EndpointSelector endpoints;
  private final long firstDelayNanos;
  private final Predicate<Throwable> isEndpointFailure;
  private final Executor executor;
  private final Semaphore hedgePermits = new Semaphore(MAX_HEDGED_REQUEST_COUNT);

  /**
   * Creates a hedger.
   *
   * @param firstDelay the time before the second attempt; it doubles with each further one
   * @param isEndpointFailure false for an exception that is the service's answer, such as 404
   * @param executor runs each attempt without queueing
   */
  RequestHedger(
      EndpointSelector endpoints,
      Duration firstDelay,
      Predicate<Throwable> isEndpointFailure,
      Executor executor) {
    this.endpoints = endpoints;
    this.isEndpointFailure = isEndpointFailure;
    this.executor = executor;
    firstDelayNanos = firstDelay.toNanos();
  }

  /**
   * Returns the first response of {@code attempt}, whose argument is an endpoint's index, and
   * passes later responses to {@code discarder}.
   */
  <T> T sendRequest(IntFunction<T> attempt, Consumer<T> discarder) {
    return new Request<>(attempt, discarder).awaitResponse();
  }

  /** Runs {@code attempt} once, on the calling thread. */
  <T> T sendOnce(IntFunction<T> attempt) {
    return runAttempt(attempt, endpoints.selectForRequest());
  }

  private <T> T runAttempt(IntFunction<T> attempt, int endpoint) {
    try {
      return attempt.apply(endpoint);
    } catch (RuntimeException e) {
      if (isEndpointFailure.test(e)) {
        endpoints.recordFailure(endpoint);
      }
      throw e;
    }
  }

  private final class Request<T> {
    private final IntFunction<T> attempt;
    private final Consumer<T> discarder;
    private final ArrayDeque<Outcome<T>> outcomes = new ArrayDeque<>();
    private int attemptCount;
    private int runningCount;
    private int lastEndpoint;
    private long hedgeAtNanos;
    private boolean hasPermit;
    private boolean isFinished;

    Request(IntFunction<T> attempt, Consumer<T> discarder) {
      this.attempt = attempt;
      this.discarder = discarder;
    }

    synchronized T awaitResponse() {
      try {
        startAttempt();
        while (true) {
          Outcome<T> outcome = outcomes.poll();
          if (outcome == null) {
            waitOrHedge();
          } else if (outcome.response() != null) {
            return outcome.response();
          } else if (outcome.failure() != null) {
            handleFailure(outcome.failure());
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new UncheckedIOException(
            new InterruptedIOException("interrupted while waiting for the blob store"));
      } finally {
        isFinished = true;
        releaseResources();
      }
    }

    private void waitOrHedge() throws InterruptedException {
      long remainingNanos = hedgeAtNanos - System.nanoTime();
      if (remainingNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        return;
      }
      endpoints.recordFailure(lastEndpoint);
      hasPermit = hasPermit || hedgePermits.tryAcquire();
      if (hasPermit && attemptCount < MAX_ATTEMPT_COUNT) {
        startAttempt();
      } else {
        hedgeAtNanos = System.nanoTime() + firstDelayNanos;
      }
    }

    private void handleFailure(Throwable failure) {
      if (!isEndpointFailure.test(failure) || (runningCount == 0 && outcomes.isEmpty())) {
        Throwables.throwIfUnchecked(failure);
        throw new IllegalStateException(failure);
      }
    }

    private void startAttempt() {
      int endpoint = endpoints.selectForRequest();
      lastEndpoint = endpoint;
      hedgeAtNanos = System.nanoTime() + (firstDelayNanos << attemptCount++);
      executor.execute(
          () -> {
            try {
              addOutcome(new Outcome<>(runAttempt(attempt, endpoint), null));
            } catch (RuntimeException | Error e) {
              addOutcome(new Outcome<>(null, e));
            }
          });
      runningCount++;
    }

    private synchronized void addOutcome(Outcome<T> outcome) {
      runningCount--;
      outcomes.add(outcome);
      notifyAll();
      if (isFinished) {
        releaseResources();
      }
    }

    private void releaseResources() {
      if (hasPermit && runningCount == 0) {
        hasPermit = false;
        hedgePermits.release();
      }
      while (!outcomes.isEmpty()) {
        T response = outcomes.remove().response();
        if (response != null) {
          discarder.accept(response);
        }
      }
    }
  }
}
