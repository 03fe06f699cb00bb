package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Timeouts, in calls of {@link RaftReplica#tick}, and flow-control limits.
 *
 * @param electionTicks how long a leader may be silent, and how long a handover may take
 * @param retryTicks how long an unanswered request waits before it is repeated
 * @param maxAppendBytes the size after which an append message takes no further entry
 * @param maxInflightBytes the unacknowledged bytes after which a follower is sent no more
 */
public record RaftOptions(
    int electionTicks, int retryTicks, int maxAppendBytes, int maxInflightBytes) {
  /** For ticks of 50 ms. */
  public static final RaftOptions DEFAULT = new RaftOptions(20, 4, 256 << 10, 2 << 20);

  public RaftOptions {
    checkArgument(
        retryTicks > 0 && electionTicks >= retryTicks,
        "retryTicks=%s is outside 1..electionTicks=%s",
        retryTicks,
        electionTicks);
    checkArgument(
        maxAppendBytes > 0 && maxInflightBytes > 0,
        "maxAppendBytes=%s and maxInflightBytes=%s must be positive",
        maxAppendBytes,
        maxInflightBytes);
  }
}
