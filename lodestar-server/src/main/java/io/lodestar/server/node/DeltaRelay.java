package io.lodestar.server.node;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.ControllerRpcs.DeltaId;
import io.lodestar.server.controller.ControllerRpcs.MetadataUpdate;
import io.lodestar.server.controller.NodeRpcs;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Passes large metadata deltas on to the nodes that the controller refers here, before this node
 * has decoded them. Runs on the control loop.
 */
final class DeltaRelay {
  private static final int MAX_DELTA_COUNT = 4;

  private final NodeContext node;

  /** The latest deltas, and those that another node has asked for before they arrived. */
  private final LinkedHashMap<DeltaId, CompletableFuture<MetadataUpdate>> deltas =
      new LinkedHashMap<>();

  DeltaRelay(NodeContext node) {
    this.node = node;
    node.rpcServer()
        .register(
            NodeRpcs.GET_DELTA,
            (id, context) ->
                Futures.withTimeout(
                    node.controlLoop(), context.timeoutNanos(), getDelta(id).copy()));
  }

  /** Completes with the delta of {@code response}, which it fetches if it is only referred to. */
  CompletableFuture<MetadataUpdate> receiveDelta(ControllerRpcs.HeartbeatResponse response) {
    ControllerRpcs.Referral referral = response.referral();
    var included = new MetadataUpdate(response.delta());
    if (referral == null) {
      return CompletableFuture.completedFuture(included);
    }
    CompletableFuture<MetadataUpdate> shared = getDelta(referral.deltaId());
    // One interval leaves this node time for its next heartbeat before it counts as down.
    long timeoutNanos =
        TimeUnit.NANOSECONDS.convert(ControllerRpcs.getHeartbeatInterval(node.metadata().get()));
    CompletableFuture<MetadataUpdate> received =
        referral.source() == null
            ? CompletableFuture.completedFuture(included)
            : node.rpcClient()
                .call(referral.source(), NodeRpcs.GET_DELTA, referral.deltaId(), timeoutNanos);
    return received.thenApply(
        update -> {
          shared.complete(update);
          return update;
        });
  }

  private CompletableFuture<MetadataUpdate> getDelta(DeltaId id) {
    CompletableFuture<MetadataUpdate> delta =
        deltas.computeIfAbsent(id, _ -> new CompletableFuture<>());
    if (deltas.size() > MAX_DELTA_COUNT) {
      deltas
          .pollFirstEntry()
          .getValue()
          .completeExceptionally(
              new RpcException(RpcError.UNAVAILABLE, "this node did not receive the delta"));
    }
    return delta;
  }
}
