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
   * @param pinnedIndexes the segments that a compaction is rewriting, which must not be merged
   * @param clusterAgeMicros the monotonic age that the controller accumulates
   * @param seed a random number, for object names
   */
  public record Context(
      TableStore store,
      long baseMinChanges,
      TableInfo table,
      Set<String> pinnedIndexes,
      long nowMicros,
      long clusterAgeMicros,
      long seed) {}

  /** Applies {@code update} to {@code parent} and writes the result. Blocks. */
  public static Commit write(Head parent, HistoryUpdate update, Context context) {
    TableInfo table = context.table();
    long sequence = parent.sequence() + 1;
    var names = new ObjectNames(sequence, context.seed());
    var iceberg = new IcebergWriter(context.store(), table.schema(), sequence, names);
    var segments = new SegmentEditor(parent, context, names, iceberg);
    var bases = new BaseEditor(parent, context, names, iceberg);
    EpochHistory epochs = parent.epochs();
    String operation =
        switch (update) {
          case HistoryUpdate.AppendFiles append -> {
            segments.appendFiles(append.files(), append.compacted());
            yield DataOperations.APPEND;
          }
          case HistoryUpdate.ReplaceSegments replace -> {
            segments.replaceSegments(replace.segments(), replace.files());
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.AddBases add -> {
            bases.addBases(add.bases());
            yield DataOperations.OVERWRITE;
          }
          case HistoryUpdate.ReplaceBases replace -> {
            bases.replaceBases(replace.bases());
            yield DataOperations.REPLACE;
          }
          case HistoryUpdate.ExpireHistory expire -> {
            bases.expireBases(expire.cutoff());
            segments.removeSegmentsBelow(bases.getEarliestOffsets());
            yield DataOperations.DELETE;
          }
          case HistoryUpdate.StartEpochs start -> {
            epochs = parent.listEpochs().withStarts(start.starts());
            yield DataOperations.APPEND;
          }
        };

    IcebergState changelogTable = parent.changelogTable();
    IcebergState snapshotTable = parent.snapshotTable();
    if (!table.schema().equals(parent.table().schema())) {
      changelogTable = new IcebergState(null, changelogTable.snapshots());
      snapshotTable = new IcebergState(null, snapshotTable.snapshots());
    }
    if (!segments.getSegments().equals(parent.segments())) {
      changelogTable =
          iceberg.addSnapshot(
              changelogTable, operation, segments.getManifests(), context.nowMicros());
    }
    if (update instanceof HistoryUpdate.AddBases || update instanceof HistoryUpdate.ReplaceBases) {
      snapshotTable =
          iceberg.addSnapshot(snapshotTable, operation, bases.getManifests(), context.nowMicros());
    }
    var draft =
        new Head(
            sequence,
            table,
            bases.getEarliestOffsets(),
            segments.getTiered(),
            segments.getSegments(),
            bases.getPages(),
            bases.getSummaries(),
            changelogTable,
            snapshotTable,
            epochs);
    Head head =
        draft.withIcebergTables(
            iceberg.writeMetadataIfAbsent(draft, TableKind.CHANGELOG),
            iceberg.writeMetadataIfAbsent(draft, TableKind.SNAPSHOT));
    return new Commit(context.store().writeHead(head, names), head);
  }

  public Marker createMarker() {
    return new Marker(head.sequence(), headName, head.tiered().offsets());
  }
}
