package io.lodestar.server.history.cut;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.history.cut.PendingCut;
import io.lodestar.history.cut.PublishedCut.TableCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Passes each pending cut to the writer once tiering has reached it. */
final class TieredCutPublisher {
  /** Ordered, so that a cut has the greatest state of its tables. */
  private enum State {
    TIERED,
    WAITING,
    INVALID
  }

  private final LeaderContext context;
  private final IntFunction<TablePublisher> publishers;
  private final CutWriter writer;
  private final CutGroups groups;

  /** When this leader first saw that a dropping table had left the metadata. */
  private final Map<Integer, Long> removalNanosByTableId = new HashMap<>();

  TieredCutPublisher(
      LeaderContext context,
      IntFunction<TablePublisher> publishers,
      CutWriter writer,
      CutGroups groups) {
    this.context = context;
    this.publishers = publishers;
    this.writer = writer;
    this.groups = groups;
  }

  /** Called once per tick. */
  void poll() {
    groups.listGroups().forEach(this::publishTieredCuts);
    finishDrops();
    writer.poll(
        groups.listGroups().stream()
            .flatMap(group -> group.pendingRequests.stream().limit(1))
            .map(CutGroup.Request::cut)
            .toList());
  }

  private void publishTieredCuts(CutGroup group) {
    List<CutGroup.Request> remaining = new ArrayList<>();
    for (CutGroup.Request request : group.pendingRequests) {
      State state = State.TIERED;
      for (var position : request.cut().positions().entrySet()) {
        state = Comparators.max(state, findState(position.getKey(), position.getValue()));
      }
      if (request.cut().maxTimestamp() == PendingCut.UNKNOWN_TIMESTAMP
          && !getMetadata().tables().keySet().containsAll(request.cut().positions().keySet())) {
        // Only the heads of all tables bound its timestamps. A later request omits the removed one.
        state = State.INVALID;
      }
      if (state == State.WAITING) {
        remaining.add(request);
      } else if (state == State.TIERED) {
        publishCut(group, request);
        remaining.clear();
      }
    }
    group.pendingRequests.clear();
    group.pendingRequests.addAll(remaining);
  }

  private State findState(int tableId, PendingCut.Position position) {
    TableMetadata table = getMetadata().tables().get(tableId);
    if ((table == null || table.isDropped()) && writer.hasDroppedTable(tableId)) {
      // Another group has moved on without the table.
      return State.INVALID;
    } else if (table == null) {
      return State.TIERED;
    } else if (!table.info().uuid().equals(position.uuid())) {
      return State.INVALID;
    }
    TablePublisher publisher = publishers.apply(tableId);
    Head head = publisher.findLastMarkedHead();
    if (head == null) {
      publisher.expediteRecovery();
      return State.WAITING;
    } else if (position.isReplacedIn(head)) {
      return State.INVALID;
    }
    return head.tiered().contains(position.endOffsets()) ? State.TIERED : State.WAITING;
  }

  private void publishCut(CutGroup group, CutGroup.Request request) {
    PendingCut cut = request.cut();
    Map<Integer, Head> heads = new HashMap<>();
    for (int tableId : cut.positions().keySet()) {
      if (getMetadata().tables().containsKey(tableId)) {
        heads.put(tableId, requireNonNull(publishers.apply(tableId).findLastMarkedHead()));
      }
    }
    // So a restore as of any time after an idle group's last change finds this cut.
    long lastTimestamp =
        heads.size() < cut.positions().size()
            ? Long.MAX_VALUE
            : heads.values().stream()
                .mapToLong(head -> Longs.max(head.tiered().timestamps()))
                .reduce(1, Math::max);
    cut.positions()
        .forEach(
            (tableId, position) -> {
              Head head = heads.get(tableId);
              writer.forgetDrop(tableId);
              writer.putTable(
                  tableId,
                  new TableCut(
                      position.uuid(),
                      cut.positions().firstKey(),
                      Math.min(cut.maxTimestamp(), lastTimestamp),
                      head == null ? 0 : head.sequence(),
                      position.endOffsets()));
            });
    for (int tableId : cut.droppedTableIds()) {
      writer.startDrop(tableId, Set.of());
      groups.removeDroppedTable(group, tableId);
    }
    if (cut.positions().keySet().containsAll(group.tableIds)) {
      group.coveredNanos = request.startNanos();
    }
  }

  /** A dropped table's position is its end once its linked tables have all of its transactions. */
  private void finishDrops() {
    writer
        .copyDroppingTables()
        .forEach(
            (tableId, linkedTableIds) -> {
              if (!getMetadata().tables().containsKey(tableId)) {
                tryFinishDrop(tableId, linkedTableIds);
              }
            });
  }

  private void tryFinishDrop(int tableId, Set<Integer> linkedTableIds) {
    long removalNanos =
        removalNanosByTableId.computeIfAbsent(tableId, _ -> context.getLoop().getNanoTime());
    boolean isCovered = true;
    for (int linkedId : linkedTableIds) {
      if (getMetadata().findTable(linkedId) == null) {
        writer.startDrop(linkedId, Set.of());
      } else {
        isCovered &= groups.openGroup(linkedId).isCovered(removalNanos);
      }
    }
    if (isCovered) {
      removalNanosByTableId.remove(tableId);
      writer.finishDrop(tableId);
    }
  }

  private ClusterMetadata getMetadata() {
    return context.getController().getMetadata();
  }
}
