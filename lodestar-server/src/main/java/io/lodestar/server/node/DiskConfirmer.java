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
import java.util.function.Predicate;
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
  private boolean superseded;

  DiskConfirmer(NodeContext node, StorageOpener.ReplicatedLog controllerLog, List<Shard> shards) {
    this.node = node;
    this.shards = shards;
    start = new NodeStart(node.self().id(), controllerLog.startId());
    hosts.add(
        new LoopHost(node.controlLoop(), controllerLog.host(), controllerLog.host()::confirmDisk));
    shards.forEach(
        shard ->
            hosts.add(new LoopHost(shard.getLoop(), shard.getReplicaHost(), shard::confirmDisk)));
    Runnable listener = () -> node.controlLoop().execute(this::markSuperseded);
    hosts.forEach(host -> host.loop().execute(() -> host.host().setSupersessionListener(listener)));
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
    return fetchDiskState(/* isForced= */ false)
        .thenCompose(
            state ->
                state != DiskState.DATA_LOST
                    ? completedFuture(state)
                    : fetchDiskState(/* isForced= */ true)
                        .thenApply(
                            forced -> forced == DiskState.UNPROVEN ? DiskState.SUPERSEDED : state));
  }

  /** One exposed replica shows that a later disk has run, which may have served any group. */
  private void markSuperseded() {
    if (!superseded && !confirmed) {
      superseded = true;
      LOG.warn(
          "Peers know a later disk of node {}, so its replicas recover from them", start.nodeId());
      hosts.forEach(host -> host.loop().execute(host.host()::markSuperseded));
    }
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
    return updateBuckets(
            bucket -> {
              boolean hadConflict = bucket.getHistoryGuard().hasConflict();
              bucket.getHistoryGuard().acceptLoss();
              return hadConflict;
            })
        .thenApply(hadConflict -> hadConflict ? new Confirmation(true) : confirmation);
  }

  /** Runs {@code update} for each bucket on its loop, and gives whether any returned true. */
  private CompletableFuture<Boolean> updateBuckets(Predicate<Bucket> update) {
    return Futures.collectAll(
            shards.stream()
                .map(
                    shard ->
                        CompletableFuture.supplyAsync(
                            () -> shard.getBuckets().stream().filter(update).toList(),
                            shard.getLoop()))
                .toList())
        .thenApplyAsync(changed -> !changed.stream().allMatch(List::isEmpty), node.controlLoop());
  }

  private CompletableFuture<Confirmation> confirmUnprovenDisk(boolean isForced) {
    if (confirmed) {
      return endWaitsForHistory();
    }
    return (isForced ? fetchDiskState(/* isForced= */ true) : fetchDiskState())
        .thenCompose(
            state ->
                switch (state) {
                  case CURRENT -> endWaitsForHistory();
                  case UNPROVEN -> confirmReplicas(isForced);
                  case NEW ->
                      throw createRefusal(
                          "its recovering replicas started empty, and must hear from all of their members");
                  case SUPERSEDED ->
                      throw createRefusal(
                          "it is known to be old, empty or damaged: the node has since run on another disk, or on a copy of this one. Start it on that, or add --force to discard the writes that only that disk holds");
                  case DATA_LOST ->
                      throw createRefusal(
                          "it is known to be old, empty or damaged. Return the original disk, start the nodes that are down or, if one of them is gone permanently, run 'lodestar node remove ID --lost' for it");
                });
  }

  /** Serves a node whose replicas have recovered together with other rebooted ones. */
  private CompletableFuture<Confirmation> endWaitsForHistory() {
    return updateBuckets(
            bucket -> {
              boolean wasWaiting = bucket.getReplica().awaitsHistory();
              bucket.getReplica().markComparedWithHistory();
              return wasWaiting;
            })
        .thenApply(Confirmation::new);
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
