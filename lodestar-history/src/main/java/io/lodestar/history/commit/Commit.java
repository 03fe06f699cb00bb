package io.lodestar.history.commit;

import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.iceberg.IcebergWriter;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.DataOperations;

/**
 * A head that is stored under {@code headName}. It takes effect when the controller publishes it;
 * until then, it and its objects are garbage.
 */
public record Commit(String headName, Head head) {
  /**
   * The inputs of a commit besides its update.
   *
   * @param baseMinChanges see {@link HistoryOptions}
   * @param table the current definition
   * @param clusterAgeMicros the monotonic age that the controller accumulates
   * @param seed a random number, for object names
   */
  public record Context(
      TableStore store,
      UUID clusterId,
      long baseMinChanges,
      TableInfo table,
      long nowMicros,
      long clusterAgeMicros,
      long seed) {}

  /** Applies {@code update} to {@code parent} and writes the result. Blocks. */
  public static Commit write(Head parent, HistoryUpdate update, Context context) {
    return update instanceof HistoryUpdate.RelocateAndApply relocation
        ? write(parent, relocation.update(), context, /* relocates= */ true)
        : write(
            parent,
            update,
            context,
            /* relocates= */ update instanceof HistoryUpdate.RelocateIceberg);
  }

  private static Commit write(
      Head parent, HistoryUpdate update, Context context, boolean relocates) {
    TableInfo table = context.table();
    long sequence = parent.sequence() + 1;
    var names = new ObjectNames(sequence, context.seed());
    var iceberg = new IcebergWriter(context.store(), table.schema(), sequence, names);
    var segments = new SegmentEditor(parent, context, names, iceberg);
    var bases = new BaseEditor(parent, context, names, iceberg);
    if (relocates) {
      segments.rewriteManifests(_ -> true);
    }
    Set<String> repairedPageNames =
        update instanceof HistoryUpdate.RepairMetadata repair
            ? repair.basesByPage().keySet()
            : Set.of();
    // A page that cannot be repaired must not stop tiering.
    boolean defersUpgrade =
        !relocates && parent.needsIcebergUpgrade() && bases.hasLostPage(repairedPageNames);
    boolean upgrades = parent.needsIcebergUpgrade() && !defersUpgrade;
    if (relocates || upgrades) {
      bases.rewritePages(repairedPageNames);
    }
    EpochHistory epochs = parent.epochs();
    String operation =
        switch (update) {
          case HistoryUpdate.AppendFiles append -> {
            segments.appendFiles(append.files());
            yield DataOperations.APPEND;
          }
          case HistoryUpdate.AppendSegment append -> {
            segments.appendSegment(append.original(), append.files());
            yield DataOperations.APPEND;
          }
          case HistoryUpdate.StartCompactions start -> {
            start.compactions().forEach(segments::startCompaction);
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.AbortCompaction abort -> {
            segments.abortCompaction(abort.compaction());
            segments.removeSegmentsBelow(bases.getEarliestOffsets());
            yield DataOperations.DELETE;
          }
          case HistoryUpdate.ReplaceSegments replace -> {
            segments.replaceSegments(replace.segments(), replace.files());
            segments.removeSegmentsBelow(bases.getEarliestOffsets());
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.ReplaceFile replace -> {
            segments.replaceFile(replace.name(), replace.files());
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.AddBases add -> {
            bases.addBases(add.bases());
            yield DataOperations.OVERWRITE;
          }
          case HistoryUpdate.InsertBases insert -> {
            bases.insertBases(insert.bases());
            yield DataOperations.OVERWRITE;
          }
          case HistoryUpdate.ReplaceBases replace -> {
            bases.replaceBases(replace.bases());
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.ExpireHistory expire -> {
            bases.expireBases(expire.endOffsets());
            segments.removeSegmentsBelow(bases.getEarliestOffsets());
            yield DataOperations.DELETE;
          }
          case HistoryUpdate.RelocateIceberg _ -> DataOperations.REPLACE;
          case HistoryUpdate.RelocateAndApply _ ->
              throw new IllegalArgumentException("update is a nested relocation: " + update);
          case HistoryUpdate.RepairMetadata repair -> {
            repair.segments().forEach(segments::repairSegments);
            segments.rewriteManifests(repair.damagedNames()::contains);
            bases.repairPages(repair);
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.StartEpochs start -> {
            epochs = parent.listEpochs().withStarts(start.starts());
            yield DataOperations.APPEND;
          }
        };

    var draft =
        new Head(
            sequence,
            table,
            bases.getEarliestOffsets(),
            segments.getTiered(),
            segments.getSegments(),
            bases.getPages(),
            bases.getSummaries(),
            parent.changelogTable(),
            parent.snapshotTable(),
            parent.basesTable(),
            epochs,
            segments.getCompactions(),
            segments.getTiered().hasTransactions() ? context.clusterId() : null);
    CommitInvariants.checkSuccessor(
        parent, draft, /* mayDropBases= */ update instanceof HistoryUpdate.RepairMetadata);
    // The earlier snapshots name the old location.
    Head previous = relocates ? Head.createEmpty(table, 0) : parent;
    if (relocates) {
      // A stream would take an append for the table's first commit.
      operation = DataOperations.REPLACE;
    }
    if (update instanceof HistoryUpdate.RepairMetadata && !upgrades) {
      // Each table differs from an empty one, and so gets a new manifest list.
      previous =
          Head.createEmpty(table, 0)
              .withIcebergTables(
                  new IcebergState(null, parent.changelogTable().snapshots()),
                  new IcebergState(null, parent.snapshotTable().snapshots()),
                  new IcebergState(null, parent.basesTable().snapshots()));
    }
    // The upgrade discards the earlier snapshots, so each commit before it needs its own.
    Head snapshotParent = defersUpgrade ? Head.createEmpty(table, 0) : previous;
    Head head =
        draft.withIcebergTables(
            iceberg.writeTable(
                TableKind.CHANGELOG, previous, draft, operation, context.nowMicros()),
            iceberg.writeTable(
                TableKind.SNAPSHOT, snapshotParent, draft, operation, context.nowMicros()),
            defersUpgrade
                ? IcebergState.EMPTY
                : iceberg.writeTable(
                    TableKind.BASES, previous, draft, operation, context.nowMicros()));
    return new Commit(context.store().writeHead(head, names), head);
  }

  public Marker createMarker() {
    return new Marker(head.sequence(), headName, head.tiered().offsets());
  }
}
