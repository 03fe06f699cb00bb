package io.lodestar.server.rebuild;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.concurrent.Futures;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a peer's {@link TransferServer}, from which one caller takes one range after
 * another.
 */
final class TransferClient implements ConnectionListener, AutoCloseable {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final EventLoop loop;
  private final Connection connection;
  private CompletableFuture<byte[]> response = CompletableFuture.completedFuture(new byte[0]);
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
  private boolean hasFetched;
  private @Nullable RpcException closeCause;

  TransferClient(Network network, EventLoop loop, NodeInfo peer, long groupId) {
    this.loop = loop;
    connection =
        network.connect(loop, peer.address(), GroupIds.getShard(groupId, peer.shardCount()), this);
    connection.disableDelayedAcknowledgments();
  }

  /** Starts a range, after the last rows of the previous one. */
  void requestRange(TransferFrames.Request request) {
    hasFetched = false;
    connection.send(request.encode());
  }

  /** Returns the next rows, which implies that the previous ones were consumed. */
  CompletableFuture<TransferFrames.Rows> fetchRows() {
    if (hasFetched) {
      connection.send(new byte[] {FrameType.TRANSFER_CREDIT}, 0, 1);
    }
    hasFetched = true;
    response = new CompletableFuture<>();
    if (!frames.isEmpty()) {
      response.complete(frames.removeFirst());
    } else if (closeCause != null) {
      response.completeExceptionally(closeCause);
    }
    return Futures.withTimeout(loop, TIMEOUT_NANOS, response)
        .thenApply(TransferFrames::decodeResponse);
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    if (!response.complete(frame)) {
      frames.add(frame);
    }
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
