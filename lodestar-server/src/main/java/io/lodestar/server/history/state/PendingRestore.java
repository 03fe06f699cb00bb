package io.lodestar.server.history.state;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.units.Units;
import io.lodestar.history.Retention;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.PartialHeads;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A restore whose table does not exist yet. The controller publishes its commits like a table's, so
 * that two leaders never write different markers with one sequence.
 *
 * @param uuid the UUID that the table gets
 * @param replicaCount 0 for that of the source
 * @param baseVersion a metadata version at which {@code name} was free
 * @param progress null before the first commit
 */
public record PendingRestore(
    UUID requestId,
    String name,
    UUID uuid,
    int replicaCount,
    long baseVersion,
    RestorePoint point,
    @Nullable Progress progress) {
  /**
   * The newest commit, whose marker may not be written yet.
   *
   * @param linked whether it has all of the source's metadata, which is then no longer read
   * @param borrowsFiles whether it names a file of another table
   */
  public record Progress(long sequence, String head, boolean linked, boolean borrowsFiles) {}

  long getSequence() {
    return progress == null ? 0 : progress.sequence();
  }

  /** Returns this restore without its progress, for the directory of {@code newUuid}. */
  public PendingRestore createSuccessor(UUID newUuid, long newBaseVersion) {
    return new PendingRestore(requestId, name, newUuid, replicaCount, newBaseVersion, point, null);
  }

  /**
   * Returns the request that creates the table with the schema and the options of {@code source}.
   */
  public AdminRpcs.CreateTable createRequest(TableInfo source, long requestBaseVersion) {
    Map<String, String> options = new TreeMap<>(source.options());
    // A stored ambiguous retention has no effect, and a new table may not have one.
    options.computeIfPresent(
        Retention.OPTION, (_, text) -> Units.isAmbiguousDuration(text) ? null : text);
    options.remove(PartialHeads.LINKED_OPTION);
    options.put(TableInfo.RESTORED_OPTION, point.table().uuid().toString());
    Long cutTimestamp = point.cutTimestamp();
    if (cutTimestamp != null) {
      options.put(TableInfo.RESTORED_CUT_OPTION, Timestamps.toInstant(cutTimestamp).toString());
    }
    return new AdminRpcs.CreateTable(
        uuid,
        name,
        source.schema(),
        source.bucketCount(),
        replicaCount == 0 ? source.replicaCount() : replicaCount,
        options,
        requestBaseVersion);
  }

  PendingRestore withPoint(RestorePoint newPoint) {
    return new PendingRestore(requestId, name, uuid, replicaCount, baseVersion, newPoint, progress);
  }

  PendingRestore withProgress(Progress newProgress) {
    return new PendingRestore(requestId, name, uuid, replicaCount, baseVersion, point, newProgress);
  }
}
