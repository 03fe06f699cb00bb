package io.lodestar.server.shard;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.ShardFrames;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a node. It lives on the loop of one shard, its home, which exchanges the
 * frames of the other shards with them through the loops' task queues. The responses to lookups
 * that arrived together leave together.
 */
public final class NodeConnection implements ConnectionListener {
  private static final long MAX_HOLD_NANOS = Long.getLong("lodestar.hold-nanos", 700_000);

  /** One shard's view of the connection, used on that shard's loop. */
  private final class ShardConnection implements Connection {
    final int index;
    final EventLoop shardLoop;
    @Nullable ConnectionListener listener;

    ShardConnection(int index) {
      this.index = index;
      shardLoop = shards.get(index).getLoop();
    }

    ConnectionListener getListener() {
      if (listener == null) {
        listener = shards.get(index).accept(this);
      }
      return listener;
    }

    void receive(byte[] wrapped) {
      try {
        getListener().onFrame(this, ShardFrames.unwrap(wrapped));
      } catch (MalformedDataException e) {
        close();
      }
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      if (index != homeIndex) {
        byte[] wrapped = ShardFrames.wrap(index, frame, offset, length);
        loop.execute(() -> sendResponse(index, wrapped));
      } else {
        sendResponse(index, Arrays.copyOfRange(frame, offset, offset + length));
      }
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public void setReading(boolean reading) {
      loop.execute(() -> connection.setReading(reading));
    }

    @Override
    public Caller getCaller() {
      return connection.getCaller();
    }

    @Override
    public void close() {
      loop.execute(connection::close);
    }
  }

  private final List<Shard> shards;
  private final int homeIndex;
  private final EventLoop loop;
  private final Connection connection;
  private final @Nullable ShardConnection[] shardConnections;
  private final BitSet awaitedShards = new BitSet();
  private final List<byte[]> heldFrames = new ArrayList<>();
  private EventLoop.@Nullable Timer holdTimer;

  /** Set if the connection is a peer's or a tool's, which address only the home shard. */
  private @Nullable ConnectionListener direct;

  private boolean isFirstFrame = true;
  private volatile boolean writable = true;

  public NodeConnection(List<Shard> shards, int homeIndex, Connection connection) {
    this.shards = shards;
    this.homeIndex = homeIndex;
    this.connection = connection;
    loop = shards.get(homeIndex).getLoop();
    shardConnections = new ShardConnection[shards.size()];
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    if (isFirstFrame && frame[0] != FrameType.PING) {
      direct = shards.get(homeIndex).accept(connection);
    }
    isFirstFrame = false;
    if (direct != null) {
      direct.onFrame(connection, frame);
    } else if (frame[0] != FrameType.SHARD_FRAME) {
      ShardConnection home = getShardConnection(homeIndex, frame[0]);
      home.getListener().onFrame(home, frame);
    } else {
      int index = ShardFrames.readShard(frame);
      if (index < 0 || index >= shards.size()) {
        throw new MalformedDataException("shard=" + index + " is not below " + shards.size());
      }
      ShardConnection target = getShardConnection(index, ShardFrames.readInnerType(frame));
      target.shardLoop.execute(() -> target.receive(frame));
    }
  }

  @Override
  public void onWritable(Connection source) {
    writable = true;
    if (direct != null) {
      direct.onWritable(connection);
    }
    for (ShardConnection target : shardConnections) {
      if (target != null) {
        target.shardLoop.execute(() -> target.getListener().onWritable(target));
      }
    }
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    writable = false;
    if (direct != null) {
      direct.onClose(connection, cause);
    }
    for (ShardConnection target : shardConnections) {
      if (target != null) {
        target.shardLoop.execute(() -> target.getListener().onClose(target, cause));
      }
    }
  }

  private ShardConnection getShardConnection(int index, int frameType) {
    if (frameType == FrameType.LOOKUP && heldFrames.isEmpty()) {
      awaitedShards.set(index);
    }
    ShardConnection target = shardConnections[index];
    if (target == null) {
      target = new ShardConnection(index);
      shardConnections[index] = target;
    }
    return target;
  }

  private void sendResponse(int index, byte[] frame) {
    heldFrames.add(frame);
    awaitedShards.clear(index);
    if (awaitedShards.isEmpty()) {
      sendHeldFrames();
    } else if (holdTimer == null) {
      holdTimer = loop.schedule(MAX_HOLD_NANOS, this::sendHeldFrames);
    }
  }

  private void sendHeldFrames() {
    if (holdTimer != null) {
      holdTimer.cancel();
      holdTimer = null;
    }
    awaitedShards.clear();
    heldFrames.forEach(frame -> connection.send(frame, 0, frame.length));
    heldFrames.clear();
    writable = connection.isWritable();
  }
}
