package io.lodestar.server.controller;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcHandler;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** What a {@link ControllerModule} can use. Call it on the control loop, where futures complete. */
public interface ControllerContext {
  EventLoop getEventLoop();

  /**
   * Returns the cluster's age, on the leader. Two readings, on any leaders, never differ by more
   * than the true time between them, whatever the wall clocks do, so expiry can rely on it. It can
   * step back at an election, and has no meaning in another cluster.
   */
  long getAgeMicros();

  /** Returns the metadata as of the last applied command. Valid only on a controller replica. */
  ClusterMetadata getMetadata();

  /**
   * Serves {@code method} on the control endpoint of every node. The handler runs only on the
   * leader, with the original caller; other nodes forward the call.
   */
  <Q, R> void registerLeaderRpc(RpcMethod<Q, R> method, RpcHandler<Q, R> handler);

  /**
   * Replicates a command of this module, and completes with what {@link
   * ControllerModule#applyCommand} returned or threw. {@link RpcError#NOT_LEADER} means that the
   * command will never apply, and {@link RpcError#OUTCOME_UNKNOWN} that it may.
   */
  <R> CompletableFuture<R> propose(byte[] command, Class<R> resultType);

  /**
   * Gives a table the columns of {@code published} that a forced recovery has made it forget, so
   * that no new column takes the id of one that history already holds.
   */
  CompletableFuture<TableInfo> restoreColumns(TableInfo published);

  /** Creates a table in this node's current term. The request is never forwarded to a leader. */
  CompletableFuture<TableInfo> createTable(AdminRpcs.CreateTable request);

  /** Fails if {@link #createTable} would refuse {@code request} even with every node running. */
  CompletableFuture<Empty> checkCreatable(AdminRpcs.CreateTable request);

  /**
   * Returns whether a table named {@code name} is known to have been created or dropped after
   * {@code baseVersion}.
   */
  boolean hasNameChanged(String name, long baseVersion);

  /** Returns whether each bucket of {@code table} has reported a leader whose index serves. */
  boolean isTableServing(TableInfo table);

  /** Deletes any replicas that a dropped table still has, without tiering their changes. */
  CompletableFuture<Empty> purgeReplicas(String name, UUID uuid);

  /**
   * Throws if a table named {@code name} may have been created or dropped after {@code
   * baseVersion}.
   */
  void checkNameUnchanged(String name, long baseVersion);

  /** Completes once the state reflects every command that was committed before this call. */
  CompletableFuture<Empty> confirmLeadership();

  /**
   * Starts to hand the controller's leadership to a node, or returns false if that cannot take it.
   */
  boolean transferLeadership(int nodeId);

  /** Returns whether the leader receives the heartbeats of a node. */
  boolean isNodeLive(int nodeId);
}
