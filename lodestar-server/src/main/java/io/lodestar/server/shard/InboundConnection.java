package io.lodestar.server.shard;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Routes the frames of one connection to the parts of a shard. Its first frame tells whether it is
 * a peer's. Writes and lookups arrive through a {@link ClientEndpoint} instead.
 */
final class InboundConnection implements ConnectionListener {
  private final Shard shard;

  private final Map<Integer, FrameHandler> handlers;

  private @Nullable ConnectionListener peer;

  InboundConnection(Shard shard, Map<Integer, FrameHandler> handlers) {
    this.shard = shard;

    this.handlers = handlers;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (shard.isClosed()) {
      connection.close();
      return;
    }
    int type = frame[0] & 0xff;
    if (peer == null && type == FrameType.PEER_HELLO) {
      peer = shard.getReplicaHost().acceptPeer(connection);
    }
    if (peer != null) {
      peer.onFrame(connection, frame);
      return;
    }
    FrameHandler handler = handlers.get(type);
    if (type == FrameType.RPC_REQUEST) {
      shard.getRpcServer().onFrame(connection, frame);
    } else if (handler != null) {
      handler.onFrame(connection, frame);
    } else {
      throw new MalformedDataException("unknown frame type " + type);
    }
  }

  @Override
  public void onWritable(Connection connection) {
    if (peer != null) {
      peer.onWritable(connection);
    } else {

      handlers.values().stream().distinct().forEach(handler -> handler.onWritable(connection));
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    if (peer != null) {
      peer.onClose(connection, cause);
    }

    handlers.values().stream().distinct().forEach(handler -> handler.onClose(connection));
  }
}
