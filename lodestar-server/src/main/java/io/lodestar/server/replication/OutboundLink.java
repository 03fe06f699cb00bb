package io.lodestar.server.replication;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.LatencyEstimate;
import io.lodestar.raft.Message;
import io.lodestar.raft.MessageCodec;
import io.lodestar.raft.RaftOptions;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This shard's two connections to one peer shard, which fail together. One carries the Raft
 * messages of all groups, and the replies to appends. The other carries heartbeats, which announce
 * the groups that this shard leads and confirm its leadership for reads, and so never wait behind
 * entries. Their replies tell whether the messages arrive, and whether the peer can answer them.
 */
final class OutboundLink implements ConnectionListener {
  private static final Logger logger = LoggerFactory.getLogger(OutboundLink.class);

  /**
   * Further confirmation rounds wait for an answer, so their rate adapts to the round trip. A slow
   * network gets only one.
   */
  private static final int MAX_UNANSWERED_ROUNDS = 2;

  /** A link that announces nothing is closed after this many election timeouts without use. */
  private static final int IDLE_TIMEOUTS = 60;

  private record Connections(Connection heartbeats, MessageSender messages) {}

  private record Round(long startNanos, int confirmationCount, long sentFrameCount) {}

  private final Peers peers;
  private final RaftOptions options;
  private final NodeInfo node;
  private final int endpoint;
  private final ByteWriter heartbeatFrame = new ByteWriter();
  private final ByteReader reader = new ByteReader();
  private final ArrayDeque<Round> unansweredRounds = new ArrayDeque<>();
  private final LatencyEstimate roundTrip = new LatencyEstimate();
  private final LinkDelay delay;
  private final SpeedVote vote = new SpeedVote();

  // Each maps a group id to a term. A change to term 0 withdraws an announcement.
  private final Long2LongMap ledGroups = new Long2LongLinkedOpenHashMap();
  private final Long2LongMap unsentChanges = new Long2LongLinkedOpenHashMap();
  private final Long2LongMap unsentConfirmations = new Long2LongLinkedOpenHashMap();

  private @Nullable Connections connections;

  /** A new link counts as reachable until it fails. */
  private boolean reachable = true;

  /** False while the peer reports that its own link to this shard is down. */
  private boolean peerCanAcknowledge = true;

  /** True from a stall of the message connection until a new one has delivered a long frame. */
  private boolean awaitingPadding;

  private long deliveredByteCount;
  private int ticksSinceDelivery;

  // The same for the replies that return on the message connection.
  private long replyFrameCount;
  private long replyByteCount;
  private int ticksSinceReply;

  private int peerLeaderCount;
  private boolean confirmationNeeded;
  private int ticksSinceAnswer;

  /** Unlike {@link #ticksSinceAnswer}, it continues across connections. */
  private int silentTicks;

  private int ticksSinceHeartbeat;
  private int ticksSinceUse;

  OutboundLink(Peers peers, RaftOptions options, NodeInfo node, int endpoint) {
    this.peers = peers;
    this.options = options;
    this.node = node;
    this.endpoint = endpoint;
    delay = new LinkDelay(peers.getNanoTime());
  }

  int getNodeId() {
    return node.id();
  }

  LinkDelay getDelay() {
    return delay;
  }

  SpeedVote getVote() {
    return vote;
  }

  boolean isReachable() {
    return isConnected() && peerCanAcknowledge;
  }

  /** Returns whether messages reach the peer, whether or not it can answer them. */
  boolean isConnected() {
    ticksSinceUse = 0;
    return reachable;
  }

  int getPeerLeaderCount() {
    return peerLeaderCount;
  }

  boolean isSilent() {
    return silentTicks > options.electionTicks();
  }

  /** Returns 0 unless the link is answering. */
  long getRoundTripNanos() {
    return reachable ? roundTrip.getNanos() : 0;
  }

  boolean isWritable() {
    return reachable && connections != null && connections.messages.getConnection().isWritable();
  }

  boolean isIdle() {
    return ledGroups.isEmpty() && ticksSinceUse > IDLE_TIMEOUTS * options.electionTicks();
  }

  void connectIfDisconnected() {
    if (connections != null) {
      return;
    }
    ByteWriter hello = peers.createHello(node).encode();
    connections =
        new Connections(
            peers.connect(node, endpoint, this),
            new MessageSender(peers.connect(node, endpoint, this)));
    connections.heartbeats.send(hello);
    connections.messages.getConnection().send(hello);
    if (awaitingPadding) {
      connections.messages.sendPadding();
    }
    replyFrameCount = 0;
    replyByteCount = 0;
    ticksSinceReply = 0;
    deliveredByteCount = 0;
    ticksSinceDelivery = 0;

    ticksSinceAnswer = 0;
    unsentChanges.clear();
    if (!awaitingPadding) {
      unsentChanges.putAll(ledGroups);
    }
    sendHeartbeat();
  }

