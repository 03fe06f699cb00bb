package io.lodestar.server.rebuild;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.controller.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection to a peer's {@link CheckpointServer}, with one request at a time. */
final class CheckpointClient implements ConnectionListener, AutoCloseable {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final EventLoop loop;
  private final Connection connection;
  private CompletableFuture<byte[]> response = new CompletableFuture<>();
  private @Nullable RpcException closeCause;

  CheckpointClient(Network network, EventLoop loop, NodeInfo peer, long groupId) {
    this.loop = loop;
    connection =
        network.connect(loop, peer.address(), GroupIds.getShard(groupId, peer.shardCount()), this);
  }

  CompletableFuture<CheckpointFrames.Rows> fetchRows(CheckpointFrames.Request request) {
    if (closeCause != null) {
      return CompletableFuture.failedFuture(closeCause);
    }
    response = new CompletableFuture<>();
    connection.send(request.encode());
    return Futures.withTimeout(loop, TIMEOUT_NANOS, response)
        .thenApply(CheckpointFrames::decodeResponse);
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    response.complete(frame);
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    closeCause =
        new RpcException(
            RpcError.UNAVAILABLE,
            "the connection to the peer closed" + (cause == null ? "" : ": " + cause));
    response.completeExceptionally(closeCause);
  }

  @Override
  public void close() {
    connection.close();
  }
}
