package io.lodestar.server.shard;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.wal.Wal;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Cuts the logs of a shard's buckets, so that the WAL can delete the segments beyond its retained
 * size.
 */
final class LogRetention {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Wal wal;
  private final Collection<Bucket> buckets;
  private final ShardOptions options;
  private EventLoop.Timer timer;

  LogRetention(EventLoop loop, Wal wal, Collection<Bucket> buckets, ShardOptions options) {
    this.loop = loop;
    this.wal = wal;
    this.buckets = buckets;
    this.options = options;
    timer = loop.schedule(INTERVAL_NANOS, this::compactLogs);
  }

  void close() {
    timer.cancel();
  }

  private void compactLogs() {
    timer = loop.schedule(INTERVAL_NANOS, this::compactLogs);
    // Neither retention nor a slow follower may be the reason that writes are refused.
    boolean isShortOfSpace = wal.isFull() || wal.getSizeBytes() > options.maxWalBytes() / 4 * 3;
    long retainedBytes =
        isShortOfSpace ? 0 : Math.min(options.retainedBytes(), options.maxWalBytes() / 2);
    if (wal.getSizeBytes() < retainedBytes) {
      return;
    }
    for (Bucket bucket : buckets) {
      long maxIndex =
          requireNonNull(wal.getGroup(bucket.getGroupId())).getLastExpiredIndex(retainedBytes);
      if (!isShortOfSpace) {
        maxIndex = Math.min(maxIndex, bucket.getReplica().getReplicatedIndex());
      }
      if (bucket.compactLog(maxIndex)) {
        bucket.requestFlush();
      }
    }
  }
}
