package io.lodestar.client.dispatch;

import io.lodestar.client.routing.ShardAddress;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.ShardFrames;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One connection to a node, which the links to all of its shards share. */
final class NodeChannel implements ConnectionListener {
  /** One link's view of the connection. Closing it closes those of all links. */
  private final class ShardConnection implements Connection {
    final int shard;
    final ShardLink link;

    ShardConnection(int shard, ShardLink link) {
      this.shard = shard;
      this.link = link;
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      if (shard == homeShard) {
        connection.send(frame, offset, length);
      } else {
        byte[] wrapped = ShardFrames.wrap(shard, frame, offset, length);
        connection.send(wrapped, 0, wrapped.length);
      }
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public void setReading(boolean reading) {
      connection.setReading(reading);
    }

    @Override
    public void close() {
      closed = true;
      connection.close();
    }
  }

  private final int homeShard;
  private final Connection connection;
  private final Map<Integer, ShardConnection> shards = new TreeMap<>();
  private boolean closed;

  /** The connection lives on the loop of the shard at {@code address}. */
  NodeChannel(Dispatcher dispatcher, ShardAddress address) {
    homeShard = address.shard();
    connection =
        dispatcher.getNetwork().connect(dispatcher.getLoop(), address.address(), homeShard, this);
  }

  boolean isClosed() {
    return closed;
  }

  Connection openShard(int shard, ShardLink link) {
    var opened = new ShardConnection(shard, link);
    shards.put(shard, opened);
    return opened;
  }

  /** Lets the waiting writes of all links share the packet that one of them is sending. */
  void flushWaitingWrites() {
    for (ShardConnection shard : shards.values().toArray(ShardConnection[]::new)) {
      shard.link.flushIfCoalescing();
    }
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    boolean isWrapped = frame[0] == FrameType.SHARD_FRAME;
    ShardConnection target = shards.get(isWrapped ? ShardFrames.readShard(frame) : homeShard);
    if (target == null) {
      throw new MalformedDataException("a frame is from a shard that was not addressed");
    }
    target.link.onFrame(target, isWrapped ? ShardFrames.unwrap(frame) : frame);
  }

  @Override
  public void onWritable(Connection source) {
    shards.values().forEach(shard -> shard.link.onWritable(shard));
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    closed = true;
    shards.values().forEach(shard -> shard.link.onClose(shard, cause));
  }
}
