package io.lodestar.server.context;

import io.lodestar.core.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the controller's leader from any thread of a node. Futures complete on the control loop.
 */
public interface ControllerClient {
  /**
   * Calls a method of {@code ControllerContext.registerLeaderRpc}. Until {@code timeoutNanos} have
   * passed, it looks for the leader and repeats attempts that had no effect. It does not repeat one
   * whose outcome is unknown.
   */
  <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request, long timeoutNanos);
}
