package io.lodestar.server.history.store;

import com.google.common.base.Throwables;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the blob store's identity periodically, so that the health shows an outage even if nothing
 * is tiered. It has its own thread, because busy readers are no outage. Used on the control loop.
 */
public final class StoreMonitor {
  /** {@code generation} is null before the cluster's first commit. */
  public record CurrentGeneration(@Nullable StoreGeneration generation) {}

  public static final RpcMethod<Empty, CurrentGeneration> GET_GENERATION =
      RpcMethod.of("history.getGeneration", Empty.class, CurrentGeneration.class, Permission.NODE);

  private static final Logger LOG = LoggerFactory.getLogger(StoreMonitor.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Tolerates single failures, and the time in which a new cluster claims its store. */
  private static final long MAX_UNCONFIRMED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext node;
  private final EventLoop loop;
  private final Executor executor;
  private final BlobStore blobs;
  private long nextRequestNanos;
  private long nextGenerationRequestNanos;
  private boolean isRequestPending;

  /** When the first request after the last successful one was sent. */
  private @Nullable Long unconfirmedSinceNanos;

  private @Nullable String lastError;
  private boolean isOutageLogged;
  private boolean isUnconfirmed = true;

  public StoreMonitor(NodeContext node, BlobStore blobs) {
    this.node = node;
    loop = node.controlLoop();
    executor = node.environment().newBlockingExecutor("history-monitor", 1);
    this.blobs = blobs;
    nextGenerationRequestNanos = loop.getNanoTime();
    nextRequestNanos = loop.getNanoTime();
  }

  /** Returns true from a start with tables until the first successful read. */
  public boolean isUnconfirmed() {
    return isUnconfirmed;
  }

  /** Sends a request if one is due, and returns whether the store has been unreadable too long. */
  public boolean pollOutage() {
    // The store gets its identity with the first table.
    if (node.metadata().get().tables().isEmpty()) {
      isUnconfirmed = false;
      nextRequestNanos = loop.getNanoTime() + RETRY_DELAY_NANOS;
      unconfirmedSinceNanos = null;
      return false;
    }
    long nowNanos = loop.getNanoTime();
    if (nowNanos - nextGenerationRequestNanos >= 0) {
      nextGenerationRequestNanos = nowNanos + INTERVAL_NANOS;
      fetchGeneration();
    }
    if (!isRequestPending && nowNanos - nextRequestNanos >= 0) {
      readIdentity(nowNanos);
    }
    boolean isOutage =
        unconfirmedSinceNanos != null && nowNanos - unconfirmedSinceNanos > MAX_UNCONFIRMED_NANOS;
    if (isOutage && !isOutageLogged) {
      LOG.warn(
          "Cannot read the blob store {}: {}",
          blobs,
          lastError == null ? "no response" : lastError);
    } else if (!isOutage && isOutageLogged) {
      LOG.info("The blob store is readable again");
    }
    isOutageLogged = isOutage;
    return isOutage;
  }

  /** A node that neither tiers nor has a replica of the controller learns it in no other way. */
  private void fetchGeneration() {
    node.controller()
        .callLeader(GET_GENERATION, Empty.INSTANCE, INTERVAL_NANOS)
        .thenAccept(current -> blobs.getGenerations().requireGeneration(current.generation()));
  }

  private void readIdentity(long nowNanos) {
    isRequestPending = true;
    if (unconfirmedSinceNanos == null) {
      unconfirmedSinceNanos = nowNanos;
    }
    Futures.callBlocking(
            executor,
            loop,
            () -> {
              blobs.checkIdentity();
              return Empty.INSTANCE;
            })
        .whenComplete(
            (_, failure) -> {
              isRequestPending = false;
              if (failure == null) {
                isUnconfirmed = false;
                unconfirmedSinceNanos = null;
              }
              lastError = failure == null ? null : Throwables.getRootCause(failure).toString();
              nextRequestNanos =
                  loop.getNanoTime() + (failure == null ? INTERVAL_NANOS : RETRY_DELAY_NANOS);
            });
  }
}
