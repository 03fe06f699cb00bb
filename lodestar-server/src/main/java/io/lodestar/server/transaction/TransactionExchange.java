package io.lodestar.server.transaction;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionMessageCodec;
import io.lodestar.server.bucket.transaction.TransactionRouter;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.FrameHandler;
import io.lodestar.server.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Routes the transaction messages of one shard's leaders, and delivers those of other shards. It
 * repeats nothing but a redirected message. Used on the shard's loop.
 */
public final class TransactionExchange implements TransactionRouter, FrameHandler {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int TICKS_PER_CLEANUP = 100;

  /** Enough to ask two other hosts. During an election the sender's repetition takes over. */
  private static final int MAX_HOP_COUNT = 2;

  private static final int MAX_UNROUTED_COUNT = 10_000;
  private static final byte[] EMPTY_ANSWER = {FrameType.TRANSACTION_ANSWER};

  private static final class Sender {
    final int nodeId;
    long answeredByteCount;

    Sender(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private record LocalMessage(TransactionMessage message, int hopCount) {}

  private final NodeContext node;
  private final Shard shard;
  private final EventLoop loop;
  private final LeaderCache locator;

  /** By node id in the high half, and shard index in the low half. */
  private final Long2ObjectMap<TransactionLink> links = new Long2ObjectLinkedOpenHashMap<>();

  private final Map<Connection, Sender> senders = new LinkedHashMap<>();
  private List<LocalMessage> localMessages = new ArrayList<>();

  /** They wait for the placement of their buckets. */
  private final List<TransactionMessage> unroutedMessages = new ArrayList<>(0);

  private boolean isTickScheduled;
  private long tickCount;

  private TransactionExchange(NodeContext node, Shard shard, PlacementFetcher fetcher) {
    this.node = node;
    this.shard = shard;
    loop = shard.getLoop();
    locator = new LeaderCache(node, shard, fetcher, this::sendUnroutedMessages);
  }

  /** Runs on the shard's loop, before any bucket opens. */
  public static void attachShard(NodeContext node, Shard shard, PlacementFetcher fetcher) {
    var exchange = new TransactionExchange(node, shard, fetcher);
    shard.getTransactions().setRouter(exchange);
    shard.addFrameHandler(exchange, FrameType.TRANSACTION_HELLO, FrameType.TRANSACTION_MESSAGES);
  }

  @Override
  public ClusterMetadata getMetadata() {
    return node.metadata().get();
  }

  @Override
  public void sendMessage(TransactionMessage message) {
    int nodeId = selectNode(message.getTargetGroupId());
    if (nodeId != NodeInfo.NO_NODE) {
      sendToNode(nodeId, message, 0);
    } else if (getMetadata().partial() && unroutedMessages.size() < MAX_UNROUTED_COUNT) {
      unroutedMessages.add(message);
    }
  }

  @Override
  public void repeatMessage(TransactionMessage message) {
    int nodeId = selectNode(message.getTargetGroupId());
    TransactionLink link = findLink(nodeId, message.getTargetGroupId());
    if (link == null || !link.isCongested()) {
      sendToNode(nodeId, message, 0);
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (frame[0] == FrameType.TRANSACTION_HELLO) {
      acceptHello(connection, TransactionHello.decode(frame));
      return;
    }
    Sender sender = senders.get(connection);
    if (sender == null || getMetadata().hasNodeLeft(sender.nodeId)) {
      throw new MalformedDataException(
          "only a member of the cluster may send transaction messages");
    }
    var input = new ByteReader(frame, 1, frame.length - 1);
    ByteWriter redirects = null;
    while (input.hasRemaining()) {
      int hopCount = input.readVarInt();
      TransactionMessage message = TransactionMessageCodec.readMessage(input);
      if (!tryDeliver(sender.nodeId, message)) {
        if (redirects == null) {
          redirects = new ByteWriter();
          redirects.writeByte(FrameType.TRANSACTION_ANSWER);
        }
        redirects.writeVarInt(locator.findKnownLeader(message.getTargetGroupId()));
        redirects.writeVarInt(hopCount);
        TransactionMessageCodec.writeMessage(redirects, message);
      }
    }
    if (redirects != null && connection.isWritable()) {
      connection.send(redirects);
    }
  }

  @Override
  public void onClose(Connection connection) {
    senders.remove(connection);
  }

  private void acceptHello(Connection connection, TransactionHello hello) {
    if (!connection.getCaller().isNode()
        || !hello.clusterId().equals(getMetadata().clusterId())
        || hello.targetId() != node.self().id()) {
      throw new MalformedDataException(
          "%s is not from a member of cluster %s to its node %d"
              .formatted(hello, getMetadata().clusterId(), node.self().id()));
    }
    senders.put(connection, new Sender(hello.senderId()));
    scheduleTick();
  }

  private boolean tryDeliver(int senderId, TransactionMessage message) {
    // Only leaders send, so the answer goes back to that node.
    locator.setLeader(message.getSourceGroupId(), senderId);
    Bucket bucket = shard.findBucket(message.getTargetGroupId());
    return bucket != null && bucket.tryHandleTransactionMessage(message);
  }

  private int selectNode(long groupId) {
    int nodeId = locator.findKnownLeader(groupId);
    if (nodeId != NodeInfo.NO_NODE) {
      return nodeId;
    }
    nodeId = locator.guessLeader(groupId);
    TransactionLink link = findLink(nodeId, groupId);
    boolean isSuspect = link != null ? link.isSuspect() : nodeId != node.self().id();
    return isSuspect ? locator.selectNextHost(groupId, nodeId) : nodeId;
  }

  private void sendToNode(int nodeId, TransactionMessage message, int hopCount) {
    TransactionLink link = findLink(nodeId, message.getTargetGroupId());
    if (link != null) {
      link.addMessage(message, hopCount);
    } else if (nodeId == node.self().id()) {
      if (localMessages.isEmpty()) {
        loop.executeBeforeFlush(this::deliverLocalMessages);
      }
      localMessages.add(new LocalMessage(message, hopCount));
    }
  }

  /** Returns null for this shard itself, and for an unknown node. */
  private @Nullable TransactionLink findLink(int nodeId, long groupId) {
    NodeInfo peer = getMetadata().findNode(nodeId);
    if (peer == null || shard.isClosed()) {
      return null;
    }
    int shardIndex = GroupIds.getShard(groupId, peer.shardCount());
    if (nodeId == node.self().id() && shardIndex == shard.getShardIndex()) {
      return null;
    }
    long linkId = (long) nodeId << Integer.SIZE | shardIndex;
    TransactionLink link = links.get(linkId);
    if (link == null) {
      link = new TransactionLink(node, loop, peer, shardIndex, this::redirectMessage);
      links.put(linkId, link);
      scheduleTick();
    }
    return link;
  }

  private void deliverLocalMessages() {
    List<LocalMessage> delivered = localMessages;
    localMessages = new ArrayList<>();
    for (LocalMessage local : delivered) {
      TransactionMessage message = local.message();
      if (!tryDeliver(node.self().id(), message)) {
        int leaderId = locator.findKnownLeader(message.getTargetGroupId());
        redirectMessage(node.self().id(), leaderId, local.hopCount(), message);
      }
    }
  }

  private void redirectMessage(int nodeId, int leaderId, int hopCount, TransactionMessage message) {
    long groupId = message.getTargetGroupId();
    if (leaderId == NodeInfo.NO_NODE) {
      leaderId = locator.selectNextHost(groupId, nodeId);
    }
    locator.setLeader(groupId, leaderId);
    if (hopCount < MAX_HOP_COUNT && leaderId != nodeId) {
      sendToNode(leaderId, message, hopCount + 1);
    }
  }

  private void sendUnroutedMessages() {
    List<TransactionMessage> messages = List.copyOf(unroutedMessages);
    unroutedMessages.clear();
    messages.forEach(this::repeatMessage);
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    isTickScheduled = false;
    if (shard.isClosed()) {
      links.values().forEach(TransactionLink::close);
      return;
    }
    long nowNanos = loop.getNanoTime();
    links.values().removeIf(link -> !link.tick(nowNanos));
    senders.forEach(
        (connection, sender) -> {
          // The count includes incomplete frames, so a slow connection is no silent one.
          long byteCount = connection.getReceivedByteCount();
          if (byteCount != sender.answeredByteCount && connection.isWritable()) {
            sender.answeredByteCount = byteCount;
            connection.send(EMPTY_ANSWER, 0, EMPTY_ANSWER.length);
          }
        });
    if (++tickCount % TICKS_PER_CLEANUP == 0) {
      locator.forgetRemovedTables();
    }
    if (!links.isEmpty() || !senders.isEmpty()) {
      scheduleTick();
    }
  }
}
