package io.lodestar.server.history.cut;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut.TableCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.RoundRequests;
import io.lodestar.server.history.commit.TablePublisher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes cuts, on the controller's leader. Each group of tables is cut at its own pace, and its
 * position is published once tiering has passed it. Nothing but retention waits for a cut. Until a
 * head has transactions, this class does nothing. See journal/published-cuts.md.
 */
public final class CutPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(CutPublisher.class);

  /** Half of the tiering interval. */
  private static final int TICKS_PER_REQUEST = 3;

  /** With thousands of tables, the requests become less frequent. */
  private static final long INTERVAL_NANOS_PER_TABLE = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(45);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Exceeds a failover, after which a blocked cut is a problem of the cluster's health. */
  private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LeaderContext context;
  private final IntFunction<TablePublisher> publishers;
  private final Backoff loadBackoff;
  private final long startNanos;
  private final Set<Integer> newTableIds = new TreeSet<>();
  private final Map<Integer, CutGroup> groupsByTableId = new HashMap<>();
  private final Set<CutGroup> groups = new LinkedHashSet<>();

  /** When this leader first saw that a dropping table had left the metadata. */
  private final Map<Integer, Long> removalNanosByTableId = new HashMap<>();

  /** Both are null until the last published cut has been read. */
  private @Nullable CutWriter writer;

  private @Nullable CutRequester requester;
  private boolean isLoading;

  /** {@code publishers} maps a table id to its publisher. */
  public CutPublisher(LeaderContext context, IntFunction<TablePublisher> publishers) {
    this.context = context;
    this.publishers = publishers;
    startNanos = getNanoTime();
    loadBackoff =
        new Backoff(context.getLoop(), "Reading the last cut", context.getService().getTickNanos());
  }

  /** Starts to cut the table of {@code head}, if it has had transactions. */
  public void observeHead(@Nullable Head head) {
    if (head != null
        && head.cutLogId() != null
        && !groupsByTableId.containsKey(head.table().id())) {
      newTableIds.add(head.table().id());
    }
  }

  /** Returns the offsets up to which the history of {@code head} may expire. */
  public long[] getMaxExpiryOffsets(Head head) {
    long[] cutOffsets =
        head.cutLogId() == null
            ? head.tiered().offsets()
            : writer == null ? null : writer.getPublished().findEndOffsets(head);
    return cutOffsets == null ? head.earliestOffsets() : cutOffsets;
  }

  /**
   * Completes once the cuts of {@code tableIds} up to the past time {@code timestamp} are published
   * or blocked, or after {@code timeoutNanos}.
   */
  public CompletableFuture<Empty> awaitCuts(
      List<Integer> tableIds, long timestamp, long timeoutNanos) {
    List<Integer> awaitedIds = new ArrayList<>();
    for (int tableId : tableIds) {
      Head head =
          getMetadata().isTableDropped(tableId)
              ? null
              : publishers.apply(tableId).findLastMarkedHead();
      observeHead(head);
      if (groupsByTableId.containsKey(tableId) || newTableIds.contains(tableId)) {
        awaitedIds.add(tableId);
      }
    }
    long ageNanos =
        TimeUnit.MICROSECONDS.toNanos(
            Math.clamp(
                LongMath.saturatedSubtract(context.getTimeMicros(), timestamp),
                0,
                TimeUnit.DAYS.toMicros(1)));
    return awaitedIds.isEmpty()
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : pollCut(
            awaitedIds, getNanoTime() - ageNanos, getNanoTime() + timeoutNanos, Long.MAX_VALUE);
  }

  public List<HealthProblem> listProblems() {
    List<CutGroup> blockedGroups =
        groups.stream().filter(group -> getBlockedNanos(group) > MAX_BLOCKED_NANOS).toList();
    if (blockedGroups.isEmpty()) {
      return List.of();
    }
    CutGroup oldest =
        Collections.max(blockedGroups, Comparator.comparingLong(this::getBlockedNanos));
    // A problem's message is shown to callers who may not know of its tables.
    String reason =
        requireNonNull(oldest.blocker).replaceAll(" of table '\\w+'|, whose coordinator .*", "");
    return List.of(
        new HealthProblem(
            HealthProblem.Kind.CUTS_BLOCKED,
            "History has found no cut for %d s: %s. Spark, Python and restores from history lack the later changes; 'lodestar cut' names the table."
                .formatted(TimeUnit.NANOSECONDS.toSeconds(getBlockedNanos(oldest)), reason),
            blockedGroups.stream()
                .flatMap(group -> listLiveTables(group).stream())
                .map(TableInfo::name)
                .sorted()
                .toList()));
  }

  public CutStatistics getStatistics() {
    return new CutStatistics(
        groupsByTableId.size(),
        groups.stream()
            .filter(group -> group.blocker != null)
            .mapToInt(group -> group.tableIds.size())
            .sum(),
        groups.stream().mapToLong(group -> getNanoTime() - group.coveredNanos).max().orElse(0));
  }

  /** Called once per tick. */
  public void poll() {
    if (writer == null) {
      if (!newTableIds.isEmpty() && !isLoading && !loadBackoff.isWaiting()) {
        loadLatestCut();
      }
      return;
    }
    ClusterMetadata metadata = getMetadata();
    for (int tableId : newTableIds) {
      if (!metadata.isTableDropped(tableId) || !writer.hasDroppedTable(tableId)) {
        var unused = openGroup(tableId);
      }
    }
    newTableIds.clear();
    List.copyOf(groups).forEach(this::publishTieredCuts);
    finishDrops(metadata);
    writer.poll();
  }

  public void close() {
    if (requester != null) {
      requester.close();
    }
  }

  /** {@code changeCount} is the writer's at the time when the tables were covered. */
  private CompletableFuture<Empty> pollCut(
      List<Integer> tableIds, long coveredNanos, long deadlineNanos, long changeCount) {
    context.checkLeading();
    if (getNanoTime() - deadlineNanos >= 0 || (writer != null && writer.isWritten(changeCount))) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    long awaitedCount =
        changeCount == Long.MAX_VALUE
                && writer != null
                && tableIds.stream().allMatch(id -> isCoveredOrBlocked(id, coveredNanos))
            ? writer.getChangeCount()
            : changeCount;
    tableIds.stream()
        .map(groupsByTableId::get)
        .filter(group -> group != null && group.coveredNanos - coveredNanos < 0)
        .distinct()
        .forEach(group -> requestTiering(group, coveredNanos));
    return Futures.sleep(
            context.getLoop(),
            Math.min(context.getService().getTickNanos(), MAX_POLL_INTERVAL_NANOS))
        .thenCompose(_ -> pollCut(tableIds, coveredNanos, deadlineNanos, awaitedCount));
  }

  /** Has the group's newest cut tiered at once, if it was requested after {@code minNanos}. */
  private void requestTiering(CutGroup group, long minNanos) {
    if (group.pendingCuts.isEmpty() || group.pendingCuts.getLast().startNanos() - minNanos < 0) {
      return;
    }
    group
        .pendingCuts
        .getLast()
        .positions()
        .forEach(
            (tableId, position) -> {
              if (!getMetadata().isTableDropped(tableId)) {
                RoundRequests.requestRounds(
                    context, publishers.apply(tableId), PendingCut.toOffsets(position));
              }
            });
  }

  private boolean isCoveredOrBlocked(int tableId, long nanos) {
    CutGroup group = groupsByTableId.get(tableId);
    return getMetadata().isTableDropped(tableId)
        || (group != null && (group.coveredNanos - nanos >= 0 || group.blocker != null));
  }

  private void loadLatestCut() {
    var log = new CutLog(context.getService().getReader().getStore(), getMetadata().clusterId());
    isLoading = true;
    context
        .runSmallTask(log::readLatestCut)
        .thenAccept(
            cut -> {
              context.checkLeading();
              writer = new CutWriter(context, log, cut);
              requester = new CutRequester(context.getService().getNode());
              cut.tables().forEach((id, entry) -> mergeTable(openGroup(entry.groupId()), id));
            })
        .whenComplete(
            (_, failure) -> {
              isLoading = false;
              if (!context.isClosed()) {
                loadBackoff.recordOutcome(failure);
              }
            });
  }

  /** Returns the group of {@code tableId}, which starts alone. */
  private CutGroup openGroup(int tableId) {
    CutGroup group = groupsByTableId.get(tableId);
    if (group == null) {
      group = new CutGroup(startNanos);
      group.tableIds.add(tableId);
      groupsByTableId.put(tableId, group);
      groups.add(group);
      // The phases spread the requests of many groups.
      scheduleRequest(group, context.getLoop().getRandom().nextLong(getIntervalNanos()));
    }
    return group;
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
    List<TableInfo> tables = listLiveTables(group);
    boolean mayBeIdle =
        group.pendingCuts.isEmpty()
            && tables.size() == group.tableIds.size()
            && tables.stream()
                .allMatch(
                    table ->
                        isPublished(
                            table, publishers.apply(table.id()).getLastMarker().tieredOffsets()));
    if (!mayBeIdle) {
      return requestCut(group);
    }
    return requireNonNull(requester)
        .findEndOffsets(tables)
        .thenCompose(
            ends -> {
              if (IntStream.range(0, tables.size())
                  .allMatch(
                      index ->
                          isPublished(tables.get(index), PendingCut.toOffsets(ends.get(index))))) {
                group.coveredNanos = requestNanos;
                return CompletableFuture.completedFuture(Empty.INSTANCE);
              }
              return requestCut(group);
            });
  }

  private boolean isPublished(TableInfo table, long[] offsets) {
    TableCut entry = requireNonNull(writer).findTable(table.id());
    return entry != null
        && entry.uuid().equals(table.uuid())
        && Arrays.equals(entry.endOffsets(), offsets);
  }

  /** Repeats the request until the group has all tables that its buckets are linked to. */
  private CompletableFuture<Empty> requestCut(CutGroup group) {
    long requestNanos = getNanoTime();
    List<TableInfo> tables = listLiveTables(group);
    Set<Integer> omittedIds = new TreeSet<>(group.tableIds);
    tables.forEach(table -> omittedIds.remove(table.id()));
    CompletableFuture<CutFinder.LinkedCut> request =
        tables.isEmpty()
            ? CompletableFuture.completedFuture(new CutFinder.LinkedCut(List.of(), Set.of()))
            : requireNonNull(requester).findCut(tables);
    return request.thenCompose(
        cut -> {
          if (group.isEnded || context.isClosed()) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          }
          SortedMap<Integer, TablePosition> positions = new TreeMap<>();
          for (int index = 0; index < tables.size(); index++) {
            positions.put(tables.get(index).id(), cut.positions().get(index));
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
          long maxTimestamp = context.getTimeMicros() + ClockRpcs.MAX_SKEW_MICROS;
          group.addPendingCut(new PendingCut(requestNanos, maxTimestamp, positions, omittedIds));
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  /** A cut that a declared loss has invalidated is never tiered, and goes with the next one. */
  private void publishTieredCuts(CutGroup group) {
    int obsoleteCount = 0;
    for (int index = 0; index < group.pendingCuts.size(); index++) {
      PendingCut cut = group.pendingCuts.get(index);
      if (isTiered(cut)) {
        publishCut(group, cut);
        obsoleteCount = index + 1;
      }
    }
    group.pendingCuts.subList(0, obsoleteCount).clear();
    if (group.tableIds.isEmpty()) {
      group.isEnded = true;
      groups.remove(group);
    }
  }

  private boolean isTiered(PendingCut cut) {
    return cut.positions().entrySet().stream()
        .allMatch(position -> isTiered(position.getKey(), position.getValue()));
  }

  private boolean isTiered(int tableId, TablePosition position) {
    TableMetadata table = getMetadata().tables().get(tableId);
    if (table == null) {
      // Another group may have moved on without it.
      return !requireNonNull(writer).hasDroppedTable(tableId);
    }
    TablePublisher publisher = publishers.apply(tableId);
    Head head = publisher.findLastMarkedHead();
    if (head == null) {
      // A new leader would read the head of an idle table only after minutes.
      var unused = publisher.getMarkedHead(table.info().uuid());
      return false;
    }
    return !(table.isDropped() && requireNonNull(writer).hasDroppedTable(tableId))
        && PendingCut.isTiered(position, head);
  }

  private void publishCut(CutGroup group, PendingCut cut) {
    CutWriter output = requireNonNull(writer);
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
              output.forgetDrop(tableId);
              output.putTable(
                  tableId,
                  new TableCut(
                      requireNonNull(position.getTableUuid()),
                      cut.positions().firstKey(),
                      Math.min(cut.maxTimestamp(), lastTimestamp),
                      head == null ? 0 : head.sequence(),
                      PendingCut.toOffsets(position)));
            });
    for (int tableId : cut.droppedTableIds()) {
      output.startDrop(tableId);
      if (group.tableIds.remove(tableId)) {
        groupsByTableId.remove(tableId);
      }
    }
    if (cut.positions().keySet().containsAll(group.tableIds)) {
      group.coveredNanos = cut.startNanos();
    }
  }

  /** Any group may share a dropped table's last transactions, whose links are gone with it. */
  private void finishDrops(ClusterMetadata metadata) {
    CutWriter output = requireNonNull(writer);
    for (int tableId : output.listDroppingTableIds()) {
      if (!metadata.tables().containsKey(tableId)) {
        long removalNanos = removalNanosByTableId.computeIfAbsent(tableId, _ -> getNanoTime());
        if (groups.stream().allMatch(group -> group.coveredNanos - removalNanos >= 0)) {
          removalNanosByTableId.remove(tableId);
          output.finishDrop(tableId);
          requireNonNull(requester).forgetTables(metadata);
        }
      }
    }
  }

  private List<TableInfo> listLiveTables(CutGroup group) {
    return group.tableIds.stream()
        .map(getMetadata()::findTable)
        .filter(Objects::nonNull)
        .map(TableMetadata::info)
        .toList();
  }

  private long getBlockedNanos(CutGroup group) {
    return group.blocker == null ? 0 : getNanoTime() - group.blockedNanos;
  }

  private long getIntervalNanos() {
    return Math.max(
        TICKS_PER_REQUEST * context.getService().getTickNanos(),
        Math.min(
            MAX_INTERVAL_NANOS,
            INTERVAL_NANOS_PER_TABLE * (groupsByTableId.size() + newTableIds.size())));
  }

  private ClusterMetadata getMetadata() {
    return context.getController().getMetadata();
  }

  private long getNanoTime() {
    return context.getLoop().getNanoTime();
  }
}
