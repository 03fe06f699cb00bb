package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.List;

/**
 * Writes a base at the tiered offset of each of {@code buckets}. A bucket with an unreadable file
 * that cannot be avoided is left out, so that it does not hold up the others.
 */
public record BaseTask(TableInfo table, long stamp, List<Integer> buckets, long targetFileBytes)
    implements MaintenanceTask {

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    Frontier tiered = index.getHead().tiered();
    List<Base> targets =
        buckets.stream()
            .map(
                bucket ->
                    Base.of(
                        bucket, tiered.offsets()[bucket], tiered.timestamps()[bucket], List.of()))
            .toList();
    var builder = new BaseBuilder(reader, index, new ObjectNames(stamp, seed), targetFileBytes);
    return new Result(List.of(), builder.writeBases(targets));
  }
}
