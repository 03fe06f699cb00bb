package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When this leader proposed its latest administration calls, which tells a delayed call what has
 * changed since it began. A change that is unknown here counts as earlier than every call.
 */
final class RecentChanges {
  private static final int MAX_CHANGE_COUNT = 4096;

  /** The metadata's version and greatest table id at some time. */
  record Baseline(long version, int lastTableId) {
    Baseline(ClusterMetadata metadata) {
      this(metadata.version(), metadata.lastTableId());
    }
  }

  private record Change(long proposalNanos, Baseline before) {}

  private final Deque<Change> changes = new ArrayDeque<>();

  void recordProposal(long nowNanos, ClusterMetadata before) {
    changes.addLast(new Change(nowNanos, new Baseline(before)));
    if (changes.size() > MAX_CHANGE_COUNT) {
      changes.removeFirst();
    }
  }

  /** Returns the state before the changes that were proposed after {@code timeNanos}. */
  Baseline getBaseline(long timeNanos, ClusterMetadata current) {
    return changes.stream()
        .filter(change -> change.proposalNanos() - timeNanos > 0)
        .map(Change::before)
        .findFirst()
        .orElseGet(() -> new Baseline(current));
  }
}
