package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * When this replica applied its latest changes of the metadata, which tells a delayed call what has
 * changed since it began. A follower applies late, so as the next leader it can refuse a call
 * needlessly, but never admits one wrongly.
 */
final class ChangeTimes {
  private static final int MAX_CHANGE_COUNT = 4096;

  /** The metadata's version and greatest table id at some time. */
  record Baseline(long version, int lastTableId) {
    Baseline(ClusterMetadata metadata) {
      this(metadata.version(), metadata.lastTableId());
    }
  }

  private record Change(long applyNanos, Baseline before) {}

  private final Deque<Change> changes = new ArrayDeque<>();

  /** Records a step of the state machine, before or after which it may have had no metadata. */
  void recordStep(
      long nowNanos, @Nullable ClusterMetadata before, @Nullable ClusterMetadata after) {
    Baseline baseline = before == null ? new Baseline(0, 0) : new Baseline(before);
    if (after != null && after.version() != baseline.version()) {
      changes.addLast(new Change(nowNanos, baseline));
    }
    if (changes.size() > MAX_CHANGE_COUNT) {
      changes.removeFirst();
    }
  }

  /** Returns the state before the changes that were applied after {@code timeNanos}. */
  Baseline getBaseline(long timeNanos, ClusterMetadata current) {
    return changes.stream()
        .filter(change -> change.applyNanos() - timeNanos > 0)
        .map(Change::before)
        .findFirst()
        .orElseGet(() -> new Baseline(current));
  }
}
