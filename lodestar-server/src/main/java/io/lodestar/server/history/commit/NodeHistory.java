package io.lodestar.server.history.commit;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.store.StoreProbe;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node's store, settings and executors, which the work on history shares. */
public interface NodeHistory {
  /** Returns the blocking reader, for any thread but an event loop. */
  HistoryReader getReader();

  /** Makes this node's store count as down while it lacks the controller's {@code generation}. */
  void requireGeneration(@Nullable StoreGeneration generation);

  StoreProbe getStoreProbe();

  HistoryOptions getOptions();

  /** Returns the time between commits, and between a node's looks for new markers. */
  long getTickNanos();

  /**
   * Runs a short read of the blob store. Call it on the control loop, where the result completes. A
   * failure of the store becomes {@link RpcError#UNAVAILABLE}.
   */
  <R> CompletableFuture<R> readBlobStore(Callable<R> read);

  /** Returns the store at the node's {@code blob.location}, which may not be the cluster's. */
  BlobStore getUncheckedBlobStore();

  NodeContext getNode();

  /** Runs the one request per offered file, which must not queue behind commits or plans. */
  Executor getOfferExecutor();

  /** Runs the steps of commits that take a few requests and little CPU time. */
  Executor getSmallTaskExecutor();

  Executor getCommitExecutor();
}
