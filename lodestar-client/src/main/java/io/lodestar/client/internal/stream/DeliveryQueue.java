package io.lodestar.client.internal.stream;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands deliveries from the event loop to the reader's thread, and tells the loop when to pause.
 */
final class DeliveryQueue {
  private final int capacityBytes;
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private final Runnable spaceListener;
  private volatile Runnable readinessListener = () -> {};
  private volatile long byteCount;
  private @Nullable LodestarException failure;
  private boolean ended;

  /** {@code spaceListener} runs on the reader's thread when the queue stops being full. */
  DeliveryQueue(int capacityBytes, Runnable spaceListener) {
    this.capacityBytes = capacityBytes;
    this.spaceListener = spaceListener;
  }

  void setReadinessListener(Runnable listener) {
    readinessListener = listener;
  }

  int getCapacityBytes() {
    return capacityBytes;
  }

  boolean isFull() {
    return byteCount >= capacityBytes;
  }

  void add(Delivery delivery) {
    synchronized (this) {
      if (ended) {
        return;
      }
      deliveries.add(delivery);
      byteCount = byteCount + delivery.byteCount();
      notifyAll();
    }
    readinessListener.run();
  }

  /** Ends the queue. The reader gets {@code cause}, if any, after the remaining deliveries. */
  void end(@Nullable LodestarException cause) {
    synchronized (this) {
      if (!ended) {
        ended = true;
        failure = cause;
      }
      notifyAll();
    }
    readinessListener.run();
  }

  /** Ends the queue and discards its content. */
  synchronized void close() {
    deliveries.clear();
    ended = true;
    failure = null;
    notifyAll();
  }

  /** Discards what is queued, so that every further {@link #take} throws {@code cause}. */
  synchronized void abort(LodestarException cause) {
    close();
    failure = cause;
  }

  synchronized boolean isDrained() {
    return ended && failure == null && deliveries.isEmpty();
  }

  /** Returns the next delivery, or null after {@code timeoutNanos} or at the end. */
  synchronized @Nullable Delivery take(long timeoutNanos) {
    if (timeoutNanos > 0) {
      waitForDelivery(timeoutNanos);
    }
    Delivery delivery = deliveries.poll();
    if (delivery != null) {
      boolean wasFull = isFull();
      byteCount = byteCount - delivery.byteCount();
      if (wasFull && !isFull()) {
        spaceListener.run();
      }
    } else if (failure != null) {
      throw new LodestarException(failure.getCode(), failure.getMessage(), failure);
    }
    return delivery;
  }

  private void waitForDelivery(long timeoutNanos) {
    long startNanos = System.nanoTime();
    try {
      for (long remainingNanos = timeoutNanos;
          deliveries.isEmpty() && !ended && remainingNanos > 0;
          remainingNanos = timeoutNanos - (System.nanoTime() - startNanos)) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LodestarException(ErrorCode.UNAVAILABLE, "interrupted while waiting", e);
    }
  }
}
