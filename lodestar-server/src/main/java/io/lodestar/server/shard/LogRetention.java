package io.lodestar.server.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.wal.SpacePressure;
import io.lodestar.storage.wal.Wal;
import java.util.ArrayDeque;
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
  private final ShardIndex index;
  private final Collection<Bucket> buckets;
  private final MemoryAccount logIndexes;
  private final ShardOptions options;
  private final ArrayDeque<Bucket> pendingBuckets = new ArrayDeque<>();
  private EventLoop.Timer timer;
  private boolean closed;

  LogRetention(
      EventLoop loop,
      Wal wal,
      ShardIndex index,
      Collection<Bucket> buckets,
      MemoryAccount logIndexes,
      ShardOptions options) {
    this.logIndexes = logIndexes;
    this.loop = loop;
    this.wal = wal;
    this.index = index;
    this.buckets = buckets;
    this.options = options;
    timer = loop.schedule(INTERVAL_NANOS, this::compactLogs);
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  private void compactLogs() {
    if (wal.getSizeBytes() >= computeRetainedBytes(1)) {
      pendingBuckets.addAll(buckets);
    }
    compactNextLog();
  }

  /** Takes one bucket per loop iteration, since all of them would delay lookups by milliseconds. */
  private void compactNextLog() {
    if (closed) {
      return;
    }
    Bucket bucket = pendingBuckets.poll();
    if (bucket == null) {
      timer = loop.schedule(INTERVAL_NANOS, this::compactLogs);
      return;
    }
    loop.execute(this::compactNextLog);
    if (bucket.isClosed()) {
      return;
    }
    long retainedBytes =
        computeRetainedBytes(
            bucket.getReplica().hasUnreachableFollower() ? Settings.OUTAGE_RETENTION_FACTOR : 1);
    long maxIndex =
        requireNonNull(wal.getGroup(bucket.getGroupId())).getLastExpiredIndex(retainedBytes);
    // After a reboot, the index can be ahead of what is known to be committed.
    maxIndex = Math.min(maxIndex, bucket.getReplica().getCommitIndex());
    if (!isShortOfSpace()) {
      maxIndex = Math.min(maxIndex, bucket.getReplica().getReplicatedIndex());
    }
    if (bucket.compactLog(maxIndex)) {
      bucket.requestFlush();
    }
  }

  private long computeRetainedBytes(int factor) {
    // With small entries, the memory that locates them runs out before the disk space does.
    double indexableBytes =
        (double) wal.getSizeBytes()
            * (double) logIndexes.getLimitBytes()
            / (double) (logIndexes.getUsedBytes() + 1);
    return isShortOfSpace()
        ? 0
        : Math.min(
            LongMath.saturatedMultiply(factor, options.retainedBytes()),
            Math.min(options.maxWalBytes() / 2, (long) (indexableBytes / 4)));
  }

  /** Neither retention nor a slow follower may be the reason that writes are refused. */
  private boolean isShortOfSpace() {
    return wal.getSpacePressure() != SpacePressure.NONE
        || index.isFlushFailing()
        || logIndexes.getUsedBytes() > logIndexes.getLimitBytes() / 4 * 3;
  }
}
