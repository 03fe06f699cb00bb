package io.lodestar.server.history.state;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.metadata.Marker;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The history part of the controller's replicated state. Deterministic, and free of I/O. */
public final class HistoryState {
  private static final int FORMAT_VERSION = 5;

  private record Snapshot(
      int formatVersion,
      @Nullable UUID storeId,
      @Nullable StoreGeneration generation,
      SortedMap<Integer, TableHistory.Snapshot> tables,
      SortedMap<UUID, String> droppedTables,
      @Nullable SortedMap<UUID, RetainedTable> retainedTables,
      PurgeState.@Nullable Snapshot purges,
      RestoreState.@Nullable Snapshot restores) {}

  private final SortedMap<Integer, TableHistory> tables = new TreeMap<>();
  private final SortedMap<UUID, String> droppedTables = new TreeMap<>();
  private final SortedMap<UUID, RetainedTable> retainedTables = new TreeMap<>();

  private final PurgeState purges = new PurgeState();
  private final RestoreState restores = new RestoreState();

  /** Not replicated; see {@link #isConfirmed}. */
  private final Set<Integer> confirmedTableIds = new HashSet<>();

  private @Nullable StoreGeneration witnessedGeneration;
  private boolean isLogLive;
  private long acceptedBytes;
  private @Nullable UUID storeId;
  private @Nullable StoreGeneration generation;

  /** Returns the blob store's generation, or null before the first commit in format version 4. */
  public @Nullable StoreGeneration findGeneration() {
    return generation;
  }

  /** Returns the id of the cluster's blob store, or null before one is chosen. */
  public @Nullable UUID findStoreId() {
    return storeId;
  }

  /** Returns the state of a table, or throws {@link RpcError#NOT_FOUND}. */
  public TableHistory getTable(int tableId) {
    TableHistory table = tables.get(tableId);
    if (table == null) {
      throw new RpcException(RpcError.NOT_FOUND, "no table has id " + tableId);
    }
    return table;
  }

  /** Returns the sum of {@link TableHistory#getAcceptedBytes} over all tables. */
  public long getAcceptedBytes() {
    return acceptedBytes;
  }

  /**
   * Notes that a running leader with this node's blob location has written {@code written}. The
   * commands after the one that commits it are then no replay of an older log.
   */
  public void witnessGeneration(StoreGeneration written) {
    witnessedGeneration = written;
  }

  /**
   * Returns whether a leader has published a commit of the table while this process followed it.
   * That leader had compared the state with the store, so no marker can be ahead of it: that takes
   * older disks, which need a restart, or a forced recovery.
   */
  public boolean isConfirmed(int tableId) {
    return confirmedTableIds.contains(tableId);
  }

  /** Records that this process has itself found no marker ahead of the table's state. */
  public void confirmTable(int tableId) {
    confirmedTableIds.add(tableId);
  }

  private void clearConfirmations() {
    confirmedTableIds.clear();
    witnessedGeneration = null;
    isLogLive = false;
  }

  public PurgeState getPurges() {
    return purges;
  }

  public RestoreState getRestores() {
    return restores;
  }

  public SortedMap<UUID, RetainedTable> getRetainedTables() {
    return Collections.unmodifiableSortedMap(retainedTables);
  }

  /** Returns the names of the purged tables that may still have objects. */
  public SortedMap<UUID, String> getDroppedTables() {
    return Collections.unmodifiableSortedMap(droppedTables);
  }

