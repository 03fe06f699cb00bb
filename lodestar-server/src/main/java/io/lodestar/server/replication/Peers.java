package io.lodestar.server.replication;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.raft.RaftOptions;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The links between this shard and its peer shards, opened on first use. */
final class Peers {
  /** A link is slow if its round trip exceeds twice the median by this much. */
  private static final long SLOW_MARGIN_NANOS = 100_000;

  private static final long MIN_SLOW_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** For the frame buffers of all outbound links together. */
  private static final int MAX_IDLE_FRAME_BYTES = 8 << 20;

  /** A node and the link to each of its shards. */
  private record PeerNode(NodeInfo info, @Nullable OutboundLink[] links) {}

  private final Network network;
  private final EventLoop loop;
  private final ShardIdentity identity;
  private final IntFunction<@Nullable NodeInfo> directory;
  private final RaftOptions options;
  private final PeerListener listener;
  private final HeartbeatPacer heartbeats;
  private final Int2ObjectMap<PeerNode> nodes = new Int2ObjectLinkedOpenHashMap<>();
  private final List<OutboundLink> outboundLinks = new ArrayList<>();
  private final Long2ObjectMap<InboundLink> inboundLinks = new Long2ObjectLinkedOpenHashMap<>();

  /** How nodes have described themselves, for those that the directory does not know yet. */
  private final Int2ObjectMap<NodeInfo> handshakeNodes = new Int2ObjectOpenHashMap<>();

  private long medianRoundTripNanos;
  private boolean hasSlowLink;
  private volatile Set<Integer> lostNodes = Set.of();
  private long lastRound;
  private boolean closed;

  Peers(
      Network network,
      EventLoop loop,
      ShardIdentity identity,
      IntFunction<@Nullable NodeInfo> directory,
      ReplicationOptions options,
      PeerListener listener) {
    this.network = network;
    this.loop = loop;
    this.identity = identity;
    this.directory = directory;
    this.options = options.raft();
    this.listener = listener;
    heartbeats = new HeartbeatPacer(loop, options.confirmationIntervalNanos(), outboundLinks, this);
  }

  PeerListener getListener() {
    return listener;
  }

  Set<Integer> getLostNodes() {
    return lostNodes;
  }

  /** Returns the link to the shard of a node that hosts a group, or null if there can be none. */
  @Nullable OutboundLink getLink(int nodeId, long groupId) {
    PeerNode node = nodes.get(nodeId);
    if (node == null) {
      NodeInfo info = findNode(nodeId);
      if (info == null) {
        return null;
      }
      node = new PeerNode(info, new OutboundLink[info.shardCount()]);
      nodes.put(nodeId, node);
    }
    boolean isControl = identity.endpoint() == Network.CONTROL_ENDPOINT;
    int shard = isControl ? 0 : GroupIds.getShard(groupId, node.links.length);
    OutboundLink link = node.links[shard];
    if (link == null) {
      link =
          new OutboundLink(this, options, node.info, isControl ? Network.CONTROL_ENDPOINT : shard);
      node.links[shard] = link;
      outboundLinks.add(link);
      link.connectIfDisconnected();
    }
    return link;
  }

  boolean isLeaderAlive(int nodeId, long groupId, long term) {
    for (InboundLink link : inboundLinks.values()) {
      if (link.getNodeId() == nodeId && link.getAnnouncedTerm(groupId) == term) {
        return true;
      }
    }
    return false;
  }

  /** Repeats the current announcements of a group, for a replica that could not act on them. */
  void replayAnnouncements(long groupId) {
    for (InboundLink link : inboundLinks.values()) {
      long term = link.getAnnouncedTerm(groupId);
      if (term != 0) {
        listener.onLeaderAnnounced(link.getNodeId(), groupId, term);
      }
    }
  }

  /** Returns the lower median of the links' round trips, which one busy peer does not raise. */
  long getRoundTripNanos() {
    return medianRoundTripNanos;
  }

  boolean hasSlowLink() {
    return hasSlowLink;
  }

  boolean isSlow(OutboundLink link) {
    return link.getRoundTripNanos() > 2 * medianRoundTripNanos + SLOW_MARGIN_NANOS;
  }

  /**
   * Returns whether the round trip is so long that packets probably cause it. See
   * journal/packet-rate.md.
   */
  boolean isNetworkSlow() {
    return getRoundTripNanos() >= MIN_SLOW_ROUND_TRIP_NANOS;
  }

  long getNanoTime() {
    return loop.getNanoTime();
  }

  long getNextRound() {
    return lastRound + 1;
  }

  long startRound() {
    return ++lastRound;
  }

  HeartbeatPacer getHeartbeats() {
    return heartbeats;
  }

  void flushMessages() {
    var retention = new RetentionLimit(MAX_IDLE_FRAME_BYTES);
    outboundLinks.forEach(link -> link.flushMessages(retention));
    inboundLinks.values().forEach(InboundLink::flushReplies);
  }

