package io.lodestar.server.frontend;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.ConfirmationAddress;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.concurrent.PacedTask;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.PeerHello;
import io.lodestar.server.replication.PublishedReplica.Leadership;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this node leads buckets (ReadIndex), in rounds that all shards share. It asks only
 * the peers that make a quorum, and the others once one of those is late or declines. A proof for
 * which a client has asked followers itself gets a round only if they are late or decline.
 */
final class LeadershipProver {
  /** The average time between rounds under load. An idle thread sends at once. */
  private static final long ROUND_INTERVAL_NANOS = 500_000;

  private static final int BURST_COUNT = 2;

  /** A proof is late after this long, or after three round trips. That includes its wait to go. */
  private static final long MIN_LATE_NANOS = 1_000_000;

  /** After this long the shard takes over, whose own links may work. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A link is slow if its round trip exceeds twice the median by this much. */
  private static final long SLOW_MARGIN_NANOS = 100_000;

  private static final long MIN_SLOW_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final NodeContext node;
  private final EventLoop loop;
  private final int threadIndex;
  private final PacedTask sendTask;
  private final Int2ObjectMap<ConfirmationLink> links = new Int2ObjectLinkedOpenHashMap<>();

  /** By group id, the proofs since the last round. */
  private final Long2ObjectMap<Proof> newestProofs = new Long2ObjectOpenHashMap<>();

  /** By connection id. */
  private final Long2ObjectMap<ConfirmationInbox> inboxes = new Long2ObjectOpenHashMap<>();

  // Oldest first. Either may hold finished proofs.
  private final ArrayDeque<Proof> timelyProofs = new ArrayDeque<>();
  private final ArrayDeque<Proof> lateProofs = new ArrayDeque<>();

  private long medianRoundTripNanos;
  private boolean lateCheckScheduled;
  private boolean ticking;

  /** {@code threadIndex} also selects the network thread of each peer. */
  LeadershipProver(NodeContext node, EventLoop loop, int threadIndex) {
    this.node = node;
    this.loop = loop;
    this.threadIndex = threadIndex;
    sendTask = new PacedTask(loop, ROUND_INTERVAL_NANOS, BURST_COUNT, this::sendRounds);
  }

  /** Returns an open proof, or null if too few peers are connected and answering. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Proof requestProof(long groupId, Leadership leadership, long nowNanos) {
    Proof proof = newestProofs.get(groupId);
    if (proof != null && proof.isOpen() && proof.leadership == leadership) {
      return proof;
    }
    proof = new Proof(groupId, leadership, nowNanos);
    askForQuorum(proof, nowNanos);
    if (proof.isFinished()) {
      return null;
    }
    newestProofs.put(groupId, proof);
    timelyProofs.add(proof);
    return proof;
  }

  /**
   * Returns a proof for which no peer is asked until it is late. See {@link #scheduleLateCheck}.
   */
  Proof startDeferredProof(long groupId, Leadership leadership, long nowNanos) {
    for (int peerId : leadership.peerIds()) {
      useLink(peerId);
    }
    var proof = new Proof(groupId, leadership, nowNanos);
    timelyProofs.add(proof);
    return proof;
  }

  /** Adds {@code proof} to the next round, or fails it if too few peers are answering. */
  void askForQuorum(Proof proof, long nowNanos) {
    askPeers(proof, nowNanos, /* asksAll= */ false);
    if (!proof.hasEnoughPeers()) {
      askPeers(proof, nowNanos, /* asksAll= */ true);
    }
    if (proof.hasEnoughPeers()) {
      sendTask.request();
    } else {
      proof.fail();
    }
  }

  ConfirmationInbox openInbox() {
    // A random id is not reused after a restart either.
    long connectionId = loop.getRandom().nextLong();
    var inbox =
        new ConfirmationInbox(
            this, new ConfirmationAddress(node.self().id(), threadIndex, connectionId));
    inboxes.put(connectionId, inbox);
    return inbox;
  }

  void closeInbox(ConfirmationInbox inbox) {
    inboxes.remove(inbox.getAddress().connectionId());
  }

  void handleTerms(int followerId, FollowerTerms terms, long nowNanos) {
    ConfirmationInbox inbox = inboxes.get(terms.connectionId());
    if (inbox != null) {
      inbox.handleTerms(followerId, terms, nowNanos);
    }
  }

  boolean hasLink(int nodeId) {
    return links.containsKey(nodeId);
  }

  boolean isPeerAnswering(int nodeId, long nowNanos) {
    ConfirmationLink link = links.get(nodeId);
    return link != null && link.isAnswering(nowNanos, getLateNanos());
  }

  /** Takes a peer's answer. A link that closes declines its proofs. */
  void handleAnswer(Proof proof, int nodeId, boolean isConfirmed) {
    proof.recordAnswer(nodeId, isConfirmed);
    if (!proof.isFinished() && !proof.hasEnoughPeers()) {
      askPeers(proof, loop.getNanoTime(), /* asksAll= */ true);
      if (proof.hasEnoughPeers()) {
        sendTask.request();
      } else {
        proof.fail();
      }
    }
  }

  void requestRound() {
    sendTask.request();
  }

