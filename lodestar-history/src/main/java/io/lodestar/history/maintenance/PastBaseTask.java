package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.List;

/**
 * Writes the files of {@code targets}, which are in different buckets and at any tiered offsets. It
 * leaves out those that have expired meanwhile, or have an unreadable input.
 */
public record PastBaseTask(TableInfo table, long stamp, List<Base> targets, long targetFileBytes)
    implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    Head head = index.getHead();
    List<Base> readableTargets =
        targets.stream()
            .filter(target -> target.endOffset() >= head.earliestOffsets()[target.bucket()])
            .filter(target -> target.endOffset() <= head.tiered().offsets()[target.bucket()])
            .toList();
    var builder = new BaseBuilder(reader, index, new ObjectNames(stamp, seed), targetFileBytes);
    return new Result(List.of(), builder.writeBases(readableTargets));
  }
}
