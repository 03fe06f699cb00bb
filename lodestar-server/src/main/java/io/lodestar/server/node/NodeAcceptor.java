package io.lodestar.server.node;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import org.jspecify.annotations.Nullable;

/** Assigns a node's inbound connections to its shards, stream loops and control loop. */
final class NodeAcceptor implements Network.Acceptor {
  private final EventLoop controlLoop;
  private final CallScheduler calls;
  private volatile @Nullable Member member;

  NodeAcceptor(EventLoop controlLoop, RpcServer rpcServer) {
    this.controlLoop = controlLoop;
    calls = new CallScheduler(controlLoop, rpcServer);
  }

  /** Until this call, only the calls of the control endpoint are served. */
  void setMember(Member startedMember) {
    member = startedMember;
  }

  @Override
  public @Nullable EventLoop getEventLoop(int endpoint) {
    if (endpoint == Network.CONTROL_ENDPOINT) {
      return controlLoop;
    }
    Member current = member;
    if (current != null && endpoint < 0) {
      return current.getServices().getStreams().getEventLoop(endpoint);
    }
    return current != null && endpoint < current.getShards().size()
        ? current.getShards().get(endpoint).getLoop()
        : null;
  }

  @Override
  public ConnectionListener accept(int endpoint, Connection connection) {
    if (endpoint == Network.CONTROL_ENDPOINT) {
      return new ControlConnection();
    }
    return endpoint < 0
        ? requireNonNull(member).getServices().getStreams().accept(endpoint, connection)
        : requireNonNull(member).getShards().get(endpoint).accept(connection);
  }

  /** Carries calls or, if its first frame says so, the replication of the controller. */
  private final class ControlConnection implements ConnectionListener {
    private @Nullable ConnectionListener delegate;

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (delegate == null) {
        Member current = member;
        if (frame[0] != FrameType.PEER_HELLO) {
          delegate = calls;
        } else if (current != null) {
          delegate = current.acceptControllerPeer(connection);
        } else {
          connection.setReading(false);
          connection.close();
          return;
        }
      }
      delegate.onFrame(connection, frame);
    }

    @Override
    public void onWritable(Connection connection) {
      if (delegate != null) {
        delegate.onWritable(connection);
      }
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {
      if (delegate != null) {
        delegate.onClose(connection, cause);
      }
    }
  }
}
