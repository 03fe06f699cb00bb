package io.lodestar.server.history.cut;

import com.google.common.collect.Sets;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PendingCut;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.cut.PublishedCut.TableCut;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects the groups' newest positions, and writes them as one cut. Runs on the control loop. */
final class CutWriter {
  private static final int TICKS_PER_VERIFICATION = 12;
  private static final long THINNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(30);

  private final LeaderContext context;
  private final CutLog log;
  private final Backoff backoff;
  private final SortedMap<Integer, TableCut> tables;
  private final SortedMap<Integer, SortedSet<Integer>> droppingTables;
  private final SortedSet<Integer> droppedTableIds;
  private PublishedCut published;
  private List<PendingCut> writtenPendingCuts;
  private long changeCount;
  private long writtenChangeCount;
  private long tickCount;
  private long nextThinningNanos;
  private boolean isBusy;

  CutWriter(LeaderContext context, CutLog log, CutLog.Latest latest) {
    this.context = context;
    this.log = log;
    published = latest.cut();
    writtenPendingCuts = latest.pendingCuts();
    tables = new TreeMap<>(published.tables());
    droppingTables = new TreeMap<>(published.droppingTables());
    droppedTableIds = new TreeSet<>(published.droppedTableIds());
    backoff = new Backoff(context.getLoop(), "Writing a cut", context.getService().getTickNanos());
    nextThinningNanos = context.getLoop().getNanoTime();
  }

  PublishedCut getPublished() {
    return published;
  }

  /** Returns a number that {@link #isWritten} accepts once the changes so far are published. */
  long getChangeCount() {
    return changeCount;
  }

  boolean isWritten(long count) {
    return writtenChangeCount >= count;
  }

  @Nullable TableCut findTable(int tableId) {
    return tables.get(tableId);
  }

  boolean hasDroppedTable(int tableId) {
    return droppingTables.containsKey(tableId) || droppedTableIds.contains(tableId);
  }

  SortedMap<Integer, SortedSet<Integer>> copyDroppingTables() {
    return new TreeMap<>(droppingTables);
  }

  void putTable(int tableId, TableCut entry) {
    tables.put(tableId, entry);
    changeCount++;
  }

  /** Takes the position from a dropped table, and notes {@code linkedTableIds} for it. */
  void startDrop(int tableId, Set<Integer> linkedTableIds) {
    SortedSet<Integer> knownIds = droppingTables.get(tableId);
    if (!droppedTableIds.contains(tableId)
        && (knownIds == null || !knownIds.containsAll(linkedTableIds))) {
      tables.remove(tableId);
      droppingTables.put(
          tableId,
          new TreeSet<>(knownIds == null ? linkedTableIds : Sets.union(knownIds, linkedTableIds)));
      changeCount++;
    }
  }

  void finishDrop(int tableId) {
    droppingTables.remove(tableId);
    droppedTableIds.add(tableId);
    changeCount++;
  }

  /** A forced recovery can undo a drop, or give a table's id to another. */
  void forgetDrop(int tableId) {
    if (droppingTables.remove(tableId) != null || droppedTableIds.remove(tableId)) {
      changeCount++;
    }
  }

  /** Called once per tick, with the oldest pending cut of each group. */
  void poll(List<PendingCut> pendingCuts) {
    if (isBusy || backoff.isWaiting()) {
      return;
    }
    if (!isWritten(changeCount) || !pendingCuts.equals(writtenPendingCuts)) {
      runStep(writeCut(pendingCuts));
    } else if (published.id() != 0 && ++tickCount % TICKS_PER_VERIFICATION == 0) {
      runStep(verifyCut());
    }
  }

  private void runStep(CompletableFuture<?> step) {
    isBusy = true;
    step.whenComplete(
        (_, failure) -> {
          isBusy = false;
          if (!context.isClosed()) {
            backoff.recordOutcome(failure);
          }
        });
  }

  private CompletableFuture<?> writeCut(List<PendingCut> pendingCuts) {
    long count = changeCount;
    boolean isNew = !isWritten(count);
    PublishedCut cut =
        !isNew
            ? published
            : new PublishedCut(
                Math.max(published.id() + 1, context.getTimeMicros()),
                new TreeMap<>(tables),
                copyDroppingTables(),
                new TreeSet<>(droppedTableIds));
    return context
        .runSmallTask(
            () -> {
              if (isNew) {
                log.writeCut(cut);
              }
              log.writeLatest(new CutLog.Latest(cut, pendingCuts));
              return Empty.INSTANCE;
            })
        .thenRun(
            () -> {
              published = cut;
              writtenChangeCount = count;
              writtenPendingCuts = pendingCuts;
              thinCutsIfDue();
            });
  }

  /** The cut may be lost or damaged, or a deposed leader may have written an older one. */
  private CompletableFuture<?> verifyCut() {
    long id = published.id();
    return context
        .runSmallTask(() -> log.isLatestCut(id))
        .thenAccept(isIntact -> changeCount += isIntact ? 0 : 1);
  }

  /** A failure leaves the cuts to the next time. */
  private void thinCutsIfDue() {
    long nowNanos = context.getLoop().getNanoTime();
    if (nowNanos - nextThinningNanos >= 0 && !context.isClosed()) {
      nextThinningNanos = nowNanos + THINNING_INTERVAL_NANOS;
      long newestId = published.id();
      context.runSmallTask(
          () -> {
            log.thinCuts(newestId);
            return Empty.INSTANCE;
          });
    }
  }
}
