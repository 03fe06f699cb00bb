package io.lodestar.server.bucket.transaction;

import java.util.EnumMap;
import java.util.Map;

/** The counters of one shard's transactions. Used on its loop. */
public final class TransactionMetrics {
  /** What is counted. */
  public enum Event {
    /** A transaction was applied. */
    APPLIED,
    /** A guard or invalid input ended a transaction. */
    FAILED,
    /** A transaction reached its deadline without a decision. */
    EXPIRED,
    /** A transaction may lack a part, after a declared loss or a drop. */
    INCOMPLETE,
    /** An attempt or a probe met a reservation, a claim or a bucket that was not ready. */
    CONFLICT,
    /** An attempt or a probe was aborted because a bucket did not answer. */
    TIMEOUT,
    /** A write had to wait for a transaction. */
    BLOCKED_WRITE
  }

  private final Map<Event, Long> counts = new EnumMap<>(Event.class);

  public Map<Event, Long> copyCounts() {
    return Map.copyOf(counts);
  }

  public void countEvent(Event event) {
    counts.merge(event, 1L, Long::sum);
  }
}
