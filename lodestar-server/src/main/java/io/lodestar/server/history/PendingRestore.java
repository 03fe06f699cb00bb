package io.lodestar.server.history;

import io.lodestar.history.maintenance.RestorePoint;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A restore whose table does not exist yet. The controller publishes its commits like a table's, so
 * that two leaders never write different markers with one sequence.
 *
 * @param uuid the UUID that the table gets
 * @param replicaCount 0 for that of the source
 * @param baseVersion as in {@code AdminRpcs.CreateTable}
 * @param progress null before the first commit
 */
record PendingRestore(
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
  record Progress(long sequence, String head, boolean linked, boolean borrowsFiles) {}

  long getSequence() {
    return progress == null ? 0 : progress.sequence();
  }

  PendingRestore withPoint(RestorePoint newPoint) {
    return new PendingRestore(requestId, name, uuid, replicaCount, baseVersion, newPoint, progress);
  }

  PendingRestore withProgress(Progress newProgress) {
    return new PendingRestore(requestId, name, uuid, replicaCount, baseVersion, point, newProgress);
  }
}
