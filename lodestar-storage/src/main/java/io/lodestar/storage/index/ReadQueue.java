package io.lodestar.storage.index;

import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowLookup;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Overlaps a shard's disk reads. Those that an {@link AsyncReadQueue} cannot run on the loop go to
 * workers: in batches if the engine can, and otherwise on many threads. A worker that finds more
 * reads waiting starts the next worker, so the event loop wakes at most one thread per burst, and
 * fast reads share a thread. Completions return to the loop in batches.
 */
final class ReadQueue {
  /** One read. */
  interface Request {
    RowLookup getLookup();

    /** Returns whether the request yields to the others; see {@link WaitingReads}. */
    boolean isLowPriority();

    /** Returns whether the request must complete without its lookup. Runs on any thread. */
    boolean skipIfExpired();

    /** Runs on the event loop, after the lookup. */
    void complete();
  }

  /** A read that holds memory of {@code gate} until the loop has taken its row. */
  private record LargeRead(Request request, MemoryGate gate, long byteCount) implements Request {
    @Override
    public RowLookup getLookup() {
      return request.getLookup();
    }

    @Override
    public boolean isLowPriority() {
      return request.isLowPriority();
    }

    @Override
    public boolean skipIfExpired() {
      return request.skipIfExpired();
    }

    @Override
    public void complete() {
      request.complete();
      gate.release(byteCount);
    }
  }

  /** Bounds a task, so that shards share the threads and the loop handles other events. */
  private static final int MAX_TASK_REQUEST_COUNT = 256;

  static final int MAX_BATCH_SIZE = 16;

  /**
   * Batches grow once the waiting reads fill this many, as they do on a device with high latency.
   */
  private static final int BACKLOG_BATCH_COUNT = 12;

  /** The loop takes completions only between its tasks, so it needs more reads than threads do. */
  private static final int ASYNC_BATCH_COUNT = 4;

  private final EventLoop loop;
  private final IndexEngine engine;
  private final MemoryGate largeReads;
  private final AsyncReadQueue asyncReads;
  private final Executor executor;
  private final int initialBatchSize;
  private final int maxBatchSize;
  private final int maxWorkerCount;
  private final WaitingReads waiting = new WaitingReads(ConcurrentLinkedQueue::new);
  private final Queue<Request> completed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger waitingCount = new AtomicInteger();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final AtomicBoolean isCompletionScheduled = new AtomicBoolean();

  /** The reads of the current burst, which the workers cannot see yet. Confined to the loop. */
  private final List<Request> burst = new ArrayList<>();

  private volatile boolean isClosed;

  /**
   * At most {@code maxDepth} reads are in progress at once. A batch may have {@code
   * initialBatchSize} reads, and more while many are waiting. {@code onDiskUse} reports the reads
   * that bypass {@code executor}.
   */
  ReadQueue(
      EventLoop loop,
      IndexEngine engine,
      MemoryGate largeReads,
      Executor executor,
      int maxDepth,
      int initialBatchSize,
      Runnable onDiskUse) {
    this.loop = loop;
    this.engine = engine;
    this.largeReads = largeReads;
    this.executor = executor;
    maxBatchSize = Math.min(engine.getMaxLookupCount(), MAX_BATCH_SIZE);
    this.initialBatchSize = Math.min(initialBatchSize, maxBatchSize);
    maxWorkerCount = maxDepth / maxBatchSize;
    asyncReads =
        new AsyncReadQueue(
            loop,
            engine,
            Math.min(maxDepth, ASYNC_BATCH_COUNT * initialBatchSize),
            maxDepth,
            onDiskUse,
            request -> publishReads(List.of(request)));
  }

  void submitRead(Request request) {
    RowLookup lookup = request.getLookup();
    // The block and the copy of its row are in memory together.
    long byteCount = 2L * lookup.getPartition().getLargeBlockLength(lookup.getSortKey());
    if (byteCount == 0) {
      addToBurst(request);
    } else {
      largeReads.submit(byteCount, () -> addToBurst(new LargeRead(request, largeReads, byteCount)));
    }
  }

  private void addToBurst(Request request) {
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

  /** Returns the age of the oldest asynchronous read. The engine measures the workers' reads. */
  long advanceClock(long tickNanos) {
    return asyncReads.advanceClock(tickNanos);
  }

  void close() {
    isClosed = true;
    asyncReads.close();
  }

  private void publishBurst() {
    List<Request> requests = List.copyOf(burst);
    burst.clear();
    if (!asyncReads.trySubmitReads(requests)) {
      publishReads(requests);
    }
  }

  private void publishReads(List<Request> requests) {
    waitingCount.addAndGet(requests.size());
    waiting.addAll(requests);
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
      int batchSize =
          Math.clamp(waitingCount.get() / BACKLOG_BATCH_COUNT, initialBatchSize, maxBatchSize);
      for (Request request; requests.size() < batchSize && (request = waiting.poll()) != null; ) {
        if (request.skipIfExpired()) {
          waitingCount.decrementAndGet();
          submitCompletion(request);
        } else {
          requests.add(request);
          lookups.add(request.getLookup());
        }
      }
      startWorkerIfNeeded();
      waitingCount.addAndGet(-requests.size());
      if (!requests.isEmpty()) {
        engine.readRows(lookups, indexes -> completeRequests(requests, indexes));
      }
    }
    workerCount.decrementAndGet();
    startWorkerIfNeeded();
  }

  private void completeRequests(List<Request> requests, IntList indexes) {
    for (int i = 0; i < indexes.size(); i++) {
      completed.add(requests.get(indexes.getInt(i)));
    }
    scheduleCompletions();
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
