package io.lodestar.server.replication;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.raft.RaftOptions;

/**
 * The timing of a {@link ReplicaHost}.
 *
 * @param tickNanos the unit of all timeouts. They count ticks, not elapsed time, so that a process
 *     that was paused does not declare its peers unreachable.
 * @param sealIntervalNanos the time between two entries of a group when many groups are busy. A
 *     round trip above half of it raises it.
 * @param minIntervalNanos the least average time between two rounds, two sends or two WAL syncs. An
 *     idle shard starts each at once.
 * @param confirmationIntervalNanos the same for rounds that confirm leadership for reads
 * @param stallTicks how long a sync may take before the shard gives up its leaderships
 */
public record ReplicationOptions(
    long tickNanos,
    long sealIntervalNanos,
    long minIntervalNanos,
    long confirmationIntervalNanos,
    int stallTicks,
    RaftOptions raft) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(50_000_000, 6_000_000, 1_000_000, 500_000, 30, RaftOptions.DEFAULT);

  public ReplicationOptions {
    checkArgument(tickNanos > 0, "tickNanos=%s must be positive", tickNanos);
    checkArgument(stallTicks > 0, "stallTicks=%s must be positive", stallTicks);
  }
}
