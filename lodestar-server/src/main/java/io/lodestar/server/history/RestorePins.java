package io.lodestar.server.history;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Backoff;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports the incomplete restores and ends their pins, on the controller's leader. A pin ends one
 * plan lifetime after the restored table has stopped borrowing, since plans name the old files.
 */
final class RestorePins {
  /** What the leader knows of a table with replicas. {@code head} is its newest with a marker. */
  record TableStatus(@Nullable Head head, @Nullable String copyError) {}

  private final LeaderContext context;
  private final RestoreState state;
  private final TablePurger purger;
  private final Function<TableInfo, TableStatus> statuses;
  private final Backoff backoff;

  /** The borrowed bytes of restorable dropped tables, which no longer change. */
  private final Map<UUID, Long> droppedBorrowedBytes = new HashMap<>();

  private final Map<UUID, Long> unneededSinceNanos = new HashMap<>();
  private final Set<UUID> busyTables = new HashSet<>();

  RestorePins(
      LeaderContext context, TablePurger purger, Function<TableInfo, TableStatus> statuses) {
    this.context = context;
    this.purger = purger;
    this.statuses = statuses;
    state = context.getState().getRestores();
    backoff =
        new Backoff(
            context.getLoop(),
            "Updating the pins of a restore",
            context.getService().getTickNanos());
  }

  void poll() {
    if (backoff.isWaiting()) {
      return;
    }
    unneededSinceNanos.keySet().retainAll(state.getPins().keySet());
    droppedBorrowedBytes.keySet().retainAll(state.getPins().keySet());
    listServingRestores().stream()
        .filter(restore -> !state.getPins().containsKey(restore.uuid()))
        .forEach(
            restore ->
                runOnce(
                    restore.uuid(),
                    () ->
                        context.propose(
                            new HistoryCommand.PinSource(
                                restore.uuid(),
                                restore.sourceUuid(),
                                context.findTableId(restore.sourceUuid())))));
    long now = context.getLoop().getNanoTime();
    for (UUID uuid : List.copyOf(state.getPins().keySet())) {
      if (mayBorrowFiles(uuid)) {
        unneededSinceNanos.remove(uuid);
      } else if (now - unneededSinceNanos.computeIfAbsent(uuid, _ -> now)
          >= context.getOptions().planLifetime().toNanos()) {
        runOnce(uuid, () -> context.propose(new HistoryCommand.ReleasePins(uuid)));
      }
    }
  }

  /** Also covers the time until a pin that a forced recovery has lost is taken again. */
  boolean isPinned(UUID sourceUuid) {
    return state.isPinned(sourceUuid)
        || context.getController().getMetadata().tables().values().stream()
            .map(TableMetadata::info)
            .filter(
                table ->
                    sourceUuid.toString().equals(table.options().get(TableInfo.RESTORED_OPTION)))
            .anyMatch(table -> mayBorrowFiles(table.uuid()));
  }

  CompletableFuture<HistoryRpcs.RestoreList> listRestores() {
    return context
        .getController()
        .confirmLeadership()
        .thenApply(
            _ -> {
              List<IncompleteRestore> restores = new ArrayList<>(listServingRestores());
              state.getPins().keySet().forEach(uuid -> addUnservedRestore(uuid, restores));
              restores.sort(Comparator.comparing(IncompleteRestore::name));
              return new HistoryRpcs.RestoreList(restores);
            });
  }

  /** Has the restored tables with replicas that are known to borrow files. */
  private List<IncompleteRestore> listServingRestores() {
    List<IncompleteRestore> restores = new ArrayList<>();
    for (TableMetadata table : context.getController().getMetadata().tables().values()) {
      TableInfo info = table.info();
      String source = info.options().get(TableInfo.RESTORED_OPTION);
      if (source == null) {
        continue;
      }
      TableStatus status = statuses.apply(info);
      Head head = status.head();
      if (head == null ? state.getPins().containsKey(info.uuid()) : head.countBorrowedBytes() > 0) {
        UUID sourceUuid = UUID.fromString(source);
        restores.add(
            new IncompleteRestore(
                info.name(),
                info.uuid(),
                sourceUuid,
                table.isDropped()
                    ? IncompleteRestore.State.DROPPED
                    : IncompleteRestore.State.SERVING,
                isLocal(sourceUuid),
                head == null ? null : head.countBorrowedBytes(),
                status.copyError()));
      }
    }
    return restores;
  }

  private void addUnservedRestore(UUID uuid, List<IncompleteRestore> restores) {
    UUID sourceUuid = requireNonNull(state.getPins().get(uuid)).getFirst().tableUuid();
    PendingRestore pending = state.getPending().get(uuid);
    RetainedTable dropped = context.getState().getRetainedTables().get(uuid);
    if (pending != null || (dropped != null && mayBorrowFiles(uuid))) {
      restores.add(
          new IncompleteRestore(
              pending != null ? pending.name() : requireNonNull(dropped).name(),
              uuid,
              sourceUuid,
              pending != null ? IncompleteRestore.State.PREPARING : IncompleteRestore.State.DROPPED,
              isLocal(sourceUuid),
              droppedBorrowedBytes.get(uuid),
              null));
    }
  }

  /** Returns true unless that is ruled out. */
  private boolean mayBorrowFiles(UUID uuid) {
    TableMetadata table = context.findTable(uuid);
    if (table != null) {
      Head head = statuses.apply(table.info()).head();
      return head == null || head.sequence() == 0 || head.countBorrowedBytes() > 0;
    }
    if (context.getState().getRetainedTables().containsKey(uuid)) {
      Long byteCount = droppedBorrowedBytes.get(uuid);
      if (byteCount == null) {
        runOnce(uuid, () -> readBorrowedBytes(uuid));
      }
      return byteCount == null || byteCount > 0;
    }
    return state.getPending().containsKey(uuid)
        || (context.getState().getDroppedTables().containsKey(uuid) && !purger.hasDeleted(uuid));
  }

  private CompletableFuture<Void> readBorrowedBytes(UUID uuid) {
    TableStore store = context.getService().getReader().getStore().getTable(uuid);
    return context
        .runBlocking(
            () -> requireNonNull(store.findLatestHead(), store.getDirectory() + " has no marker"))
        .thenAccept(head -> droppedBorrowedBytes.put(uuid, head.countBorrowedBytes()));
  }

  private boolean isLocal(UUID uuid) {
    return context.findTable(uuid) != null
        || context.getState().getRetainedTables().containsKey(uuid)
        || context.getState().getDroppedTables().containsKey(uuid);
  }

  private void runOnce(UUID uuid, Supplier<CompletableFuture<?>> step) {
    if (busyTables.add(uuid)) {
      step.get()
          .whenComplete(
              (_, failure) -> {
                busyTables.remove(uuid);
                backoff.recordOutcome(failure);
              });
    }
  }
}
