package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ExternalPins;
import java.util.Set;
import java.util.UUID;

/**
 * Deletes the objects of a dropped table.
 *
 * @param keepsFiles whether to delete only its markers
 */
public record PurgeTask(String tableName, UUID tableUuid, boolean keepsFiles)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) {
    if (keepsFiles) {
      reader.getStore().unregisterTable(tableUuid);
    } else {
      // The leader may have looked in an outdated copy of the store.
      Set<String> pins =
          new ExternalPins(reader.getStore().getTable(tableUuid)).readPins().keySet();
      checkState(pins.isEmpty(), "other clusters' restores hold the pins %s", pins);
      reader.getStore().deleteTable(tableName, tableUuid);
    }
    return Result.EMPTY;
  }
}
