package io.lodestar.server.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.raft.Message;
import io.lodestar.raft.MessageCodec;
import io.lodestar.storage.wal.EntryCodec;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a peer shard's {@link OutboundLink}. The peer's announcements last as long
 * as the link, so a reset or silent connection withdraws all of its leaderships at once.
 */
final class InboundLink {
  private final int nodeId;
  private final Peers peers;
  private final PeerListener listener;
  private final List<Connection> connections = new ArrayList<>(2);
  private final Long2LongMap ledGroups = new Long2LongLinkedOpenHashMap();
  private final ByteWriter reply = new ByteWriter();
  private final List<byte[]> fragments = new ArrayList<>(0);
  private @Nullable MessageSender replies;
  private @Nullable EntryCodec codec;
  private long messageFrameCount;
  private SlowPeerDetector.Vote vote = SlowPeerDetector.Vote.NONE;
  private int silentTicks;
  private boolean closed;

  InboundLink(int nodeId, Peers peers) {
    this.nodeId = nodeId;
    this.peers = peers;
    listener = peers.getListener();
  }

  int getNodeId() {
    return nodeId;
  }

  SlowPeerDetector.Vote getVote() {
    return vote;
  }

  boolean isClosed() {
    return closed;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
  }

  /** Returns the term in which the peer says that it leads the group, or 0. */
  long getAnnouncedTerm(long groupId) {
    return ledGroups.get(groupId);
  }

  void onFrame(Connection connection, int type, ByteReader in) {
    if (closed) {
      return;
    }
    switch (type) {
      case FrameType.PEER_MESSAGES -> {
        messageFrameCount++;
        if (replies == null) {
          replies = new MessageSender(connection);
        }
        ByteReader messages = fragments.isEmpty() ? in : joinFragments(in);
        while (messages.hasRemaining()) {
          listener.onMessage(
              nodeId, messages.readVarLong(), MessageCodec.readMessage(messages, codec), this);
        }
      }
      case FrameType.PEER_CODEC -> codec = EntryCodec.read(in);
      case FrameType.PEER_PADDING -> messageFrameCount++;
      case FrameType.PEER_FRAGMENT -> addFragment(in);
      case FrameType.PEER_HEARTBEAT -> answerHeartbeat(connection, in);
      default -> throw new MalformedDataException("frame type=" + type + " is not a peer frame");
    }
  }

  /** Queues a reply to a message that has arrived on this link. */
  void addReply(long groupId, Message message) {
    requireNonNull(replies).addMessage(groupId, message);
  }

  void flushReplies() {
    if (replies != null) {
      replies.flushMessages();
    }
  }

  void tick(int timeoutTicks) {
    if (++silentTicks > timeoutTicks) {
      close();
    }
  }

  void close() {
    if (closed) {
      return;
    }
    closed = true;
    connections.forEach(Connection::close);
    var withdrawn = new Long2LongLinkedOpenHashMap(ledGroups);
    ledGroups.clear();
    for (Long2LongMap.Entry entry : withdrawn.long2LongEntrySet()) {
      listener.onLeaderWithdrawn(nodeId, entry.getLongKey(), entry.getLongValue());
    }
  }

  private void addFragment(ByteReader in) {
    if (fragments.stream().mapToLong(fragment -> fragment.length).sum()
        > Replica.MAX_SNAPSHOT_BYTES) {
      throw new MalformedDataException(
          "the fragments of a frame exceed " + Replica.MAX_SNAPSHOT_BYTES + " bytes");
    }
    fragments.add(in.readBytes(in.getRemaining()));
  }

  private ByteReader joinFragments(ByteReader last) {
    addFragment(last);
    var joined = new ByteReader(Bytes.concat(fragments.toArray(byte[][]::new)));
    fragments.clear();
    return joined;
  }

  /** Includes incomplete frames, so that a slow connection differs from a stalled one. */
  private long countMessageBytes(Connection heartbeats) {
    long byteCount = 0;
    for (Connection connection : connections) {
      byteCount += connection.equals(heartbeats) ? 0 : connection.getReceivedByteCount();
    }
    return byteCount;
  }

  /** Acknowledgments travel on this shard's own link to a leader, which this call keeps open. */
  private boolean canAcknowledge() {
    OutboundLink link =
        ledGroups.isEmpty()
            ? null
            : peers.getLink(nodeId, ledGroups.keySet().iterator().nextLong());
    return link == null || link.isConnected() || !link.isSilent();
  }

  private void answerHeartbeat(Connection connection, ByteReader in) {
    silentTicks = 0;
    reply.clear();
    reply.writeByte(FrameType.PEER_HEARTBEAT_REPLY);
    reply.writeVarLong(in.readVarLong());
    reply.writeVarLong(messageFrameCount);
    reply.writeVarLong(countMessageBytes(connection));
    reply.writeVarLong(replies == null ? 0 : replies.getSentFrameCount());
    reply.writeByte(canAcknowledge() ? 1 : 0);
    reply.writeVarInt(listener.estimateLeaderCount());
    listener.onSyncTimeReported(nodeId, in.readVarLong());
    vote = SlowPeerDetector.Vote.decode(in.readByte());
    for (int remaining = in.readCount(); remaining > 0; remaining--) {
      long groupId = in.readVarLong();
      long term = in.readVarLong();
      if (term == 0) {
        listener.onLeaderWithdrawn(nodeId, groupId, ledGroups.remove(groupId));
      } else {
        ledGroups.put(groupId, term);
        listener.onLeaderAnnounced(nodeId, groupId, term);
      }
    }
    for (int remaining = in.readCount(); remaining > 0; remaining--) {
      long groupId = in.readVarLong();
      long term = in.readVarLong();
      if (listener.confirmsLeader(groupId, term)) {
        reply.writeVarLong(groupId);
        reply.writeVarLong(term);
      }
    }
    connection.send(reply);
  }
}
