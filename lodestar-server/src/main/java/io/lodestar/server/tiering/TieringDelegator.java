package io.lodestar.server.tiering;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.store.StoreProbe;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets followers tier the buckets of a leader that cannot use the blob store. They have the same
 * committed changes, so no leadership has to move. Runs on the control loop.
 */
final class TieringDelegator {
  /**
   * Changes that the leader may tier. A follower tiers no others: before a new epoch, its log may
   * have a tail that does not continue history.
   */
  record Delegation(long groupId, int leaderId, int epoch, long endOffset) {}

  record DelegateTiering(List<Delegation> delegations) {}

  /** Fails if the receiver cannot use the blob store either. */
  private static final RpcMethod<DelegateTiering, Empty> DELEGATE =
      RpcMethod.of("history.delegateTiering", DelegateTiering.class, Empty.class, Permission.NODE);

  private static final Logger LOG = LoggerFactory.getLogger(TieringDelegator.class);

  private final NodeContext node;
  private final StoreProbe probe;

  /** For each node that has failed a call, the value of {@link #failureCount} after that. */
  private final Map<Integer, Long> lastFailures = new HashMap<>();

  private long failureCount;
  private boolean busy;
  private boolean delegating;
  private boolean isStoreUnusable;

  TieringDelegator(NodeContext node, StoreProbe probe, List<ShardTiering> shards) {
    this.node = node;
    this.probe = probe;
    node.rpcServer()
        .register(
            DELEGATE,
            (request, _) -> {
              List<Delegation> delegations = List.copyOf(request.delegations());
              return probe
                  .checkWritable()
                  .thenApply(
                      result -> {
                        shards.forEach(shard -> shard.addDelegations(delegations));
                        return result;
                      });
            });
  }

  /** Returns whether the last probe of the blob store failed. */
  boolean isStoreUnusable() {
    return isStoreUnusable;
  }

  /** Delegates {@code stalledBacklogs}, whose rounds fail or hang, if the store is the cause. */
  void poll(List<Backlog> stalledBacklogs) {
    if (busy || (stalledBacklogs.isEmpty() && !isStoreUnusable)) {
      return;
    }
    busy = true;
    probe
        .checkWritable()
        .whenComplete((_, failure) -> isStoreUnusable = failure != null)
        .thenRun(() -> delegating = false)
        .exceptionallyCompose(
            failure ->
                delegateBacklogs(stalledBacklogs)
                    .thenAccept(
                        results -> {
                          if (!results.isEmpty() && !delegating) {
                            delegating = true;
                            LOG.warn(
                                "Followers tier this node's buckets, because it cannot use the blob store: {}",
                                RpcException.from(failure).getMessage());
                          }
                        }))
        .whenComplete((_, _) -> busy = false);
  }

  private CompletableFuture<List<Empty>> delegateBacklogs(List<Backlog> backlogs) {
    ClusterMetadata metadata = node.metadata().get();
    int selfId = node.self().id();
    Map<Integer, List<Delegation>> delegationsByNode = new TreeMap<>();
    for (Backlog backlog : backlogs) {
      BucketPlacement placement = metadata.findPlacement(backlog.groupId());
      if (placement != null) {
        var delegation =
            new Delegation(backlog.groupId(), selfId, backlog.epoch(), backlog.endOffset());
        placement.getHosts().stream()
            .filter(nodeId -> nodeId != selfId)
            .min(Comparator.comparingLong(nodeId -> lastFailures.getOrDefault(nodeId, 0L)))
            .ifPresent(
                nodeId ->
                    delegationsByNode
                        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(delegation));
      }
    }
    List<CompletableFuture<Empty>> calls = new ArrayList<>();
    delegationsByNode.forEach(
        (nodeId, delegations) ->
            calls.add(
                node.rpcClient()
                    .call(
                        metadata.getNode(nodeId).address(),
                        DELEGATE,
                        new DelegateTiering(delegations),
                        StoreProbe.TIMEOUT_NANOS)
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null) {
                            lastFailures.put(nodeId, ++failureCount);
                          }
                        })));
    return Futures.collectSuccessful(calls);
  }
}
