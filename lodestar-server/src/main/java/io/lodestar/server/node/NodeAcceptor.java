package io.lodestar.server.node;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.frontend.NetworkThread;
import io.lodestar.server.relay.Relay;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Assigns a node's inbound connections to its event loops. */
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
    if (current != null && endpoint >= Network.FIRST_CLIENT_ENDPOINT) {
      return getNetworkThread(current, endpoint).getLoop();
    }
    return current != null && endpoint < current.getShards().size()
        ? current.getShards().get(endpoint).getLoop()
        : null;
  }

  @Override
  public ConnectionListener accept(int endpoint, Connection connection) {
    if (endpoint == Network.CONTROL_ENDPOINT) {
      return new FirstFrameRouter(frameType -> acceptControl(connection, frameType));
    }
    Member current = requireNonNull(member);
    if (endpoint >= Network.FIRST_CLIENT_ENDPOINT) {
      return new FirstFrameRouter(
          frameType -> acceptClient(current, endpoint, connection, frameType));
    }
    return endpoint < 0
        ? current.getServices().getStreams().accept(endpoint, connection)
        : current.getShards().get(endpoint).accept(connection);
  }

  /** A control connection carries calls, or the replication of the controller. */
  private @Nullable ConnectionListener acceptControl(Connection connection, int frameType) {
    Member current = member;
    if (frameType != FrameType.PEER_HELLO) {
      return calls;
    }
    return current == null ? null : current.acceptControllerPeer(connection);
  }

  private static ConnectionListener acceptClient(
      Member member, int endpoint, Connection connection, int frameType) {
    NetworkThread thread = getNetworkThread(member, endpoint);
    NodeContext node = member.getContext();
    return frameType == FrameType.RELAY
        ? new Relay(
            node.environment().getNetwork(), thread.getLoop(), connection, node::listPeerAddresses)
        : thread.accept(connection, frameType);
  }

  private static NetworkThread getNetworkThread(Member member, int endpoint) {
    List<NetworkThread> threads = member.getNetworkThreads();
    return threads.get((endpoint - Network.FIRST_CLIENT_ENDPOINT) % threads.size());
  }

  /**
   * Passes a connection to the listener for the type of its first frame, or closes it if there is
   * none.
   */
  private static final class FirstFrameRouter implements ConnectionListener {
    private final IntFunction<@Nullable ConnectionListener> listenerByFrameType;
    private @Nullable ConnectionListener delegate;

    FirstFrameRouter(IntFunction<@Nullable ConnectionListener> listenerByFrameType) {
      this.listenerByFrameType = listenerByFrameType;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (delegate == null) {
        delegate = listenerByFrameType.apply(frame[0]);
      }
      if (delegate == null) {
        connection.setReading(false);
        connection.close();
      } else {
        delegate.onFrame(connection, frame);
      }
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
