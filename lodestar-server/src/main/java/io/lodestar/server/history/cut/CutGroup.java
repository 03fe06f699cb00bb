package io.lodestar.server.history.cut;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tables that transactions connect, and that are therefore cut together. Groups only merge. */
final class CutGroup {
  private static final int MAX_PENDING_COUNT = 24;

  final SortedSet<Integer> tableIds = new TreeSet<>();

  /** Oldest first. Of two that share a table, the later has all live tables of the earlier. */
  final List<PendingCut> pendingCuts = new ArrayList<>();

  /** The group's published positions have every write that was acknowledged before this time. */
  long coveredNanos;

  /** Why the last request has failed, or null. */
  @Nullable String blocker;

  /** The start of the first of the requests that have failed in a row. */
  long blockedNanos;

  /** Set once another group has its tables, or none is left. */
  boolean isEnded;

  CutGroup(long coveredNanos) {
    this.coveredNanos = coveredNanos;
  }

  void addPendingCut(PendingCut cut) {
    pendingCuts.add(cut);
    if (pendingCuts.size() > MAX_PENDING_COUNT) {
      // However long tiering takes, the remaining ones stay evenly spaced.
      pendingCuts.remove(
          (int)
              Collections.min(
                  IntStream.range(1, pendingCuts.size() - 1).boxed().toList(),
                  Comparator.comparingLong(this::getGapNanos)));
    }
  }

  private long getGapNanos(int index) {
    return pendingCuts.get(index + 1).startNanos() - pendingCuts.get(index - 1).startNanos();
  }

  void absorbGroup(CutGroup other) {
    tableIds.addAll(other.tableIds);
    pendingCuts.addAll(other.pendingCuts);
    if (other.coveredNanos - coveredNanos < 0) {
      coveredNanos = other.coveredNanos;
    }
    other.isEnded = true;
  }
}
