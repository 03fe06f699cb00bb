package io.lodestar.server.node;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.shard.Shard;
import java.util.concurrent.TimeUnit;

/**
 * Tells the controller of columns that a bucket's log holds and the metadata lacks. Usually the
 * metadata is merely late. But a column can reach a follower through the log alone, and a forced
 * recovery of the controller then forgets it, after which no client could decode the rows. Runs on
 * the shard's loop.
 */
final class ColumnRestorer {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext node;
  private final Shard shard;

  ColumnRestorer(NodeContext node, Shard shard) {
    this.node = node;
    this.shard = shard;
  }

  static boolean hasUnknownColumns(Bucket bucket, ClusterMetadata metadata) {
    TableInfo logged = bucket.getTable();
    TableMetadata known = metadata.tables().get(logged.id());
    return known != null
        && known.info().schema().getColumnCount() < logged.schema().getColumnCount();
  }

  void scheduleCheck() {
    shard.getLoop().schedule(INTERVAL_NANOS, this::checkColumns);
  }

  private void checkColumns() {
    if (shard.isClosed()) {
      return;
    }
    ClusterMetadata metadata = node.metadata().get();
    for (Bucket bucket : shard.getBuckets()) {
      if (hasUnknownColumns(bucket, metadata)) {
        node.controller()
            .callLeader(ControllerRpcs.RESTORE_COLUMNS, bucket.getTable(), INTERVAL_NANOS)
            .whenComplete((_, _) -> shard.getLoop().execute(this::scheduleCheck));
        return;
      }
    }
    scheduleCheck();
  }
}
