package io.lodestar.client.internal.dispatch;

import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Divides the client's buffer among its queues, each of which is the writes or the lookups of one
 * bucket. Any queue may use the first three quarters. The rest is only for queues that hold less
 * than a sixteenth of what is free, so stalled buckets never take all of it. Thread-safe.
 */
final class BufferBudget {
  private static final int FREE_BYTES_PER_HELD_BYTE = 16;

  /** A thread that waits for space. {@code cost} is that of all its requests. */
  private record Waiter(Request first, long cost, Condition hasSpace) {}

  private final int capacityBytes;
  private final int sharedBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final List<CountDownLatch> emptinessLatches = new ArrayList<>();
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private long usedBytes;

  BufferBudget(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    sharedBytes = capacityBytes - capacityBytes / 4;
  }

  /**
   * Charges the requests that fit, which must be of one table, and returns them. It adds the others
   * to {@code refused}, with all later ones of their queues, which keeps each queue's order.
   */
  List<Request> tryAcquire(List<Request> requests, List<Request> refused) {
    long cost = sumCosts(requests);
    lock.lock();
    try {
      int[] heldBytes = requests.get(0).table.getBufferedBytesByQueue();
      if (usedBytes + cost > sharedBytes) {
        return acquireEach(requests, heldBytes, refused);
      }
      for (int i = 0; i < requests.size(); i++) {
        heldBytes[getQueueIndex(requests.get(i))] += requests.get(i).getCost();
      }
      usedBytes += cost;
      return requests;
    } finally {
      lock.unlock();
    }
  }

  /** Waits up to {@code timeoutNanos}, until the first of {@code requests} is likely to fit. */
  @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
  void awaitSpace(List<Request> requests, long timeoutNanos) throws InterruptedException {
    var waiter = new Waiter(requests.get(0), sumCosts(requests), lock.newCondition());
    lock.lock();
    try {
      if (!hasSpace(waiter)) {
        waiters.add(waiter);
        long unused = waiter.hasSpace().awaitNanos(timeoutNanos);
      }
    } finally {
      waiters.remove(waiter);
      lock.unlock();
    }
  }

  void release(List<Request> requests) {
    lock.lock();
    try {
      for (int i = 0; i < requests.size(); i++) {
        Request request = requests.get(i);
        request.table.getBufferedBytesByQueue()[getQueueIndex(request)] -= request.getCost();
        usedBytes -= request.getCost();
      }
      if (!waiters.isEmpty()) {
        waiters.stream().filter(this::hasSpace).forEach(waiter -> waiter.hasSpace().signal());
      }
      if (usedBytes == 0) {
        emptinessLatches.forEach(CountDownLatch::countDown);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits up to {@code timeoutNanos} for all requests to be released. Interrupts are deferred. */
  void awaitEmpty(long timeoutNanos) {
    var latch = new CountDownLatch(1);
    lock.lock();
    try {
      if (usedBytes == 0) {
        return;
      }
      emptinessLatches.add(latch);
    } finally {
      lock.unlock();
    }
    boolean unused = Uninterruptibles.awaitUninterruptibly(latch, Duration.ofNanos(timeoutNanos));
  }

  private List<Request> acquireEach(
      List<Request> requests, int[] heldBytes, List<Request> refused) {
    List<Request> accepted = new ArrayList<>();
    IntSet fullQueues = new IntOpenHashSet();
    for (Request request : requests) {
      int index = getQueueIndex(request);
      if (!fullQueues.contains(index)
          && (usedBytes + request.getCost() <= sharedBytes || fitsLastQuarter(request))) {
        heldBytes[index] += request.getCost();
        usedBytes += request.getCost();
        accepted.add(request);
      } else {
        fullQueues.add(index);
        refused.add(request);
      }
    }
    return accepted;
  }

  private boolean hasSpace(Waiter waiter) {
    return usedBytes + waiter.cost() <= sharedBytes || fitsLastQuarter(waiter.first());
  }

  private boolean fitsLastQuarter(Request request) {
    long heldBytes = request.table.getBufferedBytesByQueue()[getQueueIndex(request)];
    return FREE_BYTES_PER_HELD_BYTE * heldBytes + request.getCost() <= capacityBytes - usedBytes;
  }

  private static int getQueueIndex(Request request) {
    return 2 * request.bucket + (request instanceof Lookup ? 1 : 0);
  }

  private static long sumCosts(List<Request> requests) {
    long cost = 0;
    for (int i = 0; i < requests.size(); i++) {
      cost += requests.get(i).getCost();
    }
    return cost;
  }
}
