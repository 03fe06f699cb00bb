package io.lodestar.history;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts the sequential requests of a query, without timing it. Every request waits until all the
 * query's threads are blocked, and then the waiting ones complete together as one round.
 */
public final class RequestRounds implements Executor {
  /** Unlike a platform thread, a virtual one is runnable as soon as it is signaled. */
  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();

  private final Queue<CountDownLatch> requests = new ConcurrentLinkedQueue<>();
  private int requestCount;

  @Override
  public void execute(Runnable task) {
    Thread thread = Thread.ofVirtual().unstarted(task);
    threads.add(thread);
    thread.start();
  }

  /** Blocks until the next round, if the caller is one of the query's threads. */
  public void awaitResponse() {
    if (Thread.currentThread().isVirtual()) {
      var response = new CountDownLatch(1);
      requests.add(response);
      Uninterruptibles.awaitUninterruptibly(response);
    }
  }

  /** Runs {@code query}, and returns its number of rounds. */
  public int countRounds(Callable<?> query) throws Exception {
    var result = new FutureTask<>(query);
    execute(result);
    requestCount = 0;
    int roundCount = 0;
    while (!threads.isEmpty()) {
      // One check could miss a thread that is signaled by one that blocks later in the check.
      if (IntStream.range(0, 20).allMatch(_ -> areThreadsBlocked()) && !requests.isEmpty()) {
        List<CountDownLatch> round =
            Stream.generate(requests::remove).limit(requests.size()).toList();
        roundCount += result.isDone() ? 0 : 1;
        requestCount += round.size();
        round.forEach(CountDownLatch::countDown);
      }
      LockSupport.parkNanos(100_000);
    }
    result.get();
    return roundCount;
  }

  /** Returns the requests of the last query. */
  public int getRequestCount() {
    return requestCount;
  }

  private boolean areThreadsBlocked() {
    threads.removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
    return threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING);
  }
}
