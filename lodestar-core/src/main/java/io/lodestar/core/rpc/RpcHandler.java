package io.lodestar.core.rpc;

import java.util.concurrent.CompletableFuture;

/** Serves one method, on the server's event loop. */
@FunctionalInterface
public interface RpcHandler<Q, R> {
  /**
   * Starts the call. The future may complete on any thread. A thrown exception or a failed future
   * reaches the caller as {@link RpcException#from} converts it.
   */
  CompletableFuture<R> handle(Q request, RpcContext context);
}
