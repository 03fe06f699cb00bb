package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;

/**
 * What a restore copies: the changes of a stored {@code head} below {@code endOffsets}.
 *
 * @param table the source's definition, from any cluster
 */
public record RestorePoint(TableInfo table, String head, long[] endOffsets) {
  public RangeIndex openIndex(HistoryStore store) {
    TableStore source = store.getTable(table.uuid());
    return new RangeIndex(source, source.readHead(head));
  }
}
