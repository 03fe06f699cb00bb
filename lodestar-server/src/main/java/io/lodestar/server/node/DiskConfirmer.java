package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.DiskRpcs;
import io.lodestar.core.admin.DiskRpcs.Confirmation;
import io.lodestar.core.admin.DiskRpcs.NodeReference;
import io.lodestar.core.admin.DiskRpcs.NodeStart;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcHandler;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.raft.DiskState;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link DiskRpcs}, on the control loop. */
final class DiskConfirmer {
  private static final Logger LOG = LoggerFactory.getLogger(DiskConfirmer.class);

  private record LoopHost(EventLoop loop, ReplicaHost host, Consumer<Runnable> confirmer) {
    CompletableFuture<DiskState> fetchDiskState(LongPredicate isGroupMoving, boolean isForced) {
      return CompletableFuture.supplyAsync(
          () ->
              isForced
                  ? host.getOverriddenDiskState(isGroupMoving)
                  : host.getDiskState(isGroupMoving),
          loop);
    }

    CompletableFuture<Boolean> confirmDisk(boolean isForced) {
      var durable = new CompletableFuture<Boolean>();
      loop.execute(
          () -> {
            if (isForced) {
              host.overrideDataLoss();
            }
            confirmer.accept(() -> durable.complete(true));
          });
      return durable;
    }
  }

  private final NodeContext node;
  private final NodeStart start;
  private final List<Shard> shards;
  private final List<LoopHost> hosts = new ArrayList<>();
  private boolean confirmed;

  DiskConfirmer(NodeContext node, StorageOpener.ReplicatedLog controllerLog, List<Shard> shards) {
    this.node = node;
    this.shards = shards;
    start = new NodeStart(node.self().id(), controllerLog.startId());
    hosts.add(
        new LoopHost(node.controlLoop(), controllerLog.host(), controllerLog.host()::confirmDisk));
    shards.forEach(
        shard ->
            hosts.add(new LoopHost(shard.getLoop(), shard.getReplicaHost(), shard::confirmDisk)));
  }

  void registerRpcs() {
    registerForwardedRpc(
        DiskRpcs.GET_NODE_START, NodeReference::nodeId, (_, _) -> completedFuture(start));
    registerForwardedRpc(
        DiskRpcs.CONFIRM_DISK,
        NodeStart::nodeId,
        (request, _) -> confirmDisk(request, /* isForced= */ false));
    registerForwardedRpc(
        DiskRpcs.FORCE_CONFIRM_DISK,
        NodeStart::nodeId,
        (request, _) -> confirmDisk(request, /* isForced= */ true));
  }

  /** Gives the worst state among the node's replicas, since they share one disk. */
  CompletableFuture<DiskState> fetchDiskState() {
    return fetchDiskState(/* isForced= */ false);
  }

  private CompletableFuture<DiskState> fetchDiskState(boolean isForced) {
    return Futures.collectAll(
            hosts.stream().map(host -> host.fetchDiskState(this::isGroupMoving, isForced)).toList())
        .thenApplyAsync(
            states -> states.stream().reduce(DiskState.CURRENT, DiskState::getWorse),
            node.controlLoop());
  }

  /** Runs on the loop of the group's host. */
  private boolean isGroupMoving(long groupId) {
    BucketPlacement placement = node.metadata().get().findPlacement(groupId);
    return placement != null && placement.phase() == BucketPlacement.Phase.MOVING;
  }

  private CompletableFuture<Confirmation> confirmDisk(NodeStart request, boolean isForced) {
    if (!request.equals(start)) {
      throw createRefusal("the node has restarted since the command began");
    }
    CompletableFuture<Confirmation> confirmation = confirmUnprovenDisk(isForced);
    return isForced ? confirmation.thenCompose(this::acceptHistoryLoss) : confirmation;
  }

  /** Lets the buckets whose logs conflict with history continue from its end. */
  private CompletableFuture<Confirmation> acceptHistoryLoss(Confirmation confirmation) {
    return Futures.collectAll(
            shards.stream()
                .map(
                    shard ->
                        CompletableFuture.supplyAsync(() -> acceptLoss(shard), shard.getLoop()))
                .toList())
        .thenApplyAsync(
            conflicts -> conflicts.contains(true) ? new Confirmation(true) : confirmation,
            node.controlLoop());
  }

  /** Returns whether a bucket of {@code shard} had a conflict. Runs on the shard's loop. */
  private static boolean acceptLoss(Shard shard) {
    boolean hadConflict = false;
    for (Bucket bucket : shard.getBuckets()) {
      hadConflict |= bucket.getHistoryGuard().hasConflict();
      bucket.getHistoryGuard().acceptLoss();
    }
    return hadConflict;
  }

  private CompletableFuture<Confirmation> confirmUnprovenDisk(boolean isForced) {
    if (confirmed) {
      return completedFuture(new Confirmation(false));
    }
    return fetchDiskState(isForced)
        .thenCompose(
            state ->
                switch (state) {
                  case CURRENT -> completedFuture(new Confirmation(false));
                  case UNPROVEN -> confirmReplicas(isForced);
                  case NEW ->
                      throw createRefusal(
                          "its recovering replicas started empty, and must hear from all of their members");
                  case DATA_LOST ->
                      throw createRefusal(
                          "it is known to be old, empty or damaged. Return the original disk, start the nodes that are down or, if one of them is gone permanently, run 'lodestar node remove ID --lost' for it");
                });
  }

  private CompletableFuture<Confirmation> confirmReplicas(boolean isForced) {
    LOG.warn(
        "An operator has confirmed that the disk of node {} is its original (forced: {})",
        start.nodeId(),
        isForced);
    return Futures.collectAll(hosts.stream().map(host -> host.confirmDisk(isForced)).toList())
        .thenApplyAsync(
            _ -> {
              confirmed = true;
              return new Confirmation(true);
            },
            node.controlLoop());
  }

  private RpcException createRefusal(String reason) {
    return new RpcException(
        RpcError.FAILED_PRECONDITION,
        "cannot confirm the disk of node " + start.nodeId() + ": " + reason);
  }

  /** Serves {@code method} by running {@code handler} on the node that the request names. */
  private <Q, R> void registerForwardedRpc(
      RpcMethod<Q, R> method, ToIntFunction<Q> getNodeId, RpcHandler<Q, R> handler) {
    RpcMethod<Q, R> forwarded =
        RpcMethod.of(
            "node." + method.name(), method.requestType(), method.responseType(), Permission.NODE);
    node.rpcServer().register(forwarded, handler);
    node.rpcServer()
        .register(
            method,
            (request, context) ->
                node.rpcClient()
                    .call(
                        node.metadata()
                            .get()
                            .getMember(getNodeId.applyAsInt(request))
                            .info()
                            .address(),
                        forwarded,
                        request,
                        context.timeoutNanos() / 10 * 9));
  }
}