  /** Returns null if the node is not known. */
  @Nullable Connection connect(int nodeId, ConnectionListener listener) {
    ClusterMetadata metadata = node.metadata().get();
    NodeInfo peer = metadata.findNode(nodeId);
    if (peer == null) {
      return null;
    }
    int endpoint = Network.FIRST_CLIENT_ENDPOINT + threadIndex;
    Connection connection =
        node.environment().getNetwork().connect(loop, peer.address(), endpoint, listener);
    connection.send(new PeerHello(metadata.clusterId(), node.self(), nodeId, threadIndex).encode());
    return connection;
  }

  /** Unless it {@code asksAll}, it stops at a quorum and skips the peers that are slow or late. */
  private void askPeers(Proof proof, long nowNanos, boolean asksAll) {
    int[] peerIds = proof.leadership.peerIds();
    for (int i = 0; i < peerIds.length; i++) {
      // Spare links are opened and kept too, since they are needed without warning.
      ConfirmationLink link = useLink(peerIds[i]);
      if (proof.canAsk(i)
          && (asksAll
              ? link.isAnswering(nowNanos, TIMEOUT_NANOS)
              : !proof.hasEnoughPeers() && isPreferred(link, nowNanos))) {
        proof.recordAsked(i);
        link.addProof(proof);
      }
    }
  }

  /**
   * Returns how long after its lookup a peer's terms are worth waiting for. If its link is slow,
   * that is only the time in which another peer answers a round.
   */
  long getMaxWaitNanos(int nodeId) {
    ConfirmationLink link = links.get(nodeId);
    return link != null && isSlow(link) ? medianRoundTripNanos : getLateNanos();
  }

  private boolean isSlow(ConfirmationLink link) {
    return link.getRoundTripNanos() > 2 * medianRoundTripNanos + SLOW_MARGIN_NANOS;
  }

  private boolean isPreferred(ConfirmationLink link, long nowNanos) {
    return link.isAnswering(nowNanos, getLateNanos()) && !isSlow(link);
  }

  long getLateNanos() {
    return Math.max(MIN_LATE_NANOS, 3 * medianRoundTripNanos);
  }

  private ConfirmationLink useLink(int nodeId) {
    ConfirmationLink link = links.get(nodeId);
    if (link == null) {
      link = new ConfirmationLink(this, loop, nodeId);
      links.put(nodeId, link);
      scheduleTick();
    }
    link.markUsed();
    return link;
  }

  private void sendRounds() {
    newestProofs.clear();
    // Further rounds wait for an answer, so their rate adapts. A slow network gets only one.
    int maxRoundCount = medianRoundTripNanos >= MIN_SLOW_ROUND_TRIP_NANOS ? 1 : 2;
    for (ConfirmationLink link : links.values()) {
      link.flush(maxRoundCount);
    }
    scheduleLateCheck();
  }

  /** Must follow {@link #startDeferredProof}, whose proof may be finished by then. */
  void scheduleLateCheck() {
    while (!timelyProofs.isEmpty() && timelyProofs.getFirst().isFinished()) {
      timelyProofs.remove();
    }
    if (!lateCheckScheduled && !timelyProofs.isEmpty()) {
      lateCheckScheduled = true;
      loop.schedule(
          timelyProofs.getFirst().startNanos + getLateNanos() - loop.getNanoTime(),
          () -> {
            lateCheckScheduled = false;
            if (checkLateness()) {
              sendRounds();
            }
            scheduleLateCheck();
          });
    }
  }

  /** Gives the late proofs to their spare peers, and returns whether there was one. */
  private boolean checkLateness() {
    long nowNanos = loop.getNanoTime();
    boolean hasLateProof = false;
    for (Proof proof = timelyProofs.peek(); proof != null; proof = timelyProofs.peek()) {
      if (!proof.isFinished()) {
        if (nowNanos - proof.startNanos < getLateNanos()) {
          break;
        }
        askPeers(proof, nowNanos, /* asksAll= */ true);
        if (!proof.hasEnoughPeers()) {
          proof.fail();
        }
        lateProofs.add(proof);
        hasLateProof = true;
      }
      timelyProofs.remove();
    }
    return hasLateProof;
  }

  private void scheduleTick() {
    if (!ticking && !(links.isEmpty() && lateProofs.isEmpty())) {
      ticking = true;
      loop.schedule(ConfirmationLink.TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    long nowNanos = loop.getNanoTime();
    while (!lateProofs.isEmpty()
        && (lateProofs.getFirst().isFinished()
            || nowNanos - lateProofs.getFirst().startNanos >= TIMEOUT_NANOS)) {
      lateProofs.remove().fail();
    }
    // A link that closes makes its proofs open others.
    List.copyOf(links.values()).forEach(ConfirmationLink::tick);
    links.values().removeIf(ConfirmationLink::isRetired);
    long[] roundTrips =
        links.values().stream()
            .mapToLong(ConfirmationLink::getRoundTripNanos)
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    medianRoundTripNanos = roundTrips.length == 0 ? 0 : roundTrips[(roundTrips.length - 1) / 2];
    scheduleTick();
  }
}
