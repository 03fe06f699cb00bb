package io.lodestar.server.history.store;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the controller's leader whether this node shares its store. It has its own thread, because
 * a late vote does not count. Used on the control loop.
 */
public final class GenerationVoter {
  /**
   * Asks whether a store that has {@code previous} also has {@code successor}. {@code location} is
   * that of the leader's store.
   */
  public record VoteRequest(
      @Nullable StoreGeneration previous, StoreGeneration successor, String location) {}

  public record Vote(boolean hasSuccessor) {}

  /** Fails if the node's store is down or outdated, and has the leader's location. */
  public static final RpcMethod<VoteRequest, Vote> REQUEST_VOTE =
      RpcMethod.of("history.findGeneration", VoteRequest.class, Vote.class, Permission.NODE);

  /** Bounds the queue while the store hangs, and spares the leader its timeouts. */
  private static final int MAX_PENDING_COUNT = 4;

  /** Below the leader's timeout, after which a vote is an abstention. */
  private static final long OTHER_LOCATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Executor executor;
  private final BlobStore blobs;
  private int pendingCount;

  public GenerationVoter(NodeContext node, BlobStore blobs) {
    this(node.controlLoop(), node.environment().newBlockingExecutor("history-vote", 1), blobs);
  }

  public GenerationVoter(EventLoop loop, Executor executor, BlobStore blobs) {
    this.loop = loop;
    this.executor = executor;
    this.blobs = blobs;
  }

  public CompletableFuture<Vote> castVote(VoteRequest request) {
    if (blobs.getLocation("").equals(request.location())) {
      return findSuccessor(request);
    }
    // This node's store may be the right one, on a volume that is not mounted yet.
    return Futures.withTimeout(
            loop,
            OTHER_LOCATION_TIMEOUT_NANOS,
            CompletableFuture.completedFuture(request).thenCompose(this::findSuccessor))
        .exceptionally(_ -> new Vote(/* hasSuccessor= */ false));
  }

  private CompletableFuture<Vote> findSuccessor(VoteRequest request) {
    if (pendingCount == MAX_PENDING_COUNT) {
      throw new RpcException(
          RpcError.UNAVAILABLE, pendingCount + " requests to " + blobs + " have no response yet");
    }
    pendingCount++;
    blobs.getGenerations().requireGeneration(request.previous());
    return Futures.callBlocking(
            executor,
            loop,
            () -> {
              boolean hasSuccessor = blobs.getGenerations().hasGeneration(request.successor());
              if (!hasSuccessor) {
                blobs.checkIdentity();
              }
              return new Vote(hasSuccessor);
            })
        .whenComplete((_, _) -> pendingCount--);
  }
}
