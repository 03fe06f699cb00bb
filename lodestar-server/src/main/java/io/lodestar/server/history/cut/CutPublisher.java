package io.lodestar.server.history.cut;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.RoundRequests;
import io.lodestar.server.history.commit.TablePublisher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Publishes cuts, on the controller's leader. Each group of tables is cut at its own pace, and its
 * position is published once tiering has passed it. Nothing but retention waits for a cut. Until a
 * head has transactions, this class does nothing. See journal/published-cuts.md.
 */
public final class CutPublisher {
  /** What exists once the last published cut has been read. */
  private record Parts(CutWriter writer, CutGroups groups, TieredCutPublisher tiered) {}

  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Exceeds a failover, after which a blocked cut is a problem of the cluster's health. */
  private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LeaderContext context;
  private final IntFunction<TablePublisher> publishers;
  private final Backoff loadBackoff;
  private final long startNanos;
  private final Set<Integer> newTableIds = new TreeSet<>();
  private @Nullable Parts parts;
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
    if (head != null && head.cutLogId() != null && findGroup(head.table().id()) == null) {
      newTableIds.add(head.table().id());
      loadLatestCut();
    }
  }

  /**
   * Returns whether a written cut has the drop of the table whose last head is {@code head}, and
   * otherwise has that written. No later leader could find that head by the table's id.
   */
  public boolean tryRecordDrop(Head head) {
    observeHead(head);
    if (head.cutLogId() == null || parts == null) {
      return head.cutLogId() == null;
    }
    int tableId = head.table().id();
    Set<Integer> linkedIds = head.tiered().linkedTableIds();
    parts.writer().startDrop(tableId, linkedIds);
    PublishedCut published = parts.writer().getPublished();
    Set<Integer> writtenIds = published.droppingTables().get(tableId);
    return published.droppedTableIds().contains(tableId)
        || (writtenIds != null && writtenIds.containsAll(linkedIds));
  }

  /** Returns the offsets up to which the history of {@code head} may expire. */
  public long[] getMaxExpiryOffsets(Head head) {
    if (head.cutLogId() == null) {
      return head.tiered().offsets();
    }
    long[] cutOffsets = parts == null ? null : parts.writer().getPublished().findEndOffsets(head);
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
      if (findGroup(tableId) != null || newTableIds.contains(tableId)) {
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
        listGroups().stream().filter(group -> getBlockedNanos(group) > MAX_BLOCKED_NANOS).toList();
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
                .flatMap(group -> group.listLiveTables(getMetadata()).stream())
                .map(TableInfo::name)
                .sorted()
                .toList()));
  }

  public CutStatistics getStatistics() {
    List<CutGroup> groups = listGroups();
    return new CutStatistics(
        groups.stream().mapToInt(group -> group.tableIds.size()).sum(),
        groups.stream()
            .filter(group -> group.blocker != null)
            .mapToInt(group -> group.tableIds.size())
            .sum(),
        groups.stream()
            .mapToLong(
                group -> getNanoTime() - Objects.requireNonNullElse(group.coveredNanos, startNanos))
            .max()
            .orElse(0));
  }

  /** Called once per tick. */
  public void poll() {
    if (parts == null) {
      return;
    }
    for (int tableId : newTableIds) {
      if (!getMetadata().isTableDropped(tableId) || !parts.writer().hasDroppedTable(tableId)) {
        parts.groups().openGroup(tableId);
      }
    }
    newTableIds.clear();
    parts.tiered().poll();
  }

  public void close() {
    if (parts != null) {
      parts.groups().close();
    }
  }

  /** {@code changeCount} is the writer's at the time when the tables were covered. */
  private CompletableFuture<Empty> pollCut(
      List<Integer> tableIds, long coveredNanos, long deadlineNanos, long changeCount) {
    context.checkLeading();
    CutWriter writer = parts == null ? null : parts.writer();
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
        .map(this::findGroup)
        .filter(group -> group != null && !group.isCovered(coveredNanos))
        .distinct()
        .forEach(this::requestTiering);
    return Futures.sleep(
            context.getLoop(),
            Math.min(context.getService().getTickNanos(), MAX_POLL_INTERVAL_NANOS))
        .thenCompose(_ -> pollCut(tableIds, coveredNanos, deadlineNanos, awaitedCount));
  }

  /** Has the group's newest cut tiered at once. */
  private void requestTiering(CutGroup group) {
    if (group.pendingRequests.isEmpty()) {
      return;
    }
    for (var position : group.pendingRequests.getLast().cut().positions().entrySet()) {
      if (getMetadata().findTable(position.getKey()) != null) {
        RoundRequests.requestRounds(
            context, publishers.apply(position.getKey()), position.getValue().endOffsets());
      }
    }
  }

  private boolean isCoveredOrBlocked(int tableId, long nanos) {
    CutGroup group = findGroup(tableId);
    return getMetadata().isTableDropped(tableId)
        || (group != null && (group.isCovered(nanos) || group.blocker != null));
  }

  private void loadLatestCut() {
    if (parts != null || isLoading || loadBackoff.isWaiting()) {
      return;
    }
    var log = new CutLog(context.getService().getReader().getStore(), getMetadata().clusterId());
    isLoading = true;
    context
        .runSmallTask(log::readLatest)
        .thenAccept(
            latest -> {
              context.checkLeading();
              var writer = new CutWriter(context, log, latest);
              var groups = new CutGroups(context, publishers, writer, latest);
              parts =
                  new Parts(
                      writer, groups, new TieredCutPublisher(context, publishers, writer, groups));
              poll();
            })
        .whenComplete(
            (_, failure) -> {
              isLoading = false;
              if (!context.isClosed()) {
                loadBackoff.recordOutcome(failure);
              }
            });
  }

  private @Nullable CutGroup findGroup(int tableId) {
    return parts == null ? null : parts.groups().findGroup(tableId);
  }

  private List<CutGroup> listGroups() {
    return parts == null ? List.of() : parts.groups().listGroups();
  }

  private long getBlockedNanos(CutGroup group) {
    return group.blocker == null ? 0 : getNanoTime() - group.blockedNanos;
  }

  private ClusterMetadata getMetadata() {
    return context.getController().getMetadata();
  }

  private long getNanoTime() {
    return context.getLoop().getNanoTime();
  }
}
