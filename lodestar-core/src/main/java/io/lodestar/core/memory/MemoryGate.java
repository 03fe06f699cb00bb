package io.lodestar.core.memory;

import java.util.ArrayDeque;

/** Starts tasks in order, each once its account has capacity for it. Confined to one thread. */
public final class MemoryGate {
  private record Waiter(long byteCount, Runnable task) {}

  private final MemoryAccount account;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private boolean isStarting;

  public MemoryGate(MemoryAccount account) {
    this.account = account;
  }

  /** Acquires {@code byteCount} and runs {@code task}, now or within a later {@link #release}. */
  public void submit(long byteCount, Runnable task) {
    waiters.add(new Waiter(byteCount, task));
    startTasks();
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  public void release(long byteCount) {
    account.release(byteCount);
    startTasks();
  }

  private void startTasks() {
    // Tasks that release at once would otherwise nest as deeply as the queue is long.
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      while (!waiters.isEmpty() && account.tryAcquire(waiters.element().byteCount())) {
        waiters.remove().task().run();
      }
    } finally {
      isStarting = false;
    }
  }
}
