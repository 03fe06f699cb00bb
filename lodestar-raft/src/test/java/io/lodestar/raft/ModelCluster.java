package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Replicas of one group on a network that a test controls, with Raft's invariants checked. */
final class ModelCluster {
  private record Packet(int senderId, int targetId, Consumer<ModelNode> delivery) {}

  final SplittableRandom random;
  final List<ModelNode> nodes = new ArrayList<>();
  Placement placement;
  long lastRound;
  int confirmedReadCount;

  private final List<Packet> packets = new ArrayList<>();
  private final boolean[][] blocked;

  // What the heartbeats have last reported, by sender and target. It lags behind the truth.
  private final boolean[][] perceivedReachable;
  private final long[][] announcedTerms;

  private final Map<Long, Integer> leadersByTerm = new HashMap<>();
  private final Map<Long, Long> hashesByIndex = new HashMap<>();
  private final List<TermAndIndex> commitPoints = new ArrayList<>();
  private final List<Long> commitTerms = new ArrayList<>();
  private long commitIndex;

  ModelCluster(long seed, int nodeCount, int voterCount) {
    random = new SplittableRandom(seed);
    placement = new Placement(1, IntStream.rangeClosed(1, voterCount).boxed().toList(), true);
    blocked = new boolean[nodeCount + 1][nodeCount + 1];
    perceivedReachable = new boolean[nodeCount + 1][nodeCount + 1];
    announcedTerms = new long[nodeCount + 1][nodeCount + 1];
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new ModelNode(id, this));
    }
    nodes.forEach(ModelNode::start);
  }

  static byte[] encodeLong(long value) {
    byte[] bytes = new byte[Long.BYTES];
    Bytes.putLong(bytes, 0, value);
    return bytes;
  }

  ModelNode getNode(int id) {
    return nodes.get(id - 1);
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the serving leader of the highest term, or null. */
  ModelNode findLeader() {
    return nodes.stream()
        .filter(node -> node.isUp() && node.raft.isServing())
        .max(Comparator.comparingLong(node -> node.raft.getTerm()))
        .orElse(null);
  }

  void setBlocked(int senderId, int targetId, boolean isBlocked) {
    blocked[senderId][targetId] = isBlocked;
  }

  void isolate(int id) {
    for (ModelNode other : nodes) {
      blocked[id][other.id] = true;
      blocked[other.id][id] = true;
    }
  }

  void heal() {
    Arrays.stream(blocked).forEach(row -> Arrays.fill(row, false));
  }

  void transmit(int senderId, int targetId, Consumer<ModelNode> delivery) {
    packets.add(new Packet(senderId, targetId, delivery));
  }

  /** Drops what a stopped process has sent, as its broken connections do. */
  void dropPacketsFrom(int senderId) {
    packets.removeIf(packet -> packet.senderId == senderId);
  }

  /** Loses, duplicates or delivers one packet, most often an old one. */
  void deliverRandomPacket() {
    if (packets.isEmpty()) {
      return;
    }
    int position =
        random.nextInt(random.nextInt(8) == 0 ? packets.size() : Math.min(3, packets.size()));
    int deliveryMode = random.nextInt(40);
    Packet packet = deliveryMode == 0 ? packets.get(position) : packets.remove(position);
    if (deliveryMode != 1) {
      deliver(packet);
    }
  }

  boolean isPerceivedReachable(int senderId, int targetId) {
    return perceivedReachable[senderId][targetId];
  }

  long getAnnouncedTerm(int senderId, int targetId) {
    return announcedTerms[senderId][targetId];
  }

  /** Updates what {@code node} believes about the liveness and leadership of the others. */
  void exchangeHeartbeats(ModelNode node) {
    for (ModelNode peer : nodes) {
      if (peer.id == node.id) {
        continue;
      }
      boolean canReceive = peer.isUp() && !blocked[peer.id][node.id];
      boolean reachable = canReceive && !blocked[node.id][peer.id];
      if (perceivedReachable[node.id][peer.id] != reachable) {
        perceivedReachable[node.id][peer.id] = reachable;
        node.raft.onPeerReset(peer.id);
        node.process();
      }
      boolean leads =
          canReceive
              && peer.raft.isLeader()
              && peer.raft.getLatestConfiguration().isMember(node.id);
      long term = leads ? peer.raft.getTerm() : 0;
      long previousTerm = announcedTerms[peer.id][node.id];
      announcedTerms[peer.id][node.id] = term;
      if (term != previousTerm) {
        node.raft.onLeaderWithdrawn(peer.id, previousTerm);
        node.process();
      }
      if (leads && node.raft.getLeaderId() != peer.id) {
        node.raft.onLeaderAnnounced(peer.id, term);
        node.process();
      }
    }
  }

  void restart(ModelNode node) {
    dropPacketsFrom(node.id);
    node.start();
    for (ModelNode peer : nodes) {
      perceivedReachable[peer.id][node.id] = false;
    }
  }

  /** Runs every node for {@code tickCount} ticks on a fast network that loses nothing. */
  void runTicks(int tickCount) {
    runTicks(tickCount, /* advancesSyncs= */ true);
  }

  void runTicks(int tickCount, boolean advancesSyncs) {
    for (int tick = 0; tick < tickCount; tick++) {
      List<ModelNode> upNodes = nodes.stream().filter(ModelNode::isUp).toList();
      upNodes.forEach(this::exchangeHeartbeats);
      upNodes.forEach(ModelNode::tick);
      for (int step = 0; step < 6; step++) {
        upNodes.forEach(ModelNode::flush);
        if (advancesSyncs) {
          upNodes.forEach(ModelNode::advanceSync);
        }
        List<Packet> batch = List.copyOf(packets);
        packets.clear();
        batch.forEach(this::deliver);
      }
    }
  }

  long propose(ModelNode node) {
    long index = node.raft.propose(encodeLong(random.nextLong()));
    node.process();
    return index;
  }

  void requestRead(ModelNode node) {
    long committedBefore = commitIndex;
    RaftReplica raft = node.raft;
    raft.requestRead(
        new ReadListener() {
          @Override
          public void onConfirmed(long readIndex) {
            assertThat(readIndex)
                .as("read index")
                .isBetween(committedBefore, raft.getAppliedIndex());
            confirmedReadCount++;
          }

          @Override
          public void onRefused() {}
        });
    node.process();
  }

  void checkInvariants(ModelNode node) {
    RaftReplica raft = node.raft;
    if (raft.isLeader()) {
      Integer otherLeader = leadersByTerm.putIfAbsent(raft.getTerm(), node.id);
      if (otherLeader == null) {
        checkLeaderCompleteness(node);
      } else if (otherLeader != node.id) {
        throw new AssertionError("two leaders in term " + raft.getTerm());
      }
    }
    if (raft.getCommitIndex() > commitIndex) {
      commitIndex = raft.getCommitIndex();
      commitPoints.add(new TermAndIndex(node.log.getTerm(commitIndex), commitIndex));
      commitTerms.add(raft.getTerm());
    }
  }

  void allowLossOfCommittedEntries() {
    commitPoints.clear();
    commitTerms.clear();
    hashesByIndex.clear();
  }

  void checkStateHash(long index, long hash) {
    if (hashesByIndex.computeIfAbsent(index, _ -> hash) != hash) {
      throw new AssertionError("replicas applied different entries up to index " + index);
    }
  }

  private void checkLeaderCompleteness(ModelNode leader) {
    for (int i = 0; i < commitPoints.size(); i++) {
      TermAndIndex point = commitPoints.get(i);
      if (commitTerms.get(i) < leader.raft.getTerm()
          && point.index() >= leader.log.getStartIndex()
          && (point.index() > leader.log.getLastIndex()
              || leader.log.getTerm(point.index()) != point.term())) {
        throw new AssertionError("leader " + leader.id + " lacks the committed entry " + point);
      }
    }
  }

  private void deliver(Packet packet) {
    ModelNode target = getNode(packet.targetId);
    if (target.isUp() && !blocked[packet.senderId][packet.targetId]) {
      packet.delivery.accept(target);
      target.process();
    }
  }
}
