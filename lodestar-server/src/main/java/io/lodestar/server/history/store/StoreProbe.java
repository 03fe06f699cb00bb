package io.lodestar.server.history.store;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreIdentity;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether this node can use the blob store, which tells a broken link from an outage that all
 * nodes share. It has its own thread, because the others may hang in requests. Used on the control
 * loop.
 */
public final class StoreProbe {
  /** Has {@code requirements} until the controller has chosen a store, and then {@code storeId}. */
  public record ProbeStore(@Nullable UUID storeId, @Nullable StoreRequirements requirements) {}

  public static final RpcMethod<ProbeStore, Empty> PROBE_STORE =
      RpcMethod.of("history.probeStore", ProbeStore.class, Empty.class, Permission.NODE);

  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Executor executor;
  private final BlobStore uncheckedBlobs;
  private final BlobStore blobs;
  private final StoreIdentity identity;
  private final String objectName;
  private CompletableFuture<Empty> request = CompletableFuture.completedFuture(Empty.INSTANCE);

  public StoreProbe(NodeContext node, BlobStore uncheckedBlobs, BlobStore blobs) {
    UUID clusterId = node.metadata().get().clusterId();
    loop = node.controlLoop();
    executor = node.environment().newBlockingExecutor("history-probe", 1);
    this.uncheckedBlobs = uncheckedBlobs;
    this.blobs = blobs;
    identity = new StoreIdentity(uncheckedBlobs, clusterId, blobs.getGenerations());
    objectName = "clusters/" + clusterId + "/probes/" + node.self().id();
  }

  /** Fails unless a write to the cluster's store succeeds within {@link #TIMEOUT_NANOS}. */
  public CompletableFuture<Empty> checkWritable() {
    return runRequest(() -> writeObject(blobs));
  }

  /**
   * Fails unless this node could commit to the chosen store or, before the choice, claim its own.
   */
  public CompletableFuture<Empty> checkUsableByController(ProbeStore probe) {
    return runRequest(
        () -> {
          if (probe.storeId() == null) {
            requireNonNull(probe.requirements()).checkStore(uncheckedBlobs);
            writeObject(uncheckedBlobs);
          } else {
            identity.confirmClaim(probe.storeId());
            writeObject(blobs);
          }
        });
  }

  private void writeObject(BlobStore target) {
    target.write(objectName, new byte[0]);
  }

  /** Shares the request in progress, so that none queue behind one that hangs. */
  private CompletableFuture<Empty> runRequest(Runnable access) {
    if (request.isDone()) {
      request =
          Futures.callBlocking(
              executor,
              loop,
              () -> {
                access.run();
                return Empty.INSTANCE;
              });
    }
    return Futures.withTimeout(
        loop,
        TIMEOUT_NANOS,
        request.exceptionally(
            failure -> {
              throw new RpcException(RpcError.UNAVAILABLE, RpcException.from(failure).getMessage());
            }));
  }
}
