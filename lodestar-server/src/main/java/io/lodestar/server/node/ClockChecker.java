package io.lodestar.server.node;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.shard.Shard;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets every bucket of a shard, also an idle one, compare its log with the clocks. */
final class ClockChecker {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Shard shard;
  private final ColdHistory history;

  ClockChecker(Shard shard, ColdHistory history) {
    this.shard = shard;
    this.history = history;
  }

  void scheduleCheck() {
    shard.getLoop().schedule(INTERVAL_NANOS, this::checkBuckets);
  }

  private void checkBuckets() {
    if (!shard.isClosed()) {
      for (Bucket bucket : shard.getBuckets()) {
        bucket.checkClocks(maxMicros -> searchHistory(bucket, maxMicros));
      }
      scheduleCheck();
    }
  }

  private CompletableFuture<Long> searchHistory(Bucket bucket, long maxMicros) {
    TableInfo table = bucket.getTable();
    int number = bucket.getBucket();
    return history.callBlocking(
        () -> history.reader().openIndex(table).findFloorTimestamp(number, maxMicros));
  }
}
