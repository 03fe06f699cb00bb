package io.lodestar.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.concurrent.Futures;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the controller's leader and calls it. */
public final class LeaderClient implements ControllerClient {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(200);
  private static final int SEARCHES_PER_HEARTBEAT = 5;

  /** A request as JSON, and the caller on whose behalf it is made; null for the node itself. */
  record LeaderCall(@Nullable Caller caller, byte[] request) {}

  private record Attempt(int nodeId, CompletableFuture<?> result) {}

  private final int selfId;
  private final EventLoop loop;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;
  private final Supplier<ClusterMetadata> metadata;
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private IntSupplier localLeaderId = () -> NodeInfo.NO_NODE;
  private int presumedLeaderId = NodeInfo.NO_NODE;
  private boolean searching;

  public LeaderClient(
      int selfId,
      EventLoop loop,
      RpcServer rpcServer,
      RpcClient rpcClient,
      Supplier<ClusterMetadata> metadata) {
    this.selfId = selfId;
    this.loop = loop;
    this.rpcServer = rpcServer;
    this.rpcClient = rpcClient;
    this.metadata = metadata;
  }

  /** Returns the form of {@code method} that a node does not forward again. */
  static <R> RpcMethod<LeaderCall, R> toLeaderMethod(RpcMethod<?, R> method) {
    return RpcMethod.of(
        "leader/" + method.name(), LeaderCall.class, method.responseType(), Permission.NODE);
  }

  /** Sets the source of the leader that this node's own controller replica follows. */
  void setLocalLeaderId(IntSupplier source) {
    localLeaderId = source;
  }

  @Override
  public <Q, R> CompletableFuture<R> callLeader(
      RpcMethod<Q, R> method, Q request, long timeoutNanos) {
    return forwardCall(method, request, null, timeoutNanos);
  }

  <Q, R> CompletableFuture<R> forwardCall(
      RpcMethod<Q, R> method, Q request, @Nullable Caller caller, long timeoutNanos) {
    var call =
        new Call<>(
            toLeaderMethod(method),
            new LeaderCall(caller, Json.encode(request)),
            loop.getNanoTime() + timeoutNanos);
    loop.execute(call::startAttempt);
    return call.result;
  }

  /** Returns null, and starts a search, if no leader is known. */
  private @Nullable NodeInfo findLeader() {
    ClusterMetadata current = metadata.get();
    int followedId = localLeaderId.getAsInt();
    NodeInfo leader =
        current.findNode(followedId != NodeInfo.NO_NODE ? followedId : presumedLeaderId);
    if (leader == null && !searching) {
      searchLeader(current);
    }
    return leader;
  }

  /** Asks all replicas at once, so that a silent one delays nothing. */
  private void searchLeader(ClusterMetadata current) {
    searching = true;
    long intervalNanos = ControllerRpcs.getHeartbeatInterval(current).toNanos();
    loop.schedule(intervalNanos / SEARCHES_PER_HEARTBEAT, () -> searching = false);
    var request = new LeaderCall(null, Json.encode(Empty.INSTANCE));
    for (int nodeId : current.controller().getHosts()) {
      rpcClient
          .call(
              current.getNode(nodeId).address(),
              toLeaderMethod(ControllerRpcs.PING),
              request,
              2 * intervalNanos)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  confirmLeader(nodeId);
                }
              });
    }
  }

  /** Ends the calls to a former leader, which may be silent, without waiting for their timeouts. */
  private void confirmLeader(int nodeId) {
    if (presumedLeaderId == nodeId) {
      return;
    }
    presumedLeaderId = nodeId;
    for (Attempt attempt : attempts.stream().filter(other -> other.nodeId() != nodeId).toList()) {
      attempt
          .result()
          .completeExceptionally(
              new RpcException(
                  RpcError.OUTCOME_UNKNOWN, "the controller's leader changed to node " + nodeId));
    }
  }

  private final class Call<R> {
    private final RpcMethod<LeaderCall, R> method;
    private final LeaderCall request;
    private final long deadlineNanos;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private long backoffNanos = MIN_BACKOFF_NANOS;

    Call(RpcMethod<LeaderCall, R> method, LeaderCall request, long deadlineNanos) {
      this.method = method;
      this.request = request;
      this.deadlineNanos = deadlineNanos;
    }

    void startAttempt() {
      NodeInfo target = findLeader();
      if (target == null) {
        scheduleRetry(
            "none of its nodes "
                + metadata.get().controller().getHosts()
                + " answers as the leader");
        return;
      }
      long timeoutNanos = Math.max(MIN_BACKOFF_NANOS, deadlineNanos - loop.getNanoTime());
      CompletableFuture<R> response =
          target.id() == selfId
              ? Futures.withTimeout(
                  loop,
                  timeoutNanos,
                  rpcServer.invoke(
                      method, request, new RpcContext(Caller.UNRESTRICTED, timeoutNanos)))
              : rpcClient.call(target.address(), method, request, timeoutNanos);
      var attempt = new Attempt(target.id(), response);
      attempts.add(attempt);
      response.whenCompleteAsync(
          (value, failure) -> {
            attempts.remove(attempt);
            if (failure == null) {
              confirmLeader(target.id());
              result.complete(value);
            } else {
              handleFailure(target.id(), RpcException.from(failure));
            }
          },
          loop);
    }

    private void handleFailure(int nodeId, RpcException failure) {
      RpcError error = failure.getError();
      if ((error.isRetriable() || error == RpcError.UNAUTHENTICATED)
          && presumedLeaderId == nodeId) {
        presumedLeaderId = NodeInfo.NO_NODE;
      }
      if (error == RpcError.NOT_LEADER || error == RpcError.UNAVAILABLE) {
        scheduleRetry(failure.getMessage());
      } else {
        result.completeExceptionally(failure);
      }
    }

    private void scheduleRetry(String cause) {
      if (loop.getNanoTime() + 2 * backoffNanos - deadlineNanos >= 0) {
        result.completeExceptionally(
            new RpcException(RpcError.UNAVAILABLE, "the controller is unavailable: " + cause));
      } else {
        loop.schedule(backoffNanos, this::startAttempt);
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      }
    }
  }
}
