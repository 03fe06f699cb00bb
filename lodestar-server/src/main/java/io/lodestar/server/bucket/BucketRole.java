package io.lodestar.server.bucket;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.replication.Replica;
import org.jspecify.annotations.Nullable;

/**
 * A replica's role. An elected replica first starts the epoch that its log may lack, and then gets
 * a {@link BucketLeader}. Requests that arrive during an election wait for its end.
 */
final class BucketRole {
  /** The bucket whose role this is. */
  interface Listener {
    BucketLeader createLeader();

    /** {@code hasKnownLeader} is whether the replica has led or followed since it started. */
    void onLeaderStarted(boolean hasKnownLeader);

    void onLeaderStopped();
  }

  private final BucketContext context;
  private final Replica replica;
  private final Changelog changelog;
  private final Listener listener;
  private final ElectionQueue electionQueue;
  private @Nullable BucketLeader leader;
  private @Nullable EpochStarter epochStarter;
  private long earlierIneffectiveWriteCount;
  private boolean hasKnownLeader;

  BucketRole(BucketContext context, Replica replica, Changelog changelog, Listener listener) {
    this.context = context;
    this.replica = replica;
    this.changelog = changelog;
    this.listener = listener;
    electionQueue = new ElectionQueue(context.loop());
  }

  /** Returns null unless this replica leads, in the epoch that its configuration requires. */
  @Nullable BucketLeader findLeader() {
    return leader;
  }

  boolean isStartingEpoch() {
    return epochStarter != null;
  }

  boolean isElecting() {
    return leader == null && !hasRemoteLeader() && electionQueue.isAccepting();
  }

  /** Requires {@link #isElecting}. */
  void runAfterElection(Runnable request) {
    electionQueue.addRequest(request);
  }

  /** Returns how many writes have made no change, in all of this replica's terms. */
  long countIneffectiveWrites() {
    return earlierIneffectiveWriteCount + (leader == null ? 0 : leader.getIneffectiveWriteCount());
  }

  /** Follows an election, and again the entry of an epoch that this call has proposed. */
  void startLeading(LogState state, int requiredEpoch) {
    if (requiredEpoch > state.getEpoch().number()) {
      epochStarter =
          new EpochStarter(context, replica, changelog, state.getPosition(), requiredEpoch);
      epochStarter.start();
    } else {
      epochStarter = null;
      leader = listener.createLeader();
      boolean hadKnownLeader = hasKnownLeader;
      hasKnownLeader = true;
      listener.onLeaderStarted(hadKnownLeader);
      electionQueue.onLeaderElected();
    }
  }

  void stopLeading() {
    if (epochStarter != null) {
      epochStarter.cancel();
      epochStarter = null;
    }
    BucketLeader stopped = leader;
    if (stopped != null) {
      leader = null;
      earlierIneffectiveWriteCount += stopped.getIneffectiveWriteCount();
      stopped.stop();
      listener.onLeaderStopped();
    }
  }

  void onLeaderChanged() {
    if (hasRemoteLeader()) {
      hasKnownLeader = true;
      electionQueue.onLeaderElected();
    }
  }

  void close() {
    stopLeading();
    electionQueue.abortWait();
  }

  private boolean hasRemoteLeader() {
    return replica.getLeaderId() != NodeInfo.NO_NODE
        && replica.getLeaderId() != replica.getNodeId();
  }
}
