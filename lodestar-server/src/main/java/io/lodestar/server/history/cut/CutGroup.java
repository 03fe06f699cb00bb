package io.lodestar.server.history.cut;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.cut.PendingCut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tables that transactions connect, and that are therefore cut together. Groups only merge. */
final class CutGroup {
  /**
   * {@code startNanos} is when {@code cut} was requested, or null if an earlier leader did that.
   */
  record Request(PendingCut cut, @Nullable Long startNanos) {}

  private static final int MAX_PENDING_COUNT = 24;

  final SortedSet<Integer> tableIds = new TreeSet<>();

  /** Oldest first. Of two that share a table, the later has all live tables of the earlier. */
  final List<Request> pendingRequests = new ArrayList<>();

  /**
   * The group's published positions have every write that was acknowledged before this time. Null
   * until this leader knows one.
   */
  @Nullable Long coveredNanos;

  /** Why the last request has failed, or null. */
  @Nullable String blocker;

  /** The start of the first of the requests that have failed in a row. */
  long blockedNanos;

  /** Set once another group has its tables, or none is left. */
  boolean isEnded;

  boolean isCovered(long nanos) {
    return coveredNanos != null && coveredNanos - nanos >= 0;
  }

  void addRequest(Request request) {
    pendingRequests.add(request);
    if (pendingRequests.size() > MAX_PENDING_COUNT) {
      // However long tiering takes, the remaining ones stay evenly spaced.
      int index =
          Collections.min(
              IntStream.range(1, pendingRequests.size() - 1).boxed().toList(),
              Comparator.comparingLong(this::getGapMicros));
      pendingRequests.remove(index);
    }
  }

  void absorbGroup(CutGroup other) {
    tableIds.addAll(other.tableIds);
    pendingRequests.addAll(other.pendingRequests);
    if (coveredNanos != null && !other.isCovered(coveredNanos)) {
      coveredNanos = other.coveredNanos;
    }
    other.isEnded = true;
  }

  List<TableInfo> listLiveTables(ClusterMetadata metadata) {
    return tableIds.stream()
        .map(metadata::findTable)
        .filter(Objects::nonNull)
        .map(TableMetadata::info)
        .toList();
  }

  private long getGapMicros(int index) {
    return Math.abs(
        pendingRequests.get(index + 1).cut().maxTimestamp()
            - pendingRequests.get(index - 1).cut().maxTimestamp());
  }
}
