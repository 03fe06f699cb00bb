package io.lodestar.client.internal.dispatch;

import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a node, for the link to one shard or for those to several, whose requests then
 * share packets. The node serves it on the loop of its first shard, the home shard. See
 * journal/connection-per-node.md.
 */
final class NodeChannel implements ConnectionListener {
  private static final long MAX_RESPONSIVE_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final int homeShard;
  private final boolean shared;
  private final Connection connection;
  private final ShardSwitch shardSwitch;
  private final List<ShardLink> links = new CopyOnWriteArrayList<>();

  /** The node keeps a shard's credit as long as the connection, so each shard joins only once. */
  private final BitSet joinedShards = new BitSet();

  private int receivingShard;
  private long lastFrameNanos;
  private long lastWriteNanos;
  private boolean closed;

  NodeChannel(
      EventLoop loop,
      int homeShard,
      boolean isShared,
      Function<ConnectionListener, Connection> connector) {
    this.loop = loop;
    this.homeShard = homeShard;
    shared = isShared;
    receivingShard = homeShard;
    shardSwitch = new ShardSwitch(isShared ? ShardSwitch.NO_SHARD : homeShard);
    lastFrameNanos = loop.getNanoTime() - MAX_RESPONSIVE_SILENCE_NANOS;
    connection = connector.apply(this);
  }

  int getHomeShard() {
    return homeShard;
  }

  boolean isShared() {
    return shared;
  }

  boolean canAdd(int shard) {
    return !closed && !joinedShards.get(shard);
  }

  boolean isResponsive() {
    return loop.getNanoTime() - lastFrameNanos < MAX_RESPONSIVE_SILENCE_NANOS;
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  void addLink(ShardLink link) {
    joinedShards.set(link.getShard());
    links.add(link);
  }

  /** Closes the connection with its last link. */
  void removeLink(ShardLink link) {
    links.remove(link);
    if (links.isEmpty()) {
      closed = true;
      connection.close();
    }
  }

  /** Returns the connection, on which the frames that are sent next go to {@code shard}. */
  Connection selectShard(int shard) {
    shardSwitch.selectShard(connection, shard);
    return connection;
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
    closed = true;
    String reason =
        cause == null ? "the connection was closed" : String.valueOf(cause.getMessage());
    links.forEach(link -> link.disconnect(reason));
  }
}
