package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.history.restore.HistoryCopier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Copies the history of a table, which need not exist in the cluster, to a new table's directory.
 *
 * @param source a table's UUID, or a name that one table in the blob store has
 * @param maxTimestamp the greatest timestamp of the changes to copy
 * @param uuidPrefix the high bits of the new UUID. The low bits are random, so that two runs never
 *     share a directory.
 */
public record RestoreTask(
    String source, long maxTimestamp, long uuidPrefix, long baseMinChanges, long nowMicros)
    implements MaintenanceTask {
  /** The definition of the source table, and the UUID of its copy. */
  public record Copy(TableInfo source, UUID uuid) {}

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = openSource(reader);
    TableInfo original = index.getHead().table();
    var random = new SplittableRandom(seed);
    var uuid = new UUID(uuidPrefix, random.nextLong());
    // The controller commits the final definition once it has created the table.
    var table =
        new TableInfo(
            original.id(),
            uuid,
            original.name(),
            original.schema(),
            original.bucketCount(),
            original.replicaCount(),
            original.options());
    TableStore target = reader.getStore().getTable(uuid);
    try {
      new HistoryCopier(index, target, table, baseMinChanges, nowMicros, random.nextLong())
          .copyHistory(maxTimestamp);
    } catch (IOException | RuntimeException e) {
      reader.getStore().deleteTable(table.name(), uuid);
      throw e;
    }
    return new Result(List.of(), List.of(), new Copy(original, uuid));
  }

  private RangeIndex openSource(HistoryReader reader) {
    HistoryStore store = reader.getStore();
    List<UUID> uuids =
        source.contains("-") ? List.of(UUID.fromString(source)) : store.findTables(source);
    List<RangeIndex> candidates = new ArrayList<>();
    for (UUID uuid : uuids) {
      Marker marker = reader.findMarker(uuid);
      if (marker != null) {
        TableStore table = store.getTable(uuid);
        candidates.add(new RangeIndex(table, table.readHead(marker.head())));
      }
    }
    checkArgument(
        !candidates.isEmpty(), "%s has no history of a table '%s'", store.getBlobStore(), source);
    checkArgument(
        candidates.size() == 1,
        "several tables are named '%s'; give the UUID of one of them: %s",
        source,
        Lists.transform(candidates, RestoreTask::describeCandidate));
    return candidates.getFirst();
  }

  private static String describeCandidate(RangeIndex candidate) {
    Head head = candidate.getHead();
    long lastTimestamp = Arrays.stream(head.tiered().timestamps()).max().orElse(0);
    return head.table().uuid()
        + (lastTimestamp == 0
            ? " (no changes)"
            : " (last change " + Timestamps.toInstant(lastTimestamp) + ")");
  }
}
