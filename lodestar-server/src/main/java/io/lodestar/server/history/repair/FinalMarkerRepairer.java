package io.lodestar.server.history.repair;

import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.CommitVerifier;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.history.state.RetainedTable;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the newest marker of a {@link RetainedTable}, which has no {@code TablePublisher}, or
 * that of a live table for a reader that cannot wait for its publisher.
 *
 * <p>A backup keeps its copy of a damaged marker, so that gets a successor, whose head is a copy of
 * the final one. The copy's name is derived from the final head's, so all writers write the same,
 * and its existence tells a successor from a commit that the controller does not know.
 */
public final class FinalMarkerRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(FinalMarkerRepairer.class);

  private FinalMarkerRepairer() {}

  /** Only logs a failure, since a reader of the markers notices it too. Blocks. */
  public static void repairMarker(
      HistoryStore histories, UUID tableUuid, @Nullable RetainedTable table) {
    String headName = table == null ? null : table.head();
    if (headName == null) {
      return;
    }
    // A cached head would outlast a purge.
    TableStore store = histories.getTable(tableUuid).withPrivateCache(0);
    try {
      long sequence = findFinalSequence(store, headName);
      if (DamagedObjects.readIfIntact(store, () -> store.readMarker(sequence)).isEmpty()
          && store.findLatestSequence() <= sequence
          && !histories.isUnregistered(tableUuid)) {
        LOG.warn("Repairing {}", store.getLocation(ObjectNames.getMarkerName(sequence)));
        Head head = store.readHead(headName);
        long[] offsets = head.tiered().offsets();
        // Another caller may have written a missing marker since the first read.
        if (store.hasMarker(sequence)
            && DamagedObjects.readIfIntact(store, () -> store.readMarker(sequence)).isEmpty()) {
          String successorName = getHeadName(headName, sequence + 1);
          store.writeDocument(successorName, head.withSequence(sequence + 1));
          store.writeMarker(new Marker(sequence + 1, successorName, offsets));
        }
        store.writeMarker(new Marker(sequence, getHeadName(headName, sequence), offsets));
      }
    } catch (RuntimeException e) {
      LOG.warn("Cannot repair the marker of {}: {}", store.getLocation(headName), e.toString());
    }
  }

  /**
   * Writes the last marker of a table with replicas if it is missing. Leaves a damaged one to the
   * {@link MetadataRepairer}, which also commits a successor. Only logs a failure, since the caller
   * then finds a commit that lacks changes. Blocks.
   */
  public static void writeMissingMarker(HistoryStore histories, UUID tableUuid, Marker marker) {
    TableStore store = histories.getTable(tableUuid).withPrivateCache(0);
    try {
      if (store.findLatestSequence() < marker.sequence() && !histories.isUnregistered(tableUuid)) {
        CommitVerifier.verifyParent(
            store, new Commit(marker.head(), store.readHead(marker.head())));
      }
    } catch (RuntimeException e) {
      LOG.warn(
          "Cannot write marker {} of table {}: {}", marker.sequence(), tableUuid, e.toString());
    }
  }

  private static long findFinalSequence(TableStore store, String finalHeadName) {
    long sequence = ObjectNames.parseStamp(finalHeadName);
    while (store
        .getBlobStore()
        .exists(store.getBlobName(getHeadName(finalHeadName, sequence + 1)))) {
      sequence++;
    }
    return sequence;
  }

  private static String getHeadName(String finalHeadName, long sequence) {
    return sequence == ObjectNames.parseStamp(finalHeadName)
        ? finalHeadName
        : new ObjectNames(sequence, finalHeadName.hashCode()).newMetadataName("head");
  }
}
