package io.lodestar.server.history;

import io.lodestar.history.commit.Commit;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the lost newest marker of a {@link RetainedTable}, which has no {@link TablePublisher}.
 */
final class FinalMarkerRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(FinalMarkerRepairer.class);

  private FinalMarkerRepairer() {}

  /** Only logs a failure, since the caller reads the markers next. Blocks. */
  static void repairMarker(HistoryStore histories, UUID tableUuid, @Nullable RetainedTable table) {
    String headName = table == null ? null : table.head();
    if (headName == null) {
      return;
    }
    // A cached head would outlast a purge.
    TableStore store = histories.getTable(tableUuid).withPrivateCache(0);
    long sequence = ObjectNames.parseStamp(headName);
    String location = store.getLocation(ObjectNames.getMarkerName(sequence));
    try {
      if (DamagedObjects.readIfIntact(store, () -> store.readMarker(sequence)).isEmpty()
          && store.findLatestSequence() <= sequence
          && !histories.isUnregistered(tableUuid)) {
        LOG.warn("Repairing {}", location);
        store.writeMarker(new Commit(headName, store.readHead(headName)).createMarker());
      }
    } catch (RuntimeException e) {
      LOG.warn("Cannot repair {}: {}", location, e.toString());
    }
  }
}
