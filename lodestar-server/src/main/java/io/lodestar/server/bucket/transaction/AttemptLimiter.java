package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the parts of the first attempts that a shard coordinates at once. Messages need no credit,
 * so an overload would otherwise queue at the participants, where it holds rows and times out. Here
 * it holds only its clients' credit.
 */
final class AttemptLimiter {
  /** About 100 ms of a shard's work. */
  private static final int MAX_PART_COUNT = 4096;

  /** In arrival order, with what starts each. */
  private final Map<CoordinatedTransaction, Runnable> waiting = new LinkedHashMap<>();

  private final EventLoop loop;
  private int partCount;
  private boolean isStartScheduled;

  AttemptLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code start} in this call, or once earlier transactions have left. */
  void enter(CoordinatedTransaction transaction, Runnable start) {
    if (waiting.isEmpty() && partCount < MAX_PART_COUNT) {
      startTransaction(transaction, start);
    } else {
      waiting.put(transaction, start);
    }
  }

  /** Follows an answer, or a delay that is not due to this shard's load. It may be repeated. */
  void leave(CoordinatedTransaction transaction) {
    if (transaction.isLimited) {
      transaction.isLimited = false;
      partCount -= transaction.groupIds.length;
    } else if (transaction.phase == CoordinatedTransaction.Phase.QUEUED) {
      waiting.remove(transaction);
    }
    if (!waiting.isEmpty() && !isStartScheduled) {
      isStartScheduled = true;
      loop.executeBeforeFlush(this::startWaiting);
    }
  }

  private void startWaiting() {
    isStartScheduled = false;
    while (partCount < MAX_PART_COUNT && !waiting.isEmpty()) {
      CoordinatedTransaction transaction = waiting.keySet().iterator().next();
      startTransaction(transaction, requireNonNull(waiting.remove(transaction)));
    }
  }

  private void startTransaction(CoordinatedTransaction transaction, Runnable start) {
    transaction.isLimited = true;
    partCount += transaction.groupIds.length;
    start.run();
  }
}
