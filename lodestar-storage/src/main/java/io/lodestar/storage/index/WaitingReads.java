package io.lodestar.storage.index;

import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads that have not started, by priority and then by arrival. As thread-safe as its queues. */
final class WaitingReads {
  /**
   * Low priority gets one of this many reads, since a normal write can be queued behind its own.
   */
  static final int READS_PER_LOW_PRIORITY_READ = 8;

  private final Queue<ReadQueue.Request> normalReads;
  private final Queue<ReadQueue.Request> lowReads;

  /** Threads may lose each other's increments, which only shifts the share. */
  private int pollCount;

  WaitingReads(Supplier<Queue<ReadQueue.Request>> queueFactory) {
    normalReads = queueFactory.get();
    lowReads = queueFactory.get();
  }

  boolean isEmpty() {
    return normalReads.isEmpty() && lowReads.isEmpty();
  }

  void addAll(List<ReadQueue.Request> requests) {
    for (ReadQueue.Request request : requests) {
      (request.isLowPriority() ? lowReads : normalReads).add(request);
    }
  }

  ReadQueue.@Nullable Request poll() {
    boolean isLowTurn = ++pollCount % READS_PER_LOW_PRIORITY_READ == 0;
    ReadQueue.Request request = (isLowTurn ? lowReads : normalReads).poll();
    return request != null ? request : (isLowTurn ? normalReads : lowReads).poll();
  }
}
