package io.lodestar.raft;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Drives one {@link RaftReplica} in a {@link ModelCluster}. Its state is a hash of the commands.
 */
final class ModelNode implements RaftContext {
  private static final RaftOptions OPTIONS = new RaftOptions(6, 2, 150, 400);

  final int id;
  RaftReplica raft;
  MemoryLog log;
  boolean canServe = true;
  boolean canLead = true;
  boolean diskHealthy = true;
  boolean outOfSpace;
  boolean hasReserve = true;
  boolean applies = true;

  /** If false, the disk stalls once the recovering mark has been cleared in memory. */
  boolean syncsClearedMark = true;

  /** What the next start finds on disk. */
  MemoryLog.Image image = MemoryLog.Image.EMPTY;

  /** True from the loss of synced data until the replica has caught up. */
  boolean damaged;

  private final ModelCluster cluster;
  private Set<Integer> lostNodes = Set.of();
  private boolean syncing;
  private boolean ticking;
  private long stateHash;
  private int startCount;

  ModelNode(int id, ModelCluster cluster) {
    this.id = id;
    this.cluster = cluster;
  }

  boolean isUp() {
    return raft != null;
  }

  void start() {
    log = new MemoryLog(image, cluster.random);
    raft = new RaftReplica(id, 7, cluster.placement, OPTIONS, log, this);
    syncing = false;
    stateHash = 0;
    raft.start(0);
    if (startCount++ == 0
        && cluster.placement.bootstrap()
        && cluster.placement.voters().contains(id)) {
      raft.markFirstIncarnation();
    }
    process();
  }

  void crash() {
    image = log.drawCrashImage();
    raft = null;
  }

  void setLostNodes(Set<Integer> nodeIds) {
    lostNodes = nodeIds;
    if (isUp()) {
      raft.onLostNodesChanged();
      process();
    }
  }

  /**
   * Ticks only a replica that has asked for it, so that a wrong claim to be idle stalls the test.
   */
  void tick() {
    if (ticking) {
      boolean active = raft.tick();
      process();
      ticking = active;
    }
  }

  boolean isIdle() {
    return !ticking && !syncing && !raft.needsFlush() && !raft.needsSync();
  }

  void flush() {
    if (raft.needsFlush()) {
      raft.flush();
    }
    log.completeLoads();
  }

  /** Begins a sync or completes the one in progress. */
  void advanceSync() {
    if (syncing) {
      syncing = false;
      log.completeSync();
      raft.completeSync();
      damaged &= log.getDurableImage().hardState().recovering();
      process();
    } else if (raft.needsSync() && (syncsClearedMark || log.getHardState().recovering())) {
      syncing = true;
      log.beginSync();
      raft.beginSync();
    }
  }

  void compactLog() {
    raft.compactLog(new Snapshot(raft.getAppliedIndex(), ModelCluster.encodeLong(stateHash)));
    process();
  }

  void process() {
    ticking = true;
    Snapshot snapshot = raft.takeSnapshot();
    if (snapshot != null) {
      stateHash = snapshot.index() == 0 ? 0 : Bytes.getLong(snapshot.payload(), 0);
    }
    cluster.checkInvariants(this);
    while (applies && raft.getAppliedIndex() < raft.getApplicableIndex()) {
      long index = raft.getAppliedIndex() + 1;
      stateHash = 31 * stateHash + Arrays.hashCode(log.getEntry(index).payload());
      raft.onApplied(index);
      cluster.checkStateHash(index, stateHash);
    }
    raft.deliverReads();
  }

  @Override
  public void send(int nodeId, Message message) {
    var out = new ByteWriter();
    MessageCodec.writeMessage(out, message);
    Message decoded = MessageCodec.readMessage(new ByteReader(out.toByteArray()));
    cluster.transmit(id, nodeId, target -> target.raft.receive(id, decoded));
  }

  @Override
  public boolean canSendEntries(int nodeId) {
    return isReachable(nodeId);
  }

  @Override
  public void requestConfirmation(int nodeId, boolean isSpare) {
    long term = raft.getTerm();
    long round = ++cluster.lastRound;
    cluster.transmit(
        id,
        nodeId,
        follower -> {
          if (follower.raft.confirmsLeader(term)) {
            cluster.transmit(
                nodeId, id, leader -> leader.raft.onLeadershipConfirmed(nodeId, term, round));
          }
        });
  }

  @Override
  public long getNextRound() {
    return cluster.lastRound + 1;
  }

  @Override
  public boolean isSlow(int nodeId) {
    return false;
  }

  @Override
  public boolean isReachable(int nodeId) {
    return cluster.isPerceivedReachable(id, nodeId);
  }

  @Override
  public boolean isSilent(int nodeId) {
    return false;
  }

  @Override
  public boolean isLeaderAlive(int nodeId, long term) {
    return cluster.getAnnouncedTerm(nodeId, id) == term;
  }

  @Override
  public Set<Integer> getLostNodes() {
    return lostNodes;
  }

  @Override
  public boolean canServe() {
    return canServe;
  }

  @Override
  public boolean isPlacementCurrent() {
    return true;
  }

  @Override
  public boolean isDiskHealthy() {
    return diskHealthy;
  }

  @Override
  public boolean isOutOfSpace() {
    return outOfSpace;
  }

  @Override
  public boolean hasReserveFor(int byteCount) {
    return hasReserve;
  }

  @Override
  public boolean canLead() {
    return canLead;
  }

  @Override
  public Snapshot createSnapshot() {
    return cluster.random.nextBoolean()
        ? null
        : new Snapshot(raft.getAppliedIndex(), ModelCluster.encodeLong(stateHash));
  }

  @Override
  public RandomGenerator getRandom() {
    return cluster.random;
  }
}