  void addMessage(long groupId, Message message) {
    ticksSinceUse = 0;
    if (connections != null) {
      connections.messages.addMessage(groupId, message);
    }
  }

  /** Returns the sender of the message connection, or null while that is closed. */
  @Nullable MessageSender findMessageSender() {
    return connections == null ? null : connections.messages;
  }

  void flushMessages(RetentionLimit retention) {
    if (connections != null) {
      MessageSender messages = connections.messages;
      messages.flushMessages();
      messages.trimBuffer(retention);
    }
  }

  /** Announces that this shard leads a group in {@code term}, or no longer does if it is 0. */
  void announce(long groupId, long term) {
    long previousTerm = term == 0 ? ledGroups.remove(groupId) : ledGroups.put(groupId, term);
    if (previousTerm != term && !awaitingPadding) {
      unsentChanges.put(groupId, term);
    }
  }

  void addConfirmation(long groupId, long term, boolean isSpare) {
    if (connections != null) {
      unsentConfirmations.put(groupId, term);
      confirmationNeeded |= !isSpare;
    }
    if (!isSpare && (connections == null || !reachable)) {
      peers.getHeartbeats().requestSpareConfirmations();
    }
  }

  /** Makes the next {@link #flushHeartbeat} send the spare confirmations too. */
  void promoteSpareConfirmations() {
    confirmationNeeded = !unsentConfirmations.isEmpty();
  }

  /** Returns how long the oldest confirmation has been unanswered, or -1 if none is. */
  long getConfirmationAgeNanos(long nowNanos) {
    for (Round round : unansweredRounds) {
      if (round.confirmationCount() > 0 || confirmationNeeded) {
        return nowNanos - round.startNanos();
      }
    }
    return -1;
  }

  void flushHeartbeat() {
    if (!unsentChanges.isEmpty()
        || (confirmationNeeded
            && unansweredRounds.size() < (peers.isNetworkSlow() ? 1 : MAX_UNANSWERED_ROUNDS))) {
      sendHeartbeat();
    }
  }

  void tick() {
    ticksSinceUse++;
    ticksSinceAnswer++;
    silentTicks++;
    ticksSinceDelivery++;
    ticksSinceReply++;
    if (!reachable && connections != null && connections.heartbeats.isTlsHandshakePending()) {
      // The peer cannot answer yet. A timeout soon after the handshake would waste it, and each new
      // one takes CPU time from a peer that is already slow.
      ticksSinceAnswer = 0;
    }
    if (connections == null) {
      if (ticksSinceAnswer >= options.retryTicks()) {
        connectIfDisconnected();
      }
    } else if (ticksSinceAnswer > options.electionTicks()) {
      if (reachable && !unansweredRounds.isEmpty()) {
        long nowNanos = peers.getNanoTime();
        delay.addSample(nowNanos, nowNanos - unansweredRounds.getFirst().startNanos());
      }
      fail("it does not answer heartbeats");
    } else if (++ticksSinceHeartbeat >= options.retryTicks()) {
      sendHeartbeat();
    }
  }

