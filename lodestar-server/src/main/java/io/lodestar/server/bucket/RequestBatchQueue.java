package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.session.SessionOverlay;
import java.util.ArrayDeque;

/**
 * A leader's request batches that are not evaluated yet, in arrival order, and the loading of their
 * rows.
 */
final class RequestBatchQueue {
  private final EvaluationWorkspace workspace;
  private final BucketRows rows;
  private final RowLoader loader;
  private final ArrayDeque<PendingRequestBatch> batches = new ArrayDeque<>();

  /** The last request batches of {@link #batches}, whose disk reads have not all been started. */
  private final ArrayDeque<PendingRequestBatch> unreadBatches = new ArrayDeque<>(0);

  RequestBatchQueue(EvaluationWorkspace workspace, BucketRows rows, RowLoader loader) {
    this.workspace = workspace;
    this.rows = rows;
    this.loader = loader;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  int size() {
    return batches.size();
  }

  PendingRequestBatch getFirst() {
    return batches.getFirst();
  }

  /** Queues a request batch. Its disk reads start at once, so that they end before its round. */
  void add(PendingRequestBatch pending, Evaluator evaluator, Evaluator.Target target) {
    batches.addLast(pending);
    if (!rows.getIndex().isResident()) {
      unreadBatches.addLast(pending);
      startReads(evaluator, target);
    }
  }

  PendingRequestBatch removeFirst() {
    PendingRequestBatch first = batches.removeFirst();
    if (first.equals(unreadBatches.peekFirst())) {
      unreadBatches.removeFirst();
    }
    return first;
  }

  /**
   * Starts to load the first {@code maxCount} writes, their sessions and their rows into the CPU
   * cache, and returns their number. Cache misses overlap only within short loops like these.
   */
  int prefetchWrites(int maxCount, Evaluator evaluator, SessionOverlay sessions) {
    long sum = 0;
    int batchCount = 0;
    for (PendingRequestBatch pending : batches) {
      sum += pending.touchWrites() + sessions.touchSession(pending.batch.sessionId());
      if (++batchCount == maxCount) {
        break;
      }
    }
    workspace.prefetchSum += sum;
    int count = 0;
    for (PendingRequestBatch pending : batches) {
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
    while (!unreadBatches.isEmpty() && !loader.isFull()) {
      PendingRequestBatch pending = unreadBatches.getFirst();
      pending.wrapWrites(input, Math.max(pending.position, pending.prefetchPosition));
      while (input.hasRemaining() && !loader.isFull()) {
        int length = input.readVarInt();
        evaluator.prefetch(target, pending.batch.frame(), input.skip(length), length);
        pending.prefetchPosition = input.getPosition();
      }
      if (!input.hasRemaining()) {
        unreadBatches.removeFirst();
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
    batches.forEach(pending -> pending.prefetchPosition = 0);
    unreadBatches.clear();
    unreadBatches.addAll(batches);
  }

  /** Returns whether the reads of the head's next write count as started. */
  boolean hasPrefetchedHead() {
    PendingRequestBatch head = batches.getFirst();
    return head.position < head.prefetchPosition || !head.equals(unreadBatches.peekFirst());
  }
}
