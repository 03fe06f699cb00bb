package io.lodestar.raft;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** What a leader knows about one follower. */
final class Progress {
  final int nodeId;

  /** False for a learner. */
  boolean voter;

  /** The index of the next entry to send. */
  long nextIndex;

  /** The end of the prefix that the follower has fsynced. */
  long matchIndex;

  /** True while the end of the common prefix is unknown, and only probes are sent. */
  boolean probing;

  /** True if an append must be sent at the next flush, even an empty one. */
  boolean probeDue;

  /** True while entries for this follower are being read from disk. */
  boolean loading;

  /** True while the follower waits for its first recovery round, and so ignores the leader. */
  boolean awaitingRecovery;

  Readiness readiness = Readiness.NONE;
  long sentCommitIndex;
  long acknowledgedCommitIndex;

  /** The last round in which the follower confirmed this leader. */
  long confirmedRound;

  int silentTicks;
  int unreachableTicks;

  /** For how long a reachable follower has lacked entries, and stored none. */
  int stalledTicks;

  /** Pairs of last index and byte count, one for each unacknowledged append. */
  private final LongArrayFIFOQueue inflightAppends = new LongArrayFIFOQueue();

  private long inflightBytes;

  Progress(int nodeId, long nextIndex) {
    this.nodeId = nodeId;
    this.nextIndex = nextIndex;
  }

  long getInflightBytes() {
    return inflightBytes;
  }

  void recordAppend(int entryCount, long byteCount) {
    nextIndex += entryCount;
    inflightAppends.enqueue(nextIndex - 1);
    inflightAppends.enqueue(byteCount);
    inflightBytes += byteCount;
  }

  void acknowledge(long durableIndex) {
    if (durableIndex > matchIndex) {
      matchIndex = durableIndex;
      stalledTicks = 0;
    }
    while (!inflightAppends.isEmpty() && inflightAppends.firstLong() <= matchIndex) {
      inflightAppends.dequeueLong();
      inflightBytes -= inflightAppends.dequeueLong();
    }
  }

  /** Stops the pipeline, and checks whether the follower has entry {@code previousIndex}. */
  void startProbe(long previousIndex) {
    probing = true;
    probeDue = true;
    nextIndex = previousIndex + 1;
    inflightAppends.clear();
    inflightBytes = 0;
  }

  /** Discards the follower's acknowledgments, since it may have restarted with another disk. */
  void resetAcknowledgments(long lastIndex) {
    matchIndex = 0;
    acknowledgedCommitIndex = 0;
    readiness = Readiness.NONE;
    startProbe(lastIndex);
  }
}
