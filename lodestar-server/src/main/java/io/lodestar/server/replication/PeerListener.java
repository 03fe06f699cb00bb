package io.lodestar.server.replication;

import io.lodestar.raft.Message;
import org.jspecify.annotations.Nullable;

/** Receives what peer shards send, and changes of their liveness. */
interface PeerListener {
  /** {@code link} is null for a reply on one of this shard's own links. */
  void onMessage(int nodeId, long groupId, Message message, @Nullable InboundLink link);

  void onLeaderAnnounced(int nodeId, long groupId, long term);

  void onLeaderWithdrawn(int nodeId, long groupId, long term);

  /** Returns true if the local replica confirms the leader of {@code term}. */
  boolean confirmsLeader(long groupId, long term);

  void onLeadershipConfirmed(int nodeId, long groupId, long term, long round);

  /** Reports a link that has been opened or has failed, so that messages may have been lost. */
  void onPeerReset(int nodeId);

  void onPeerWritable();

  /** Returns {@link DiskMonitor#getReportedSyncNanos}, for this shard's heartbeats. */
  long getSyncNanos();

  /** Returns {@link Replica#estimateLeaderCount} for this node. */
  int estimateLeaderCount();

  void onSyncTimeReported(int senderId, long syncNanos);
}