  PeerHello createHello(NodeInfo target) {
    return new PeerHello(
        identity.clusterId(), identity.node(), target.id(), loop.getRandom().nextLong());
  }

  Connection connect(NodeInfo node, int endpoint, ConnectionListener connectionListener) {
    return network.connect(loop, node.address(), endpoint, connectionListener);
  }

  ConnectionListener acceptConnection() {
    return new InboundListener();
  }

  void setLostNodes(Set<Integer> nodeIds) {
    lostNodes = Collections.unmodifiableSet(new TreeSet<>(nodeIds));
  }

  void closeLinksOfLostNodes() {
    for (InboundLink link : List.copyOf(inboundLinks.values())) {
      if (lostNodes.contains(link.getNodeId())) {
        link.close();
      }
    }
    closeOutdatedLinks();
  }

  void tick() {
    closeOutdatedLinks();
    // Listeners may open further links.
    List.copyOf(outboundLinks).forEach(OutboundLink::tick);
    inboundLinks.values().forEach(link -> link.tick(options.electionTicks()));
    inboundLinks.values().removeIf(InboundLink::isClosed);
    updateRoundTrip();
  }

  /** Votes on the peers' speed, and returns whether they find this shard slow. */
  boolean exchangeVotes(long minDelayNanos) {
    SlowPeerDetector.updateVotes(outboundLinks, minDelayNanos);
    return SlowPeerDetector.isVotedSlow(inboundLinks.values());
  }

  void close() {
    flushMessages();
    closed = true;
    closeOutdatedLinks();
    inboundLinks.values().forEach(InboundLink::close);
    inboundLinks.clear();
  }

  private void updateRoundTrip() {
    long[] roundTrips =
        outboundLinks.stream()
            .mapToLong(OutboundLink::getRoundTripNanos)
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    medianRoundTripNanos = roundTrips.length == 0 ? 0 : roundTrips[(roundTrips.length - 1) / 2];
    hasSlowLink = outboundLinks.stream().anyMatch(this::isSlow);
  }

  private @Nullable NodeInfo findNode(int nodeId) {
    if (closed || lostNodes.contains(nodeId)) {
      return null;
    }
    NodeInfo info = directory.apply(nodeId);
    return info != null ? info : handshakeNodes.get(nodeId);
  }

  /** Closes idle links, and those to nodes that have moved or are lost. */
  private void closeOutdatedLinks() {
    for (PeerNode node : List.copyOf(nodes.values())) {
      boolean outdated = !node.info.equals(findNode(node.info.id()));
      for (int shard = 0; shard < node.links.length; shard++) {
        OutboundLink link = node.links[shard];
        if (link != null && (outdated || link.isIdle())) {
          link.close();
          outboundLinks.remove(link);
          node.links[shard] = null;
        }
      }
      if (outdated) {
        nodes.remove(node.info.id());
        listener.onPeerReset(node.info.id());
      }
    }
  }

  private InboundLink acceptHello(Connection connection, PeerHello hello) {
    int nodeId = hello.sender().id();
    hello.verify(connection.getCaller(), identity.clusterId(), identity.node().id());
    if (lostNodes.contains(nodeId)) {
      throw new MalformedDataException("node " + nodeId + " has been declared lost");
    }
    handshakeNodes.put(nodeId, hello.sender());
    InboundLink link = inboundLinks.get(hello.linkId());
    if (link == null || link.isClosed()) {
      link = new InboundLink(nodeId, this);
      inboundLinks.put(hello.linkId(), link);
      reconnect(nodeId);
      listener.onPeerReset(nodeId);
    }
    link.addConnection(connection);
    return link;
  }

  /** Answers to a node that has just come back must not wait for the next connection attempt. */
  private void reconnect(int nodeId) {
    PeerNode node = nodes.get(nodeId);
    if (node != null) {
      for (OutboundLink link : node.links) {
        if (link != null) {
          link.connectIfDisconnected();
        }
      }
    }
  }

  /** Attaches a connection to its link once its first frame has named it. */
  private final class InboundListener implements ConnectionListener {
    private final ByteReader reader = new ByteReader();
    private @Nullable InboundLink link;

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      handleFrame(connection, frame, frame.length);
    }

    private void handleFrame(Connection connection, byte[] frame, int frameLength) {
      int type = reader.wrap(frame, 0, frameLength).readByte();
      if (closed) {
        connection.close();
      } else if (link != null) {
        link.onFrame(connection, type, reader);
      } else if (type == FrameType.PEER_HELLO) {
        link = acceptHello(connection, PeerHello.decode(reader));
        connection.setBorrowingReceiver(
            (buffer, length) -> handleFrame(connection, buffer, length));
      } else {
        throw new MalformedDataException("frame type=" + type + " precedes the peer hello");
      }
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {
      if (link != null) {
        link.close();
      }
    }
  }
}
