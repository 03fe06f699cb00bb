package io.lodestar.storage.index;

import io.lodestar.core.memory.MemoryGate;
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
 * Overlaps a shard's disk reads. Those that an {@link AsyncReadQueue} cannot run on the loop go to
 * worker threads, one read at a time each. A worker that finds more reads waiting starts the next
 * worker, so the event loop wakes at most one thread per burst, and fast reads share a thread.
 * Completions return to the loop in batches.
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

  private final EventLoop loop;
  private final IndexEngine engine;
  private final MemoryGate largeReads;
  private final AsyncReadQueue asyncReads;
  private final Executor executor;
  private final int maxWorkerCount;
  private final WaitingReads waiting = new WaitingReads(ConcurrentLinkedQueue::new);
  private final Queue<Request> completed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final AtomicBoolean isCompletionScheduled = new AtomicBoolean();

  /** The reads of the current burst, which the workers cannot see yet. Confined to the loop. */
  private final List<Request> burst = new ArrayList<>();

  private long submittedCount;
  private volatile boolean isClosed;

  /**
   * {@code depth} limits the reads on the loop, and its minimum those on threads. {@link
   * AsyncReadQueue} defines {@code minBatchSize}. {@code onDiskUse} reports the reads that bypass
   * {@code executor}.
   */
  ReadQueue(
      EventLoop loop,
      IndexEngine engine,
      MemoryGate largeReads,
      Executor executor,
      ReadDepth depth,
      int minBatchSize,
      Runnable onDiskUse) {
    this.loop = loop;
    this.engine = engine;
    this.largeReads = largeReads;
    this.executor = executor;
    maxWorkerCount = depth.getMinDepth();
    asyncReads =
        new AsyncReadQueue(
            loop,
            engine,
            depth,
            minBatchSize,
            onDiskUse,
            request -> publishReads(List.of(request)));
  }

  /** Call it after the engine's recovery, and before the loop uses this queue. Blocks. */
  void prepareReads() {
    boolean unused = asyncReads.tryOpenReader();
  }

  long getSubmittedCount() {
    return submittedCount;
  }

  void submitRead(Request request) {
    submittedCount++;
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
    Request request;
    for (int count = 0;
        count < MAX_TASK_REQUEST_COUNT && (request = waiting.poll()) != null;
        count++) {
      if (!request.skipIfExpired()) {
        startWorkerIfNeeded();
        engine.readRow(request.getLookup());
      }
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
