package io.lodestar.server.history.cut;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PendingCut;
import io.lodestar.history.cut.PublishedCut.TableCut;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the groups of linked tables, and requests the cuts of each at its own pace. */
final class CutGroups {
  private static final Logger LOG = LoggerFactory.getLogger(CutGroups.class);

  /** Half of the tiering interval. */
  private static final int TICKS_PER_REQUEST = 3;

  /** With thousands of tables, the requests become less frequent. */
  private static final long NANOS_PER_TABLE = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(45);

  private final LeaderContext context;
  private final IntFunction<TablePublisher> publishers;
  private final CutWriter writer;
  private final CutRequester requester;
  private final Map<Integer, CutGroup> groupsByTableId = new HashMap<>();
  private final Set<CutGroup> groups = new LinkedHashSet<>();

  /** Continues with the groups and the pending cuts of {@code latest}. */
  CutGroups(
      LeaderContext context,
      IntFunction<TablePublisher> publishers,
      CutWriter writer,
      CutLog.Latest latest) {
    this.context = context;
    this.publishers = publishers;
    this.writer = writer;
    requester = new CutRequester(context.getService().getNode());
    latest.cut().tables().forEach((id, entry) -> mergeTable(openGroup(entry.groupId()), id));
    for (PendingCut cut : latest.pendingCuts()) {
      if (!cut.positions().isEmpty()) {
        CutGroup group = openGroup(cut.positions().firstKey());
        cut.positions().keySet().forEach(tableId -> mergeTable(group, tableId));
        group.addRequest(new CutGroup.Request(cut, /* startNanos= */ null));
      }
    }
  }

  List<CutGroup> listGroups() {
    return List.copyOf(groups);
  }

  @Nullable CutGroup findGroup(int tableId) {
    return groupsByTableId.get(tableId);
  }

  /** Returns the group of {@code tableId}, which starts alone. */
  @CanIgnoreReturnValue
  CutGroup openGroup(int tableId) {
    CutGroup group = groupsByTableId.get(tableId);
    if (group == null) {
      group = new CutGroup();
      group.tableIds.add(tableId);
      groupsByTableId.put(tableId, group);
      groups.add(group);
      // Spreads the requests of many groups.
      scheduleRequest(group, NANOS_PER_TABLE * groups.size() % getIntervalNanos());
    }
    return group;
  }

  void removeDroppedTable(CutGroup group, int tableId) {
    if (group.tableIds.remove(tableId)) {
      groupsByTableId.remove(tableId);
      requester.forgetTable(tableId);
    }
    if (group.tableIds.isEmpty()) {
      group.isEnded = true;
      groups.remove(group);
    }
  }

  void close() {
    requester.close();
  }

  private void mergeTable(CutGroup group, int tableId) {
    CutGroup other = openGroup(tableId);
    if (other != group) {
      group.absorbGroup(other);
      other.tableIds.forEach(id -> groupsByTableId.put(id, group));
      groups.remove(other);
    }
  }

  private void scheduleRequest(CutGroup group, long delayNanos) {
    context.getLoop().schedule(delayNanos, () -> startRequest(group));
  }

  private void startRequest(CutGroup group) {
    if (group.isEnded || context.isClosed()) {
      return;
    }
    long requestNanos = getNanoTime();
    requestCutUnlessIdle(group, requestNanos)
        .whenComplete(
            (_, failure) -> {
              if (!context.isClosed()) {
                recordOutcome(group, requestNanos, failure);
                scheduleRequest(
                    group, Math.max(0, requestNanos + getIntervalNanos() - getNanoTime()));
              }
            });
  }

  private void recordOutcome(CutGroup group, long requestNanos, @Nullable Throwable failure) {
    String blocker = failure == null ? null : unwrapFailure(failure).getMessage();
    if (blocker != null && group.blocker == null) {
      group.blockedNanos = requestNanos;
      LOG.warn("History finds no cut of its tables {}: {}", group.tableIds, blocker);
    }
    group.blocker = blocker;
  }

  private CompletableFuture<?> requestCutUnlessIdle(CutGroup group, long requestNanos) {
    List<TableInfo> tables = group.listLiveTables(getMetadata());
    boolean mayBeIdle =
        group.pendingRequests.isEmpty()
            && tables.size() == group.tableIds.size()
            && tables.stream()
                .allMatch(
                    table ->
                        isPublished(
                            table, publishers.apply(table.id()).getLastMarker().tieredOffsets()));
    if (!mayBeIdle) {
      return requestCut(group);
    }
    return requester
        .findEndOffsets(tables)
        .thenCompose(
            ends -> {
              if (IntStream.range(0, tables.size())
                  .allMatch(index -> isPublished(tables.get(index), toOffsets(ends.get(index))))) {
                group.coveredNanos = requestNanos;
                return CompletableFuture.completedFuture(Empty.INSTANCE);
              }
              return requestCut(group);
            });
  }

  private boolean isPublished(TableInfo table, long[] offsets) {
    TableCut entry = writer.findTable(table.id());
    return entry != null
        && entry.uuid().equals(table.uuid())
        && Arrays.equals(entry.endOffsets(), offsets);
  }

  /** Repeats the request until the group has all tables that its buckets are linked to. */
  private CompletableFuture<Empty> requestCut(CutGroup group) {
    long requestNanos = getNanoTime();
    List<TableInfo> tables = group.listLiveTables(getMetadata());
    SortedSet<Integer> omittedIds = new TreeSet<>(group.tableIds);
    tables.forEach(table -> omittedIds.remove(table.id()));
    CompletableFuture<CutFinder.LinkedCut> request =
        tables.isEmpty()
            ? CompletableFuture.completedFuture(new CutFinder.LinkedCut(List.of(), Set.of()))
            : requester.findCut(tables);
    return request.thenCompose(
        cut -> {
          if (group.isEnded || context.isClosed()) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          }
          SortedMap<Integer, PendingCut.Position> positions = new TreeMap<>();
          for (int index = 0; index < tables.size(); index++) {
            positions.put(tables.get(index).id(), toPosition(cut.positions().get(index)));
          }
          boolean isComplete = true;
          for (int tableId : Sets.difference(cut.linkedTableIds(), positions.keySet())) {
            if (getMetadata().findTable(tableId) == null) {
              omittedIds.add(tableId);
            } else {
              mergeTable(group, tableId);
              isComplete = false;
            }
          }
          if (!isComplete) {
            return requestCut(group);
          }
          OptionalLong now = context.findVerifiedTimeMicros();
          long maxTimestamp =
              now.isPresent()
                  ? now.getAsLong() + ClockRpcs.MAX_SKEW_MICROS
                  : PendingCut.UNKNOWN_TIMESTAMP;
          group.addRequest(
              new CutGroup.Request(
                  new PendingCut(maxTimestamp, positions, omittedIds), requestNanos));
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private static PendingCut.Position toPosition(TablePosition position) {
    return new PendingCut.Position(
        requireNonNull(position.getTableUuid()),
        toOffsets(position),
        Ints.toArray(position.getEpochs().values()));
  }

  private static long[] toOffsets(TablePosition position) {
    return Longs.toArray(position.getOffsets().values());
  }

  private long getIntervalNanos() {
    return Math.max(
        TICKS_PER_REQUEST * context.getService().getTickNanos(),
        Math.min(MAX_INTERVAL_NANOS, NANOS_PER_TABLE * groupsByTableId.size()));
  }

  private ClusterMetadata getMetadata() {
    return context.getController().getMetadata();
  }

  private long getNanoTime() {
    return context.getLoop().getNanoTime();
  }
}
