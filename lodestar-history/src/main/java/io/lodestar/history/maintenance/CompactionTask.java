package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.List;

/**
 * Rewrites {@code ranges}, which are in bucket order and from one day, as one file, or as several
 * if the footer of one would grow too long.
 *
 * @param maxBytesPerSecond the limit on writing, or {@link ChangelogFileWriter#NO_RATE_LIMIT}
 */
public record CompactionTask(
    TableInfo table, long stamp, List<OffsetRange> ranges, long maxBytesPerSecond)
    implements MaintenanceTask {
  /** Holds the indexes of any window. A task reads all of them for each bucket. */
  private static final long MAX_CACHE_BYTES = 96L << 20;

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    TableStore store = reader.getStore().getTable(table.uuid());
    return TaskCheckpoint.runOnce(
        store,
        stamp,
        ranges,
        () -> {
          var index =
              new RangeIndex(
                  store.withPrivateCache(MAX_CACHE_BYTES), reader.openIndex(table).getHead());
          var names = new ObjectNames(stamp, seed);
          return new Result(
              ChangelogFileWriter.copyRanges(index, ranges, store, names, maxBytesPerSecond),
              List.of());
        });
  }
}