  public void applyCommand(HistoryCommand command) {
    switch (command) {
      case HistoryCommand.ChooseStore choose ->
          storeId = Objects.requireNonNullElse(storeId, choose.storeId());
      case HistoryCommand.AdvanceGeneration advance -> {
        generation = advance.generation();
        isLogLive |= generation.equals(witnessedGeneration);
      }
      case HistoryCommand.AcceptFile accept ->
          changeAcceptedFiles(
              accept.tableId(), table -> table.acceptFile(accept.file(), accept.epochs()));
      case HistoryCommand.Publish publish -> {
        changeAcceptedFiles(publish.tableId(), table -> table.publish(publish));
        if (isLogLive) {
          confirmedTableIds.add(publish.tableId());
        }
      }
      case HistoryCommand.PublishFiles files -> {
        getTable(files.publish().tableId()).checkContinuation(files);
        applyCommand(files.publish());
      }
      case HistoryCommand.PublishExpiry expiry -> applyCommand(expiry.publish());
      case HistoryCommand.AdoptMarker adopt ->
          changeAcceptedFiles(adopt.tableId(), table -> table.adoptMarker(adopt.marker()));
      case HistoryCommand.RaiseFence raise -> getTable(raise.tableId()).raiseFence(raise.fence());
      case HistoryCommand.AdvanceCollection advance ->
          getTable(advance.tableId()).setCollection(advance.progress());
      case HistoryCommand.RecordLostObjects lost ->
          getTable(lost.tableId()).setLostObjects(lost.objects());
      case HistoryCommand.RaiseEpoch raise ->
          getTable(raise.tableId()).raiseEpoch(raise.bucket(), raise.epoch());
      case HistoryCommand.RetainTable retain ->
          retainedTables.computeIfPresent(
              retain.tableUuid(),
              (_, table) ->
                  new RetainedTable(
                      table.name(),
                      table.droppedAtMicros(),
                      retain.ageMicros(),
                      table.changeCount(),
                      table.head()));
      case HistoryCommand.RecordFinalCommit commit ->
          retainedTables.computeIfPresent(
              commit.tableUuid(),
              (_, table) ->
                  table.head() != null
                      ? table
                      : new RetainedTable(
                          table.name(),
                          table.droppedAtMicros(),
                          table.startAgeMicros(),
                          commit.changeCount(),
                          commit.head()));
      case HistoryCommand.RequestPurge request ->
          purges.addRequest(request.tableUuid(), request.name());
      case HistoryCommand.PurgeTable purge -> {
        purges.removeRequest(purge.tableUuid());
        restores.recordPurge(purge.tableUuid());
        purgeRestore(purge.tableUuid());
        RetainedTable table = retainedTables.remove(purge.tableUuid());
        if (table != null) {
          droppedTables.put(purge.tableUuid(), table.name());
        }
      }
      case HistoryCommand.RecordUnregistration record ->
          purges.recordUnregistration(record.tableUuid(), record.ageMicros());
      case HistoryCommand.ForgetTable forget -> {
        droppedTables.remove(forget.tableUuid());
        purges.forgetTable(forget.tableUuid());
      }
      case HistoryCommand.PinExternalHead pin ->
          restores.pinExternalHead(pin.tableUuid(), pin.head());
      case HistoryCommand.RestartRestore restart -> {
        restores.restart(restart.tableUuid(), restart.restore());
        purgeRestore(restart.tableUuid());
      }
      case HistoryCommand.RetainRestore retain -> {
        PendingRestore restore = restores.abort(retain.tableUuid());
        if (restore != null) {
          PendingRestore.Progress progress = restore.progress();
          retainedTables.put(
              restore.uuid(),
              new RetainedTable(
                  restore.name(),
                  retain.timeMicros(),
                  null,
                  0,
                  progress == null ? null : progress.head()));
        }
      }
      case HistoryCommand.FinishLoading finish -> restores.finishLoading(finish.tableUuid());
      case HistoryCommand.RequestRestore request -> restores.addRequest(request.request());
      case HistoryCommand.DiscardRestoreRequest discard ->
          restores.removeRequest(discard.requestId());
      case HistoryCommand.StartRestore start -> {
        checkNotPurged(start.restore().point().table().uuid());
        restores.start(start.restore(), findPublishedHead(start.sourceId()), start.external());
      }
      case HistoryCommand.AdvanceRestore advance ->
          restores.advance(advance.tableUuid(), advance.progress());
      case HistoryCommand.AbortRestore abort -> {
        if (abort.purge()) {
          purgeRestore(abort.tableUuid());
        } else {
          restores.abort(abort.tableUuid());
        }
      }
      case HistoryCommand.PinSource pin ->
          restores.pinSource(
              pin.tableUuid(),
              new RestoreState.Pin(
                  pin.sourceUuid(),
                  findPublishedHead(pin.sourceId()),
                  pin.external() ? pin.tableUuid() : null));
      case HistoryCommand.ScheduleRelease schedule ->
          restores.scheduleRelease(schedule.tableUuid(), schedule.ageMicros());
      case HistoryCommand.ReleasePins release -> restores.releasePins(release.tableUuid());
    }
  }

  /** Returns whether the purge of a table has been decided, and it may still have objects. */
  public boolean isPurged(UUID tableUuid) {
    return droppedTables.containsKey(tableUuid) || purges.getRequests().containsKey(tableUuid);
  }

  private void changeAcceptedFiles(int tableId, Consumer<TableHistory> change) {
    TableHistory table = getTable(tableId);
    long previousBytes = table.getAcceptedBytes();
    change.accept(table);
    acceptedBytes += table.getAcceptedBytes() - previousBytes;
  }

