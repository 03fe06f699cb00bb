package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.List;

/**
 * Writes a lost compacted file again from its inputs.
 *
 * @param inputSequence the file's stamp, which is the commit that started its compaction
 */
public record RecompactionTask(
    TableInfo table, long stamp, long inputSequence, List<OffsetRange> ranges)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex inputs = reader.findIndex(table, inputSequence);
    checkArgument(inputs != null, "the inputs in commit %s have been collected", inputSequence);
    return new Result(
        ChangelogFileWriter.copyRanges(
            inputs,
            ranges,
            inputs.getStore(),
            new ObjectNames(stamp, seed),
            ChangelogFileWriter.NO_RATE_LIMIT),
        List.of());
  }
}
