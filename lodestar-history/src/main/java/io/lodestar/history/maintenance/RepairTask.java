package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies one base of each of some buckets, and recomputes those that are missing or damaged. The
 * result has only the recomputed bases.
 *
 * @param endOffsets the end offset of the base, by bucket. A base that has been pruned is ignored.
 */
public record RepairTask(TableInfo table, long stamp, SortedMap<Integer, Long> endOffsets)
    implements MaintenanceTask {
  private static final Logger LOG = LoggerFactory.getLogger(RepairTask.class);

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    // A base that an older head lacks would pass for pruned, and retention would then rely on it.
    checkState(
        index.getHead().sequence() >= stamp,
        "the newest commit of table '%s' is %s; expected at least %s",
        table.name(),
        index.getHead().sequence(),
        stamp);
    var names = new ObjectNames(stamp, seed);
    List<Base> repaired = new ArrayList<>();
    for (Map.Entry<Integer, Long> entry : endOffsets.entrySet()) {
      Base base = index.findBase(entry.getKey(), entry.getValue());
      if (base == null || base.endOffset() != entry.getValue()) {
        continue;
      }
      try {
        BaseFiles.verifyFiles(index.getStore(), base.bucket(), base.files());
      } catch (UnreadableFileException e) {
        repaired.add(
            base.withFiles(BaseFiles.recomputeFiles(index, base, e, index.getStore(), names)));
        LOG.warn("Recomputed a base of table '{}': {}", table.name(), e.getMessage());
      }
    }
    return new Result(List.of(), repaired);
  }
}
