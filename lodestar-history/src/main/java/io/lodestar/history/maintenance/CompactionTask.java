package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.List;

/**
 * Rewrites {@code ranges}, which are in bucket order and from one day, as one file.
 *
 * @param maxBytesPerSecond the limit on writing, or {@link ChangelogFileWriter#NO_RATE_LIMIT}
 */
public record CompactionTask(
    TableInfo table, long stamp, List<OffsetRange> ranges, long maxBytesPerSecond)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    String name = new ObjectNames(stamp, seed).newChangelogName();
    return new Result(
        List.of(
            ChangelogFileWriter.copyRanges(
                index, ranges, index.getStore(), name, maxBytesPerSecond)),
        List.of());
  }
}
