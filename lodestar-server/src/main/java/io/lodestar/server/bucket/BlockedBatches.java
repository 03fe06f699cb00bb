package io.lodestar.server.bucket;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The request batches that wait for a row that a transaction holds. The later batches of their
 * sessions wait behind them, and no other session does.
 */
final class BlockedBatches {
  private final RequestBatchQueue queue;
  private final Long2ObjectMap<List<PendingRequestBatch>> batchesBySession =
      new Long2ObjectLinkedOpenHashMap<>(0);

  BlockedBatches(RequestBatchQueue queue) {
    this.queue = queue;
  }

  boolean isBlocked(long sessionId) {
    return !batchesBySession.isEmpty() && batchesBySession.containsKey(sessionId);
  }

  void addBatch(PendingRequestBatch pending) {
    batchesBySession
        .computeIfAbsent(pending.batch.sessionId(), _ -> new ArrayList<>(1))
        .add(pending);
  }

  /** Returns a session's batches to the head of the queue, before any later ones of it. */
  boolean resumeSession(long sessionId) {
    List<PendingRequestBatch> batches = batchesBySession.remove(sessionId);
    if (batches != null) {
      batches.reversed().forEach(queue::addFirst);
    }
    return batches != null;
  }

  /** Resumes all sessions, the longest waiting first, and returns their batches. */
  List<PendingRequestBatch> resumeAll() {
    List<PendingRequestBatch> batches =
        batchesBySession.values().stream().flatMap(List::stream).toList();
    batchesBySession.clear();
    batches.reversed().forEach(queue::addFirst);
    return batches;
  }
}