  private void purgeRestore(UUID tableUuid) {
    PendingRestore restore = restores.abort(tableUuid);
    if (restore != null) {
      droppedTables.put(tableUuid, restore.name());
    }
  }

  /** A purge discards the untiered changes, and a node may still have cached an earlier commit. */
  private void checkNotPurged(UUID tableUuid) {
    if (isPurged(tableUuid)) {
      throw new RpcException(
          RpcError.INVALID_ARGUMENT, "table " + tableUuid + " was purged, and has no history");
    }
  }

  private @Nullable String findPublishedHead(@Nullable Integer tableId) {
    TableHistory table = tableId == null ? null : tables.get(tableId);
    return table == null || table.getPublished().sequence() == 0
        ? null
        : table.getPublished().head();
  }

  public void updateTables(ClusterMetadata previous, ClusterMetadata current) {
    if (MetadataVersions.countRecoveries(current.version())
        > MetadataVersions.countRecoveries(previous.version())) {
      clearConfirmations();
      purges.discardRequests();
      restores.discardRequests();
    }
    previous
        .tables()
        .forEach(
            (id, table) -> {
              // A forced recovery can replace an uncommitted table with another of the same id.
              TableMetadata currentTable = current.tables().get(id);
              if (currentTable == null || !currentTable.info().uuid().equals(table.info().uuid())) {
                confirmedTableIds.remove(id);
                restores.finishLoading(table.info().uuid());
                recordRemoval(table, tables.remove(id), current.version() > previous.version() + 1);
              }
            });
    current
        .tables()
        .forEach(
            (id, table) -> {
              tables.computeIfAbsent(id, _ -> new TableHistory(table.info().bucketCount()));
              restores.recordCreation(table.info().uuid());
              // A forced recovery can apply an uncommitted end of a restore whose table exists.
              droppedTables.remove(table.info().uuid());
              retainedTables.remove(table.info().uuid());
            });
  }

  /**
   * A table leaves without a mark in the log of release 0.2.0, where every drop purged, and when a
   * forced recovery has {@code skippedVersions}, which hides whether it did. An unfenced drop is
   * treated like a missing one, because its {@code purge} flag may never have been committed.
   */
  private void recordRemoval(
      TableMetadata table, @Nullable TableHistory history, boolean skippedVersions) {
    acceptedBytes -= history == null ? 0 : history.getAcceptedBytes();
    TableInfo info = table.info();
    TableDrop drop = table.drop();
    if ((drop == null || !drop.fenced()) ? skippedVersions : !drop.purge()) {
      // After a forced recovery, the last commit in the log may never have been published.
      Marker last = history == null || skippedVersions ? null : history.getPublished();
      retainedTables.put(
          info.uuid(),
          new RetainedTable(
              info.name(),
              drop == null ? 0 : drop.timeMicros(),
              null,
              last == null ? 0 : last.countChanges(),
              last == null || last.sequence() == 0 ? null : last.head()));
    } else {
      droppedTables.put(info.uuid(), info.name());
    }
  }

  public byte[] createSnapshot() {
    SortedMap<Integer, TableHistory.Snapshot> snapshots = new TreeMap<>();
    tables.forEach((id, table) -> snapshots.put(id, table.createSnapshot()));
    return Json.encode(
        new Snapshot(
            FORMAT_VERSION,
            storeId,
            generation,
            snapshots,
            droppedTables,
            retainedTables,
            purges.createSnapshot(),
            restores.createSnapshot()));
  }

  public void installSnapshot(byte[] bytes) {
    Snapshot snapshot = Json.decode(bytes, Snapshot.class);
    checkState(
        snapshot.formatVersion() >= 1 && snapshot.formatVersion() <= FORMAT_VERSION,
        "history state has format version %s; expected 1..%s",
        snapshot.formatVersion(),
        FORMAT_VERSION);
    clearConfirmations();
    storeId = snapshot.storeId();
    generation = snapshot.generation();
    tables.clear();
    snapshot.tables().forEach((id, table) -> tables.put(id, new TableHistory(table)));
    acceptedBytes = tables.values().stream().mapToLong(TableHistory::getAcceptedBytes).sum();
    retainedTables.clear();
    if (snapshot.retainedTables() != null) {
      retainedTables.putAll(snapshot.retainedTables());
    }
    purges.installSnapshot(snapshot.purges());
    restores.installSnapshot(snapshot.restores());
    droppedTables.clear();
    droppedTables.putAll(snapshot.droppedTables());
  }
}
