package io.lodestar.history.maintenance;

import io.lodestar.history.HistoryReader;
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
      reader.getStore().deleteTable(tableName, tableUuid);
    }
    return Result.EMPTY;
  }
}
