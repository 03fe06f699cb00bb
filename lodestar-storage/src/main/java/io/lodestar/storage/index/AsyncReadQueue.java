package io.lodestar.storage.index;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.AsyncReader;
import io.lodestar.storage.index.engine.IndexEngine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's reads on its event loop, with a bounded number at the device. Confined to that
 * loop.
 */
final class AsyncReadQueue {
  private final EventLoop loop;
  private final IndexEngine engine;
  private final ReadDepth depth;
  private final int minBatchSize;
  private final Runnable onDiskUse;
  private final Consumer<ReadQueue.Request> blockingReads;
  private final WaitingReads waiting = new WaitingReads(ArrayDeque::new);
  private final ArrayDeque<ReadQueue.Request> decided = new ArrayDeque<>();

  /** Opened once the engine bypasses the page cache. */
  private @Nullable AsyncReader reader;

  private int waitingCount;

  // The counts at the end of the last advanceReads, and its time.
  private int lastPendingCount;
  private int lastWaitingCount;
  private long lastAdvanceNanos;

  // The next ReadDepth.Sample, and its start.
  private long inFlightNanos;
  private long waitingNanos;
  private int completedCount;
  private int refusedCount;
  private long sampleStartNanos;

  private boolean isUnsupported;
  private boolean isClosed;

  /**
   * @param minBatchSize fewer reads are submitted only once the earlier ones are complete
   * @param blockingReads receives the requests that cannot run on the loop
   */
  AsyncReadQueue(
      EventLoop loop,
      IndexEngine engine,
      ReadDepth depth,
      int minBatchSize,
      Runnable onDiskUse,
      Consumer<ReadQueue.Request> blockingReads) {
    this.engine = engine;
    this.depth = depth;
    this.minBatchSize = minBatchSize;
    this.onDiskUse = onDiskUse;
    this.blockingReads = blockingReads;
    this.loop = loop;
    sampleStartNanos = loop.getNanoTime();
  }

  /**
   * Returns whether reads can run on the loop now. The first success takes milliseconds, so the
   * thread that opens the index calls it too.
   */
  boolean tryOpenReader() {
    if (isUnsupported || isClosed || !engine.usesDirectIo()) {
      return false;
    }
    reader =
        reader != null
            ? reader
            : AsyncReader.tryOpen(loop, depth.getMaxDepth(), this::advanceReads);
    isUnsupported = reader == null;
    return !isUnsupported;
  }

  /** Returns false, having done nothing, if asynchronous reads are unavailable. */
  boolean trySubmitReads(List<ReadQueue.Request> requests) {
    if (!tryOpenReader()) {
      return false;
    }
    waiting.addAll(requests);
    waitingCount += requests.size();
    advanceReads();
    return true;
  }

  /** See {@link AsyncReader#advanceClock}. */
  long advanceClock(long tickNanos) {
    return reader == null ? 0 : reader.advanceClock(tickNanos);
  }

  void close() {
    isClosed = true;
    if (reader != null) {
      reader.close();
    }
  }

  /** Refills the device's queue first, so that it works while the callbacks run. */
  private void advanceReads() {
    if (reader == null || isClosed) {
      return;
    }
    // If the kernel refuses all reads, no completion follows that would start the others.
    do {
      while (reader.getPendingCount() < depth.getDepth() && !waiting.isEmpty()) {
        ReadQueue.Request request = requireNonNull(waiting.poll());
        waitingCount--;
        if (request.skipIfExpired()) {
          decided.add(request);
        } else {
          engine.startRead(request.getLookup(), reader, isDecided -> endRead(request, isDecided));
        }
      }
      if (reader.getUnsubmittedCount() >= Math.min(minBatchSize, reader.getPendingCount())) {
        reader.submitReads();
      }
    } while (reader.getPendingCount() == 0 && !waiting.isEmpty());
    recordTimes(reader.getPendingCount());
    onDiskUse.run();
    while (!decided.isEmpty() && !isClosed) {
      decided.remove().complete();
    }
  }

  private void recordTimes(int pendingCount) {
    long nowNanos = loop.getNanoTime();
    inFlightNanos += lastPendingCount * (nowNanos - lastAdvanceNanos);
    waitingNanos += lastWaitingCount * (nowNanos - lastAdvanceNanos);
    lastPendingCount = pendingCount;
    lastWaitingCount = waitingCount;
    lastAdvanceNanos = nowNanos;
    if (nowNanos - sampleStartNanos >= ReadDepth.SAMPLE_NANOS) {
      depth.addSample(
          new ReadDepth.Sample(inFlightNanos, waitingNanos, completedCount, refusedCount),
          nowNanos);
      inFlightNanos = 0;
      waitingNanos = 0;
      completedCount = 0;
      refusedCount = 0;
      sampleStartNanos = nowNanos;
    }
  }

  private void endRead(ReadQueue.Request request, boolean isDecided) {
    if (isDecided) {
      completedCount++;
      decided.add(request);
    } else {
      refusedCount++;
      blockingReads.accept(request);
    }
  }
}
