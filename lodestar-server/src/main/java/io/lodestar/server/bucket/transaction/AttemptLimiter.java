package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * Bounds the parts of the attempts and probes that a shard coordinates at once. Messages need no
 * credit, so an overload would otherwise queue at the participants, where it holds rows and
 * multiplies its own repetitions. The passing of time admits nothing: a transaction leaves when it
 * is answered or aborted, or when its bucket is silent.
 */
final class AttemptLimiter {
  /** About 100 ms of a shard's work. */
  private static final int MAX_PART_COUNT = 4096;

  /** Oldest first, so that a retry precedes the first attempts and renews its claims in time. */
  private final TreeSet<CoordinatedTransaction> queue =
      new TreeSet<>(Comparator.comparingLong(transaction -> transaction.sequence));

  private final EventLoop loop;
  private int partCount;
  private long nextSequence;
  private long meanDurationNanos;
  private boolean isStartScheduled;

  AttemptLimiter(EventLoop loop) {
    this.loop = loop;
  }

  long createSequence() {
    return nextSequence++;
  }

  /** Returns how long recent transactions took from their admission to their answer. */
  long getMeanDurationNanos() {
    return meanDurationNanos;
  }

  /** Admits {@code transaction} in this call, or once earlier ones have left. */
  void enter(CoordinatedTransaction transaction) {
    transaction.phase = CoordinatedTransaction.Phase.QUEUED;
    if (queue.isEmpty() && partCount < MAX_PART_COUNT) {
      admit(transaction);
    } else {
      queue.add(transaction);
    }
  }

  /** Like {@link #leave}, for a transaction that has applied. */
  void finish(CoordinatedTransaction transaction) {
    if (transaction.isLimited) {
      meanDurationNanos +=
          (loop.getNanoTime() - transaction.admissionNanos - meanDurationNanos) / 64;
    }
    leave(transaction);
  }

  /** May be repeated. */
  void leave(CoordinatedTransaction transaction) {
    if (transaction.isLimited) {
      transaction.isLimited = false;
      partCount -= transaction.groupIds.length;
    } else {
      queue.remove(transaction);
    }
    if (!queue.isEmpty() && !isStartScheduled) {
      isStartScheduled = true;
      loop.executeBeforeFlush(this::admitQueued);
    }
  }

  private void admitQueued() {
    isStartScheduled = false;
    while (partCount < MAX_PART_COUNT && !queue.isEmpty()) {
      admit(requireNonNull(queue.pollFirst()));
    }
  }

  private void admit(CoordinatedTransaction transaction) {
    transaction.isLimited = true;
    transaction.admissionNanos = loop.getNanoTime();
    partCount += transaction.groupIds.length;
    transaction.coordinator.startAdmitted(transaction);
  }
}
