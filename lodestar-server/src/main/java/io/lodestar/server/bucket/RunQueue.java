package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import java.util.ArrayDeque;

/** A leader's runs that are not evaluated yet, in arrival order, and the loading of their rows. */
final class RunQueue {
  private final EvaluationWorkspace workspace;
  private final BucketRows rows;
  private final RowLoader loader;
  private final ArrayDeque<PendingRun> runs = new ArrayDeque<>();

  /** The last runs of {@link #runs}, whose disk reads have not all been started. */
  private final ArrayDeque<PendingRun> unreadRuns = new ArrayDeque<>(0);

  RunQueue(EvaluationWorkspace workspace, BucketRows rows, RowLoader loader) {
    this.workspace = workspace;
    this.rows = rows;
    this.loader = loader;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  int size() {
    return runs.size();
  }

  PendingRun getFirst() {
    return runs.getFirst();
  }

  /** Queues a run. Its disk reads start at once, so that they end before its round. */
  void add(PendingRun pending, Evaluator evaluator, Evaluator.Target target) {
    runs.addLast(pending);
    if (!rows.getIndex().isResident()) {
      unreadRuns.addLast(pending);
      startReads(evaluator, target);
    }
  }

  PendingRun removeFirst() {
    PendingRun first = runs.removeFirst();
    if (first.equals(unreadRuns.peekFirst())) {
      unreadRuns.removeFirst();
    }
    return first;
  }

  /**
   * Starts to load the first {@code maxCount} writes, their sessions and their rows into the CPU
   * cache, and returns their number. Cache misses overlap only within short loops like these.
   */
  int prefetchWrites(int maxCount, Evaluator evaluator, SessionOverlay sessions) {
    long sum = 0;
    int runCount = 0;
    for (PendingRun pending : runs) {
      sum += pending.touchWrites() + sessions.touchSession(pending.run.sessionId());
      if (++runCount == maxCount) {
        break;
      }
    }
    workspace.prefetchSum += sum;
    int count = 0;
    for (PendingRun pending : runs) {
      pending.wrapWrites(workspace.operations, pending.position);
      count +=
          workspace.prefetcher.prefetchKeys(
              evaluator.getSchema(), workspace.operations, maxCount - count, rows.getIndex());
      if (count == maxCount) {
        break;
      }
    }
    return count;
  }

  /** Starts the disk reads of the queued writes, as far as the loader allows. */
  void startReads(Evaluator evaluator, Evaluator.Target target) {
    ByteReader input = workspace.operations;
    loader.setPrefetching(true);
    while (!unreadRuns.isEmpty() && !loader.isFull()) {
      PendingRun pending = unreadRuns.getFirst();
      pending.wrapWrites(input, Math.max(pending.position, pending.prefetchPosition));
      while (input.hasRemaining() && !loader.isFull()) {
        int length = input.readVarInt();
        evaluator.prefetch(target, pending.run.frame(), input.skip(length), length);
        pending.prefetchPosition = input.getPosition();
      }
      if (!input.hasRemaining()) {
        unreadRuns.removeFirst();
      }
    }
    loader.setPrefetching(false);
    loader.releaseInput();
    evaluator.releaseInput();
    workspace.releaseInput();
  }

  /**
   * A flush or an eviction can make a key need a read after its arrival found that it did not. Such
   * keys would otherwise be read one at a time, each behind the prefetches of all other buckets.
   */
  void restartReads() {
    runs.forEach(pending -> pending.prefetchPosition = 0);
    unreadRuns.clear();
    unreadRuns.addAll(runs);
  }

  /** Returns whether the reads of the head's next write count as started. */
  boolean hasPrefetchedHead() {
    PendingRun head = runs.getFirst();
    return head.position < head.prefetchPosition || !head.equals(unreadRuns.peekFirst());
  }
}
