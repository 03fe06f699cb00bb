package io.lodestar.storage.index;

import io.lodestar.core.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Overlaps a shard's disk reads. A worker that finds more reads waiting starts the next worker, so
 * the event loop wakes at most one thread per burst, and fast reads share a thread. Completions
 * return to the loop in batches.
 */
final class ReadQueue {
  /** One read. */
  interface Request {
    /** Blocks, on an I/O thread. */
    void readFromDisk();

    /** Runs afterwards, on the event loop. */
    void complete();
  }

  /** Bounds a task, so that shards share the threads and the loop handles other events. */
  private static final int MAX_TASK_REQUEST_COUNT = 256;

  private final EventLoop loop;
  private final Executor executor;
  private final int maxWorkerCount;
  private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();
  private final Queue<Request> completed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final AtomicBoolean isCompletionScheduled = new AtomicBoolean();
  private volatile boolean isClosed;

  ReadQueue(EventLoop loop, Executor executor, int maxWorkerCount) {
    this.loop = loop;
    this.executor = executor;
    this.maxWorkerCount = maxWorkerCount;
  }

  void submitRead(Request request) {
    waiting.add(request);
    startWorkerIfNeeded();
  }

  /** Completes {@code request} in a later loop task, without a read. */
  void submitCompletion(Request request) {
    completed.add(request);
    scheduleCompletions();
  }

  void close() {
    isClosed = true;
  }

  private void startWorkerIfNeeded() {
    if (!isClosed
        && !waiting.isEmpty()
        && workerCount.get() < maxWorkerCount
        && isWorkerStarting.compareAndSet(false, true)) {
      workerCount.incrementAndGet();
      executor.execute(this::runWorker);
    }
  }

  private void runWorker() {
    isWorkerStarting.set(false);
    Request request;
    for (int i = 0; i < MAX_TASK_REQUEST_COUNT && (request = waiting.poll()) != null; i++) {
      startWorkerIfNeeded();
      request.readFromDisk();
      submitCompletion(request);
    }
    workerCount.decrementAndGet();
    startWorkerIfNeeded();
  }

  private void scheduleCompletions() {
    if (!isClosed && isCompletionScheduled.compareAndSet(false, true)) {
      loop.execute(this::runCompletions);
    }
  }

  private void runCompletions() {
    isCompletionScheduled.set(false);
    for (int i = 0; i < MAX_TASK_REQUEST_COUNT; i++) {
      Request request = completed.poll();
      if (request == null || isClosed) {
        return;
      }
      request.complete();
    }
    scheduleCompletions();
  }
}
