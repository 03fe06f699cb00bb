package io.lodestar.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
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
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.ControllerClient;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the controller's leader, and relays the calls of nodes that cannot reach it. */
public final class LeaderClient implements ControllerClient {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(200);

  /** A request as JSON, and the caller on whose behalf it is made; null for the node itself. */
  record LeaderCall(@Nullable Caller caller, byte[] request) {}

  /** A call that its sender cannot deliver to node {@code leaderId} itself. */
  record RelayedCall(int leaderId, String method, LeaderCall call) {}

  private record Attempt(LeaderRoute route, CompletableFuture<?> result) {}

  private final int selfId;
  private final EventLoop loop;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;
  private final Supplier<ClusterMetadata> metadata;
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private final LeaderLocator locator;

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
    locator =
        new LeaderLocator(selfId, loop, metadata, this::sendPing, this::failCallsOnOtherRoutes);
    rpcServer.register(getRelayMethod(JsonNode.class), this::relayCall);
  }

  /** Returns the form of {@code method} that a node does not forward again. */
  static <R> RpcMethod<LeaderCall, R> toLeaderMethod(RpcMethod<?, R> method) {
    return RpcMethod.of(
        "leader/" + method.name(), LeaderCall.class, method.responseType(), Permission.NODE);
  }

  /** Sets the source of the leader that this node's own controller replica follows. */
  void setLocalLeaderId(IntSupplier source) {
    locator.setLocalLeaderId(source);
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

  private <R> CompletableFuture<R> sendCall(
      LeaderRoute route, RpcMethod<LeaderCall, R> method, LeaderCall call, long timeoutNanos) {
    if (route.leaderId() == selfId) {
      return Futures.withTimeout(
          loop,
          timeoutNanos,
          rpcServer.invoke(method, call, new RpcContext(Caller.UNRESTRICTED, timeoutNanos)));
    }
    Address firstHop = metadata.get().getNode(route.getFirstHopId()).address();
    return route.isRelayed()
        ? rpcClient.call(
            firstHop,
            getRelayMethod(method.responseType()),
            new RelayedCall(route.leaderId(), method.name(), call),
            timeoutNanos)
        : rpcClient.call(firstHop, method, call, timeoutNanos);
  }

  private static <R> RpcMethod<RelayedCall, R> getRelayMethod(Class<R> responseType) {
    return RpcMethod.of("controller.relay", RelayedCall.class, responseType, Permission.NODE);
  }

  private CompletableFuture<JsonNode> relayCall(RelayedCall request, RpcContext context) {
    NodeInfo leader = metadata.get().findNode(request.leaderId());
    if (leader == null) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "node " + selfId + " does not know node " + request.leaderId());
    }
    return rpcClient.call(
        leader.address(),
        RpcMethod.of(request.method(), LeaderCall.class, JsonNode.class, Permission.NODE),
        request.call(),
        context.timeoutNanos());
  }

  private void sendPing(LeaderRoute route) {
    sendCall(
            route,
            toLeaderMethod(ControllerRpcs.PING),
            new LeaderCall(null, Json.encode(Empty.INSTANCE)),
            2 * ControllerRpcs.getHeartbeatInterval(metadata.get()).toNanos())
        .thenRun(() -> locator.confirmRoute(route));
  }

  /** A former leader or route may be silent, so its calls do not wait for their timeouts. */
  private void failCallsOnOtherRoutes(LeaderRoute route) {
    for (Attempt attempt :
        attempts.stream().filter(other -> !other.route().equals(route)).toList()) {
      attempt
          .result()
          .completeExceptionally(
              new RpcException(
                  RpcError.OUTCOME_UNKNOWN,
                  "the controller's leader is now reached at node " + route.getFirstHopId()));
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
      LeaderRoute route = locator.findRoute();
      if (route == null) {
        scheduleRetry(
            "none of its nodes "
                + metadata.get().controller().getHosts()
                + " answers as the leader");
        return;
      }
      long timeoutNanos = Math.max(MIN_BACKOFF_NANOS, deadlineNanos - loop.getNanoTime());
      CompletableFuture<R> response = sendCall(route, method, request, timeoutNanos);
      var attempt = new Attempt(route, response);
      attempts.add(attempt);
      response.whenCompleteAsync(
          (value, failure) -> {
            attempts.remove(attempt);
            if (failure == null) {
              locator.confirmRoute(route);
              result.complete(value);
            } else {
              handleFailure(route, RpcException.from(failure));
            }
          },
          loop);
    }

    private void handleFailure(LeaderRoute route, RpcException failure) {
      RpcError error = failure.getError();
      if (error.isRetriable() || error == RpcError.UNAUTHENTICATED) {
        locator.invalidateRoute(route);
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
