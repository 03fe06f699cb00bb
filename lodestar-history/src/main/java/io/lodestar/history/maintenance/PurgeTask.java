package io.lodestar.history.maintenance;

import io.lodestar.history.HistoryReader;
import java.util.UUID;

/** Deletes every object of a dropped table. */
public record PurgeTask(String tableName, UUID tableUuid) implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) {
    reader.getStore().deleteTable(tableName, tableUuid);
    return Result.EMPTY;
  }
}
