package io.lodestar.server.shard;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Routes the frames of one connection to the parts of a shard. Its first frame tells whether it is
 * a peer's.
 */
final class InboundConnection implements ConnectionListener {
  private static final byte[] PONG_FRAME = {FrameType.PONG};

  private final Shard shard;

  private final Map<Integer, FrameHandler> handlers;
  private final RequestDispatcher dispatcher;
  private @Nullable ClientEndpoint client;
  private @Nullable ConnectionListener peer;

  InboundConnection(
      Shard shard, RequestDispatcher dispatcher, Map<Integer, FrameHandler> handlers) {
    this.shard = shard;

    this.handlers = handlers;
    this.dispatcher = dispatcher;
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
    if (client == null) {
      client = dispatcher.openEndpoint(connection, Priority.fromFirstFrame(frame));
    }
    switch (type) {
      case FrameType.PING -> {
        if (connection.isWritable()) {
          client.offerCredit();
          connection.send(PONG_FRAME, 0, PONG_FRAME.length);
        }
      }
      case FrameType.WRITE -> dispatcher.dispatchWrites(client, frame);
      case FrameType.LOOKUP -> dispatcher.dispatchLookups(client, frame);
      case FrameType.CREDIT_REQUEST -> client.requestCredit(CreditRequest.read(frame));
      case FrameType.RPC_REQUEST -> shard.getRpcServer().onFrame(connection, frame);
      default -> {
        FrameHandler handler = handlers.get(type);
        if (handler == null) {
          throw new MalformedDataException("unknown frame type " + type);
        }
        handler.onFrame(connection, frame);
      }
    }
  }

  @Override
  public void onWritable(Connection connection) {
    if (peer != null) {
      peer.onWritable(connection);
    } else if (client != null) {
      client.onWritable();
      handlers.values().stream().distinct().forEach(handler -> handler.onWritable(connection));
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    if (peer != null) {
      peer.onClose(connection, cause);
    }
    if (client != null) {
      client.onClose();
    }
    handlers.values().stream().distinct().forEach(handler -> handler.onClose(connection));
  }
}
