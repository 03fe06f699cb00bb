package io.lodestar.storage.index;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Overlaps a shard's disk reads: in batches if the engine can, and otherwise on many threads. A
 * worker that finds more reads waiting starts the next worker, so the event loop wakes at most one
 * thread per burst, and fast reads share a thread. Completions return to the loop in batches.
 */
final class ReadQueue {
  /** One read. */
  interface Request {
    RowLookup getLookup();

    /** Runs on the event loop, after the lookup. */
    void complete();
  }

  /** Bounds a task, so that shards share the threads and the loop handles other events. */
  private static final int MAX_TASK_REQUEST_COUNT = 256;

  /** One worker submits while the other waits. More would split the reads into smaller batches. */
  private static final int BATCHING_WORKER_COUNT = 2;

  private final EventLoop loop;
  private final IndexEngine engine;
  private final Executor executor;
  private final int maxBatchSize;
  private final int maxWorkerCount;
  private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();
  private final Queue<Request> completed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final AtomicBoolean isCompletionScheduled = new AtomicBoolean();

  /** The reads of the current burst, which the workers cannot see yet. Confined to the loop. */
  private final List<Request> burst = new ArrayList<>();

  private volatile boolean isClosed;

  /** At most {@code maxDepth} reads are in progress at once. */
  ReadQueue(EventLoop loop, IndexEngine engine, Executor executor, int maxDepth) {
    this.loop = loop;
    this.engine = engine;
    this.executor = executor;
    maxBatchSize = Math.min(engine.getMaxLookupCount(), maxDepth / BATCHING_WORKER_COUNT);
    maxWorkerCount = maxDepth / maxBatchSize;
  }

  void submitRead(Request request) {
    burst.add(request);
    if (burst.size() == 1) {
      loop.execute(this::publishBurst);
    }
  }

  /** Completes {@code request} in a later loop task, without a read. */
  void submitCompletion(Request request) {
    completed.add(request);
    scheduleCompletions();
  }

  void close() {
    isClosed = true;
  }

  private void publishBurst() {
    waiting.addAll(burst);
    burst.clear();
    startWorkerIfNeeded();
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
    List<Request> requests = new ArrayList<>();
    List<RowLookup> lookups = new ArrayList<>();
    for (int count = 0;
        count < MAX_TASK_REQUEST_COUNT && !waiting.isEmpty();
        count += requests.size()) {
      requests.clear();
      lookups.clear();
      for (Request request;
          requests.size() < maxBatchSize && (request = waiting.poll()) != null; ) {
        requests.add(request);
        lookups.add(request.getLookup());
      }
      startWorkerIfNeeded();
      engine.readRows(lookups);
      completed.addAll(requests);
      scheduleCompletions();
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