  void close() {
    Connections closing = connections;
    connections = null;
    unsentConfirmations.clear();
    unansweredRounds.clear();
    confirmationNeeded = false;
    if (closing != null) {
      closing.heartbeats.close();
      closing.messages.getConnection().close();
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (!isCurrent(connection)) {
      return;
    }
    reader.wrap(frame, 0, frame.length);
    int type = reader.readByte();
    if (type == FrameType.PEER_MESSAGES) {
      replyFrameCount++;
      while (reader.hasRemaining()) {
        peers
            .getListener()
            .onMessage(node.id(), reader.readVarLong(), MessageCodec.readMessage(reader), null);
      }
      return;
    }
    if (type != FrameType.PEER_HEARTBEAT_REPLY) {
      throw new MalformedDataException("frame type=" + type + " is not a reply");
    }
    long round = reader.readVarLong();
    Round answered = unansweredRounds.poll();
    if (answered == null) {
      throw new MalformedDataException("a reply to round=" + round + " answers no heartbeat");
    }
    long nowNanos = peers.getNanoTime();
    delay.addSample(nowNanos, nowNanos - answered.startNanos());
    if (unansweredRounds.isEmpty()) {
      roundTrip.addSample(nowNanos - answered.startNanos());
    }
    ticksSinceAnswer = 0;
    if (!readDeliveryReport(answered)) {
      return;
    }
    int confirmedCount = 0;
    for (; reader.hasRemaining(); confirmedCount++) {
      peers
          .getListener()
          .onLeadershipConfirmed(node.id(), reader.readVarLong(), reader.readVarLong(), round);
    }
    if (confirmedCount < answered.confirmationCount()) {
      peers.getHeartbeats().requestSpareConfirmations();
    } else if (confirmationNeeded) {
      peers.getHeartbeats().requestHeartbeats();
    }
  }

  @Override
  public void onWritable(Connection connection) {
    if (isCurrent(connection)) {
      peers.getListener().onPeerWritable();
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    if (isCurrent(connection)) {
      fail(cause == null ? "it closed the connection" : cause.toString());
    }
  }

  /** Reads what the peer has received, and returns whether the message connection works. */
  private boolean readDeliveryReport(Round answered) {
    long frameCount = reader.readVarLong();
    long byteCount = reader.readVarLong();
    if (!checkReplies(reader.readVarLong())) {
      fail("it answers heartbeats, but its replies to messages do not arrive");
      return false;
    }
    boolean canAcknowledge = reader.readByte() != 0;
    peerLeaderCount = reader.readVarInt();
    if (frameCount >= answered.sentFrameCount()
        || byteCount != deliveredByteCount
        || requireNonNull(connections).messages.getConnection().isTlsHandshakePending()) {
      deliveredByteCount = byteCount;
      ticksSinceDelivery = 0;
    } else if (ticksSinceDelivery > options.electionTicks() + options.retryTicks()) {
      awaitingPadding = true;
      fail("it answers heartbeats, but receives no messages");
      return false;
    }
    if (awaitingPadding) {
      if (frameCount == 0) {
        return false;
      }
      awaitingPadding = false;
      unsentChanges.putAll(ledGroups);
      peers.getHeartbeats().requestHeartbeats();
    }
    silentTicks = 0;
    if (!reachable || canAcknowledge != peerCanAcknowledge) {
      reachable = true;
      peerCanAcknowledge = canAcknowledge;
      logger.info(
          "Node {} endpoint {} is {}",
          node.id(),
          endpoint,
          canAcknowledge ? "reachable" : "unreachable: it cannot connect to this node");
      peers.getListener().onPeerReset(node.id());
    }
    return true;
  }

  /** Returns false once no byte of the peer's pending replies has arrived for a timeout. */
  private boolean checkReplies(long sentFrameCount) {
    long byteCount = requireNonNull(connections).messages.getConnection().getReceivedByteCount();
    if (replyFrameCount >= sentFrameCount || byteCount != replyByteCount) {
      replyByteCount = byteCount;
      ticksSinceReply = 0;
    }
    return ticksSinceReply <= options.electionTicks() + options.retryTicks();
  }

  private boolean isCurrent(Connection connection) {
    return connections != null
        && (connection.equals(connections.heartbeats)
            || connection.equals(connections.messages.getConnection()));
  }

  private void fail(String reason) {
    close();
    peers.getHeartbeats().requestSpareConfirmations();
    ticksSinceAnswer = 0;
    if (reachable) {
      reachable = false;
      logger.info("Node {} endpoint {} is unreachable: {}", node.id(), endpoint, reason);
      peers.getListener().onPeerReset(node.id());
    }
  }

  private void sendHeartbeat() {
    if (connections == null) {
      return;
    }
    heartbeatFrame.clear();
    heartbeatFrame.writeByte(FrameType.PEER_HEARTBEAT);
    heartbeatFrame.writeVarLong(peers.startRound());
    heartbeatFrame.writeVarLong(peers.getListener().getSyncNanos());
    heartbeatFrame.writeByte(vote.getVote().code);
    unansweredRounds.add(
        new Round(
            peers.getNanoTime(),
            unsentConfirmations.size(),
            connections.messages.getSentFrameCount()));
    confirmationNeeded = false;
    drainTerms(unsentChanges);
    drainTerms(unsentConfirmations);
    connections.heartbeats.send(heartbeatFrame);

    ticksSinceHeartbeat = 0;
  }

  private void drainTerms(Long2LongMap terms) {
    heartbeatFrame.writeVarInt(terms.size());
    for (Long2LongMap.Entry entry : terms.long2LongEntrySet()) {
      heartbeatFrame.writeVarLong(entry.getLongKey());
      heartbeatFrame.writeVarLong(entry.getLongValue());
    }
    terms.clear();
  }
}
