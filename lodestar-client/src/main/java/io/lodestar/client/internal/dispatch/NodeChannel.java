package io.lodestar.client.internal.dispatch;

import io.lodestar.client.LeadershipProof;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A connection to a network thread of a node. The links to all of its shards share the packets. */
final class NodeChannel implements ConnectionListener {
  private final EventLoop loop;
  private final Connection connection;
  private final @Nullable ConfirmationRequester requester;
  private final ShardSwitch shardSwitch = new ShardSwitch();
  private final List<ShardLink> links = new CopyOnWriteArrayList<>();
  private int receivingShard;
  private long lastFrameNanos;
  private long lastWriteNanos;
  private boolean closed;

  NodeChannel(Dispatcher dispatcher, Network network, Address address, int endpoint) {
    loop = dispatcher.getLoop();
    lastFrameNanos = loop.getNanoTime();
    connection = network.connect(loop, address, endpoint, this);
    requester =
        dispatcher.getConfig().leadershipProof() == LeadershipProof.THREE_HOP
            ? new ConfirmationRequester(dispatcher, connection)
            : null;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns for how long no shard has sent anything. */
  long getSilenceNanos() {
    return loop.getNanoTime() - lastFrameNanos;
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  void addLink(ShardLink link) {

    links.add(link);
  }

  /** Disconnects all links, since the node keeps a shard's credit as long as the connection. */
  void close(String reason) {
    if (!closed) {
      closed = true;
      connection.close();
      links.forEach(link -> link.handleClose(reason));
      links.clear();
    }
  }

  /** Returns the connection, on which the frames that are sent next go to {@code shard}. */
  Connection selectShard(int shard) {
    shardSwitch.selectShard(connection, shard);
    return connection;
  }

  /** Sends a frame that belongs to no shard. */
  void sendFrame(ByteWriter frame) {
    connection.send(frame);
  }

  /** Precedes a lookup frame. {@code queues} have key lookups in it. */
  void requestConfirmations(List<LookupQueue> queues) {
    if (requester != null && !queues.isEmpty()) {
      requester.requestConfirmations(queues);
    }
  }

  int countAwaitedWrites() {
    int writeCount = 0;
    for (int i = 0; i < links.size(); i++) {
      writeCount += links.get(i).getAwaitedWriteCount();
    }
    return writeCount;
  }

  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  void recordSentWrites() {
    lastWriteNanos = loop.getNanoTime();
  }

  /** Lets the waiting writes of all links share the packet that one of them is sending. */
  void flushWaitingWrites() {
    links.forEach(ShardLink::flushIfCoalescing);
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    if (frame[0] == FrameType.SHARD_SWITCH) {
      receivingShard = ShardSwitch.readShard(frame);
      return;
    }
    if (frame[0] == FrameType.CONFIRMATION_ADDRESS && requester != null) {
      requester.handleAddress(frame);
      return;
    }
    lastFrameNanos = loop.getNanoTime();
    for (ShardLink link : links) {
      if (link.getShard() == receivingShard) {
        link.handleFrame(frame);
      }
    }
  }

  @Override
  public void onWritable(Connection source) {
    links.forEach(ShardLink::requestFlush);
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    close(cause == null ? "the connection was closed" : String.valueOf(cause.getMessage()));
  }
}
