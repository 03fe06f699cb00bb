package io.lodestar.server.replication;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.raft.Message;
import io.lodestar.raft.RaftContext;
import io.lodestar.raft.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Connects one replica's Raft core to the links and the health of its shard. */
final class ReplicaContext implements RaftContext {
  private final RaftReplicaHost host;
  private final Peers peers;
  private final HostedReplica replica;
  private final long groupId;

  /** The links on which this replica has announced its leadership. */
  private List<OutboundLink> announcedLinks = List.of();

  /** The link of the last append. */
  private @Nullable InboundLink appendLink;

  ReplicaContext(RaftReplicaHost host, HostedReplica replica, long groupId) {
    this.host = host;
    this.peers = host.getPeers();
    this.replica = replica;
    this.groupId = groupId;
  }

  /** Announces leadership in {@code term} to {@code nodeIds}, and withdraws it from other nodes. */
  void announceLeadership(List<Integer> nodeIds, long term) {
    List<OutboundLink> links = new ArrayList<>();
    for (int nodeId : nodeIds) {
      OutboundLink link = nodeId == host.getNodeId() ? null : peers.getLink(nodeId, groupId);
      if (link != null) {
        link.announce(groupId, term);
        links.add(link);
      }
    }
    for (OutboundLink link : announcedLinks) {
      if (!links.contains(link)) {
        link.announce(groupId, 0);
      }
    }
    announcedLinks = links;
    peers.getHeartbeats().requestHeartbeats();
  }

  void setAppendLink(@Nullable InboundLink link) {
    appendLink = link;
  }

  /**
   * On a slow network, the reply to an append returns on its connection, and so carries TCP's
   * acknowledgment, which would otherwise be a packet of its own. On a fast one, replies share
   * frames with this shard's own appends.
   */
  @Override
  public void send(int nodeId, Message message) {
    replica.publishBeforeMessage();
    if ((message instanceof Message.AppendAccepted || message instanceof Message.AppendRejected)
        && peers.isNetworkSlow()
        && appendLink != null
        && appendLink.getNodeId() == nodeId
        && !appendLink.isClosed()) {
      appendLink.addReply(groupId, message);
      host.getCycle().requestFrames();
    } else if (message instanceof Message.VoteResponse vote
        && replica.getStateMachine().isDropped()) {
      host.send(nodeId, groupId, vote.withDrop());
    } else {
      host.send(nodeId, groupId, message);
    }
  }

  @Override
  public boolean canSendEntries(int nodeId) {
    OutboundLink link = peers.getLink(nodeId, groupId);
    return link != null && link.isWritable();
  }

  @Override
  public void requestConfirmation(int nodeId, boolean isSpare) {
    OutboundLink link = peers.getLink(nodeId, groupId);
    if (link != null) {
      link.addConfirmation(groupId, replica.getTerm(), isSpare);
    }
    if (!isSpare) {
      peers.getHeartbeats().requestHeartbeats();
    }
  }

  @Override
  public long getNextRound() {
    return peers.getNextRound();
  }

  @Override
  public boolean isReachable(int nodeId) {
    OutboundLink link = peers.getLink(nodeId, groupId);
    return link != null && link.isReachable();
  }

  @Override
  public boolean isSlow(int nodeId) {
    if (!peers.hasSlowLink()) {
      return false;
    }
    OutboundLink link = peers.getLink(nodeId, groupId);
    return link != null && peers.isSlow(link);
  }

  @Override
  public int estimateLeaderCount(int nodeId) {
    if (nodeId == host.getNodeId()) {
      return host.estimateLeaderCount();
    }
    OutboundLink link = peers.getLink(nodeId, groupId);
    return link == null ? 0 : link.getPeerLeaderCount();
  }

  @Override
  public boolean isSilent(int nodeId) {
    OutboundLink link = peers.getLink(nodeId, groupId);
    return link != null && link.isSilent();
  }

  @Override
  public boolean isLeaderAlive(int nodeId, long term) {
    return peers.isLeaderAlive(nodeId, groupId, term);
  }

  @Override
  public Set<Integer> getLostNodes() {
    return peers.getLostNodes();
  }

  @Override
  public boolean isPlacementCurrent() {
    return host.arePlacementsCurrent();
  }

  @Override
  public boolean isDiskHealthy() {
    return host.isHealthy();
  }

  @Override
  public boolean canServe() {
    StateMachine machine = replica.getStateMachine();
    return machine.isReady() && !machine.isOutOfSpace();
  }

  @Override
  public boolean wouldDelayWrites() {
    return replica.getStateMachine().wouldDelayWrites();
  }

  /** The controller's entries are small, and no WAL is freed unless it publishes history. */
  @Override
  public boolean isOutOfSpace() {
    StateMachine machine = replica.getStateMachine();
    return groupId != GroupIds.CONTROLLER
        && (host.getDisk().isOutOfSpace() || machine.isOutOfSpace())
        && !(machine.isDropped() && hasReserveFor(0));
  }

  @Override
  public boolean hasReserveFor(int byteCount) {
    return host.getDisk().hasReserveFor(byteCount);
  }

  @Override
  public boolean startsEpoch(byte[] command) {
    return replica.getStateMachine().startsEpoch(command);
  }

  @Override
  public boolean canLead() {
    return !host.isStopping() && !host.getDisk().isStalled();
  }

  @Override
  public @Nullable Snapshot createSnapshot() {
    return replica.getStateMachine().createSnapshot();
  }

  @Override
  public byte @Nullable [] exportSnapshot(byte[] stored) {
    return replica.getStateMachine().exportSnapshot(stored);
  }

  @Override
  public RandomGenerator getRandom() {
    return host.getLoop().getRandom();
  }

  @Override
  public void onSuperseded() {
    host.reportSupersession();
  }
}
