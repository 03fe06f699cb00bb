package io.lodestar.server.history.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.PendingRestore;
import io.lodestar.server.history.state.RestoreState;
import io.lodestar.server.history.state.RetainedTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports the incomplete restores and ends their pins, on the controller's leader. A pin ends one
 * plan lifetime after the restored table has stopped borrowing, since plans name the old files.
 */
public final class RestorePins {
  /** What the leader knows of a table with replicas. {@code head} is its newest with a marker. */
  public record TableStatus(@Nullable Head head, @Nullable String copyError) {}

  private final LeaderContext context;
  private final RestoreState state;
  private final TablePurger purger;
  private final TableRestorer restorer;
  private final Function<TableInfo, TableStatus> statuses;
  private final Backoff backoff;

  /** The borrowed bytes of restorable dropped tables, which no longer change. */
  private final Map<UUID, Long> droppedBorrowedBytes = new HashMap<>();

  private final Set<UUID> busyTables = new HashSet<>();

  public RestorePins(
      LeaderContext context,
      TablePurger purger,
      TableRestorer restorer,
      Function<TableInfo, TableStatus> statuses) {
    this.restorer = restorer;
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

  public void poll() {
    if (backoff.isWaiting()) {
      return;
    }

    droppedBorrowedBytes.keySet().retainAll(state.getPins().keySet());
    for (UUID uuid : List.copyOf(state.getLoading())) {
      if (!restorer.isLoading(uuid)) {
        runOnce(uuid, () -> context.propose(new HistoryCommand.FinishLoading(uuid)));
      }
    }
    listServingRestores().stream()
        .filter(restore -> Objects.requireNonNullElse(restore.remainingBytes(), 0L) > 0)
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
                                context.findTableId(restore.sourceUuid()),
                                context.isExternal(restore.sourceUuid())))));
    long lifetimeMicros = TimeUnit.MICROSECONDS.convert(context.getOptions().planLifetime());
    for (UUID uuid : List.copyOf(state.getPins().keySet())) {
      if (mayBorrowFiles(uuid)) {
        continue;
      }
      Long startAgeMicros = state.findUnneededAgeMicros(uuid);
      if (startAgeMicros == null) {
        runOnce(uuid, () -> scheduleRelease(uuid));
      } else if (context.getController().getAgeMicros() - startAgeMicros >= lifetimeMicros) {
        runOnce(uuid, () -> releasePins(uuid));
      }
    }
  }

  private CompletableFuture<Empty> scheduleRelease(UUID uuid) {
    return context.propose(
        new HistoryCommand.ScheduleRelease(uuid, context.getController().getAgeMicros()));
  }

  /** Another cluster's restore of the table {@code uuid} may borrow the files that it borrowed. */
  private CompletableFuture<?> releasePins(UUID uuid) {
    List<Runnable> deletions = new ArrayList<>();
    for (RestoreState.Pin pin : requireNonNull(state.getPins().get(uuid))) {
      UUID pinId = pin.externalId();
      if (pinId == null) {
        continue;
      }
      Set<UUID> otherHolders =
          Maps.filterEntries(
                  state.getPins(),
                  held -> !held.getKey().equals(uuid) && held.getValue().contains(pin))
              .keySet();
      if (otherHolders.isEmpty()) {
        ExternalPins sourcePins = context.getExternalPins(pin.tableUuid());
        deletions.add(() -> sourcePins.deletePin(pinId));
      } else if (!Collections.disjoint(otherHolders, busyTables)) {
        // Of two concurrent releases, each would leave the deletion to the other.
        return CompletableFuture.completedFuture(Empty.INSTANCE);
      }
    }
    ExternalPins ownPins = context.getExternalPins(uuid);
    // Another cluster's pin advances no generation of this one, so a copy of the store can lack it.
    return context
        .getGenerations()
        .advanceIfWritable()
        .thenCompose(
            _ ->
                context.runBlocking(
                    () -> {
                      boolean isPinned = !ownPins.readPins().isEmpty();
                      if (!isPinned) {
                        deletions.forEach(Runnable::run);
                      }
                      return isPinned;
                    }))
        .thenCompose(
            isPinned ->
                isPinned
                    ? scheduleRelease(uuid)
                    : context.propose(new HistoryCommand.ReleasePins(uuid)));
  }

  /** Also covers the time until a pin that a forced recovery has lost is taken again. */
  public boolean isPinned(UUID sourceUuid) {
    return state.isPinned(sourceUuid)
        || context.getController().getMetadata().tables().values().stream()
            .map(TableMetadata::info)
            .filter(
                table ->
                    sourceUuid.toString().equals(table.options().get(TableInfo.RESTORED_OPTION)))
            .anyMatch(table -> mayBorrowFiles(table.uuid()));
  }

  public CompletableFuture<HistoryRpcs.RestoreList> listRestores() {
    return context
        .getController()
        .confirmLeadership()
        .thenApply(_ -> new HistoryRpcs.RestoreList(describeRestores()));
  }

  public List<HealthProblem> listProblems() {
    List<String> tables =
        describeRestores().stream()
            .filter(
                restore ->
                    restore.error() != null && restore.state() != IncompleteRestore.State.DROPPED)
            .map(IncompleteRestore::name)
            .distinct()
            .toList();
    return tables.isEmpty()
        ? List.of()
        : List.of(
            new HealthProblem(
                HealthProblem.Kind.RESTORE_FAILING,
                "A restore fails and is retried; 'lodestar table list-restores' has the cause. Its table may not exist yet, or lack older history.",
                tables));
  }

  private List<IncompleteRestore> describeRestores() {
    List<IncompleteRestore> restores = new ArrayList<>(listServingRestores());
    state.getPins().keySet().forEach(uuid -> addUnservedRestore(uuid, restores));
    restores.sort(Comparator.comparing(IncompleteRestore::name));
    return restores;
  }

  /** Has the restored tables with replicas that are loading, or known to borrow files. */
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
      boolean isLoading = restorer.isLoading(info.uuid());
      if (isLoading
          || (head == null
              ? state.getPins().containsKey(info.uuid())
              : head.countBorrowedBytes() > 0)) {
        UUID sourceUuid = UUID.fromString(source);
        restores.add(
            new IncompleteRestore(
                info.name(),
                info.uuid(),
                sourceUuid,
                table.isDropped()
                    ? IncompleteRestore.State.DROPPED
                    : isLoading
                        ? IncompleteRestore.State.PREPARING
                        : IncompleteRestore.State.SERVING,
                isSourceKept(info.uuid(), sourceUuid),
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
              isSourceKept(uuid, sourceUuid),
              droppedBorrowedBytes.get(uuid),
              pending == null ? null : restorer.findError(pending)));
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

  /** Build 4e0750cc started restores of external tables without a pin in the blob store. */
  private boolean isSourceKept(UUID uuid, UUID sourceUuid) {
    List<RestoreState.Pin> pins = state.getPins().get(uuid);
    return !context.isExternal(sourceUuid)
        || (pins != null && pins.getFirst().externalId() != null);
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
