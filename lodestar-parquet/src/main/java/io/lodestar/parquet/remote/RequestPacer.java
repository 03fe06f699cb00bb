package io.lodestar.parquet.remote;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Sends the requests of one process to one blob store, and is the only layer that repeats them. A
 * repetition never multiplies the load: that of a throttled request takes a turn at the {@link
 * RequestRate}, and that of a failed one spends a token that an answer has earned. Thread-safe and
 * blocking.
 */
public final class RequestPacer {
  /** Sends a request once. */
  public interface Attempt<T> {
    /**
     * A {@link ThrottledException} is retried at a lower rate, a {@link FileNotFoundException} or
     * {@link RequestRefusedException} never, and any other {@link IOException} twice.
     */
    T send() throws IOException;
  }

  public static final Duration DEFAULT_THROTTLING_TIMEOUT = Duration.ofSeconds(30);

  static final int MAX_FAILURE_COUNT = 3;
  static final int MAX_RETRY_TOKEN_COUNT = 100;

  private static final long RETRY_DELAY_MILLIS = 100;

  private final long timeoutNanos;
  private final ReentrantLock lock = new ReentrantLock();
  private final RequestRate rate;

  /** By ticket. A repetition keeps its ticket, because readers wait for their oldest request. */
  private final TreeMap<Long, Condition> waiters = new TreeMap<>();

  private long ticketCount;
  private long lastAnswerNanos = System.nanoTime();
  private int retryTokenCount = MAX_RETRY_TOKEN_COUNT;

  /**
   * Creates a pacer.
   *
   * @param weight this process's share of a throttled store, relative to that of others
   * @param throttlingTimeout a request fails once the store has throttled it for this long, or all
   *     requests while it waited
   */
  public RequestPacer(int weight, Duration throttlingTimeout) {
    rate = new RequestRate(weight, System.nanoTime());
    timeoutNanos = throttlingTimeout.toNanos();
  }

  /** Returns the result of the first {@code attempt} that the store answers. */
  public <T> T sendRequest(Attempt<T> attempt) throws IOException {
    try {
      return sendWithRetries(attempt);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the blob store");
    }
  }

  private <T> T sendWithRetries(Attempt<T> attempt) throws IOException, InterruptedException {
    long ticket = takeTicket();
    long submittedNanos = System.nanoTime();
    long firstThrottledNanos = 0;
    int throttledCount = 0;
    int failureCount = 0;
    while (true) {
      long requestNumber = awaitTurn(ticket, submittedNanos);
      try {
        T result = attempt.send();
        recordAnswer();
        return result;
      } catch (FileNotFoundException | RequestRefusedException e) {
        recordAnswer();
        throw e;
      } catch (ThrottledException e) {
        recordThrottling(requestNumber);
        if (throttledCount++ == 0) {
          firstThrottledNanos = System.nanoTime();
        } else if (System.nanoTime() - firstThrottledNanos >= timeoutNanos) {
          throw newTimeoutException();
        }
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (++failureCount == MAX_FAILURE_COUNT || !tryTakeRetryToken()) {
          throw new IOException("no answer in " + failureCount + " attempts: " + e.getMessage(), e);
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(RETRY_DELAY_MILLIS << failureCount));
      }
    }
  }

  private long takeTicket() {
    lock.lock();
    try {
      return ticketCount++;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the number of the request, once it is the oldest one and the rate allows it. */
  private long awaitTurn(long ticket, long submittedNanos)
      throws InterruptedException, ThrottledException {
    lock.lock();
    try {
      Condition turn = lock.newCondition();
      waiters.put(ticket, turn);
      while (true) {
        long nowNanos = System.nanoTime();
        long delayNanos =
            waiters.firstKey() == ticket ? rate.getDelayNanos(nowNanos) : Long.MAX_VALUE;
        if (delayNanos <= 0) {
          return rate.recordStart(nowNanos, ThreadLocalRandom.current().nextDouble());
        }
        long unansweredNanos = Math.min(nowNanos - submittedNanos, nowNanos - lastAnswerNanos);
        if (unansweredNanos >= timeoutNanos) {
          throw newTimeoutException();
        }
        turn.awaitNanos(Math.min(delayNanos, timeoutNanos - unansweredNanos));
      }
    } finally {
      waiters.remove(ticket);
      signalOldestWaiter();
      lock.unlock();
    }
  }

  private void recordAnswer() {
    lock.lock();
    try {
      rate.recordAnswer();
      lastAnswerNanos = System.nanoTime();
      retryTokenCount = Math.min(MAX_RETRY_TOKEN_COUNT, retryTokenCount + 1);
      signalOldestWaiter();
    } finally {
      lock.unlock();
    }
  }

  private void recordThrottling(long requestNumber) {
    lock.lock();
    try {
      rate.recordThrottling(requestNumber);
    } finally {
      lock.unlock();
    }
  }

  private boolean tryTakeRetryToken() {
    lock.lock();
    try {
      boolean hasToken = retryTokenCount > 0;
      retryTokenCount -= hasToken ? 1 : 0;
      return hasToken;
    } finally {
      lock.unlock();
    }
  }

  private void signalOldestWaiter() {
    Map.Entry<Long, Condition> oldest = waiters.firstEntry();
    if (oldest != null) {
      oldest.getValue().signal();
    }
  }

  private ThrottledException newTimeoutException() {
    return new ThrottledException(
        "the blob store has throttled requests (HTTP status 503 or 429) for "
            + Duration.ofNanos(timeoutNanos).toMillis()
            + " ms");
  }
}
