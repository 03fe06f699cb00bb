package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * Writes, for the table {@code targetUuid}, the {@code ranges} that a restore keeps of a file that
 * extends beyond the restore point, or into skipped history.
 */
public record TruncateTask(
    UUID sourceUuid, String sourceHead, UUID targetUuid, List<OffsetRange> ranges)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    TableStore source = reader.getStore().getTable(sourceUuid);
    TableStore target = reader.getStore().getTable(targetUuid);
    return TaskCheckpoint.runOnce(
        target,
        0,
        ranges,
        () ->
            new Result(
                ChangelogFileWriter.copyRanges(
                    RestoreSourceStore.openIndex(source, source.readHead(sourceHead)),
                    ranges,
                    target,
                    new ObjectNames(0, seed),
                    ChangelogFileWriter.NO_RATE_LIMIT),
                List.of()));
  }
}
