package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.session.SessionOverlay;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A leader's request batches that are not evaluated yet, in arrival order, and the loading of their
 * rows.
 */
final class RequestBatchQueue {
  private static final long EXPIRY_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final EvaluationWorkspace workspace;
  private final BucketRows rows;
  private final RowLoader loader;
  private final ArrayDeque<PendingRequestBatch> batches = new ArrayDeque<>();

  /** The last request batches of {@link #batches}, whose disk reads have not all been started. */
  private final ArrayDeque<PendingRequestBatch> unreadBatches = new ArrayDeque<>(0);

  private long lastExpiryCheckNanos;

  RequestBatchQueue(
      EventLoop loop, EvaluationWorkspace workspace, BucketRows rows, RowLoader loader) {
    this.loop = loop;
    lastExpiryCheckNanos = loop.getNanoTime();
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

  /**
   * Moves expired request batches to the head, so that their clients learn the outcome in time
   * although batches with later deadlines are ahead. The order of each session stays.
   */
  void promoteExpired(long nowNanos) {
    if (nowNanos - lastExpiryCheckNanos < EXPIRY_CHECK_INTERVAL_NANOS) {
      return;
    }
    lastExpiryCheckNanos = nowNanos;
    if (batches.stream().noneMatch(pending -> pending.isExpired(nowNanos))) {
      return;
    }
    LongSet waitingSessions = new LongOpenHashSet();
    List<PendingRequestBatch> waiting = new ArrayList<>();
    for (int remaining = batches.size(); remaining > 0; remaining--) {
      PendingRequestBatch pending = batches.removeFirst();
      if (pending.isExpired(nowNanos) && !waitingSessions.contains(pending.batch.sessionId())) {
        batches.addLast(pending);
      } else {
        waitingSessions.add(pending.batch.sessionId());
        waiting.add(pending);
      }
    }
    if (!unreadBatches.isEmpty()) {
      Set<PendingRequestBatch> promoted = new HashSet<>(batches);
      unreadBatches.removeIf(promoted::contains);
    }
    batches.addAll(waiting);
  }

  /** Returns a request batch that has waited elsewhere to the head. */
  void addFirst(PendingRequestBatch pending) {
    batches.addFirst(pending);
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
    long nowNanos = unreadBatches.isEmpty() ? 0 : loop.getNanoTime();
    loader.setPrefetching(true);
    while (!unreadBatches.isEmpty() && !loader.isFull()) {
      PendingRequestBatch pending = unreadBatches.getFirst();
      pending.wrapWrites(input, Math.max(pending.position, pending.prefetchPosition));
      loader.setLowPriority(pending.responder.isLowPriority());
      if (pending.batch.isExpired(nowNanos)) {
        input.skip(input.getRemaining());
      }
      while (input.hasRemaining() && !loader.isFull()) {
        long readCount = loader.getStartedReadCount();
        int length = input.readVarInt();
        evaluator.prefetch(target, pending.batch.frame(), input.skip(length), length);
        pending.prefetchPosition = input.getPosition();
        if (loader.getStartedReadCount() > readCount) {
          pending.readEndPosition = Math.max(pending.readEndPosition, input.getPosition());
        }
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
