package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.FutureFailures;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.DeltaCache;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.controller.NodeRpcs.Description;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@link AdminRpcs#REMOVE_NODE}. A lost node may be the reason why the controller has no
 * majority, so this node tells the others itself; their heartbeats later tell the controller.
 */
final class NodeRemover {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRemover.class);
  private static final long CONTROLLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeContext node;
  private final MetadataCache cache;
  private final LocalMetadataSync localSync;
  private final CompleteNodeClient completeNodes;

  NodeRemover(
      NodeContext node,
      MetadataCache cache,
      LocalMetadataSync localSync,
      CompleteNodeClient completeNodes) {
    this.completeNodes = completeNodes;
    this.node = node;
    this.cache = cache;
    this.localSync = localSync;
  }

  void registerRpcs() {
    node.rpcServer().register(AdminRpcs.REMOVE_NODE, this::removeNode);
    node.rpcServer()
        .register(
            NodeRpcs.DESCRIBE_PEER,
            (peer, _) ->
                NodeRpcs.describeNode(
                    node.rpcClient(),
                    cache.getMetadata().getMember(peer.id()).info().address(),
                    cache.createRequest(node.self().id())));
    node.rpcServer()
        .register(NodeRpcs.PUSH_METADATA, (update, _) -> cache.applyDelta(update.delta()));
    node.rpcServer()
        .register(
            NodeRpcs.MARK_LOST,
            (request, _) ->
                cache
                    .applyDelta(request.delta())
                    .thenCompose(_ -> localSync.updateCache())
                    .thenCompose(_ -> cache.addLostNodes(List.of(request.nodeId())))
                    .exceptionallyCompose(this::describeStoreFailure));
  }

  private <T> CompletableFuture<T> describeStoreFailure(Throwable failure) {
    return CompletableFuture.failedFuture(
        FutureFailures.unwrapFailure(failure) instanceof IOException cause
            ? new RpcException(
                RpcError.FAILED_PRECONDITION,
                ("node %d cannot store the cluster's metadata: %s; free space in its data directory"
                        + " or repair its disk, and repeat the command")
                    .formatted(node.self().id(), cause.getMessage()))
            : failure);
  }

  private CompletableFuture<Empty> removeNode(AdminRpcs.RemoveNode request, RpcContext context) {
    if (!request.lost()) {
      return node.controller()
          .callLeader(ControllerRpcs.REMOVE_NODE, request, context.timeoutNanos() / 10 * 9);
    }
    if (cache.getMetadata().hasNodeLeft(request.nodeId())) {
      return completedFuture(Empty.INSTANCE);
    }
    return discoverMembers()
        .thenCompose(
            running -> {
              if (cache.getMetadata().hasNodeLeft(request.nodeId())) {
                return completedFuture(List.of());
              }
              NodeInfo lostNode = cache.getMetadata().getMember(request.nodeId()).info();
              return checkUnreachable(lostNode, running)
                  .thenCompose(_ -> fetchNewestMetadata(running))
                  .thenCompose(newest -> announceLoss(lostNode.id(), running, newest));
            })
        // The controller stays without a leader if further nodes have yet to be declared lost.
        .thenCompose(
            _ ->
                node.controller()
                    .callLeader(ControllerRpcs.REMOVE_NODE, request, CONTROLLER_TIMEOUT_NANOS)
                    .exceptionally(_ -> Empty.INSTANCE));
  }

  /** Asks the others too, because only this node's link to {@code lostNode} may be broken. */
  private CompletableFuture<?> checkUnreachable(NodeInfo lostNode, List<Description> running) {
    checkAbsent(lostNode, running);
    return collectDescriptions(
            running.stream()
                .filter(member -> member.node().id() != node.self().id())
                .map(
                    member ->
                        node.rpcClient()
                            .call(
                                member.node().address(),
                                NodeRpcs.DESCRIBE_PEER,
                                lostNode,
                                NodeRpcs.TIMEOUT_NANOS))
                .toList())
        .thenAccept(answers -> checkAbsent(lostNode, answers));
  }

  private static void checkAbsent(NodeInfo lostNode, List<Description> running) {
    if (running.stream().anyMatch(description -> description.node().id() == lostNode.id())) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "node %d is running at %s; drain it instead"
              .formatted(lostNode.id(), lostNode.address()));
    }
  }

  /**
   * Returns the running members, after adopting the newest metadata among them. This node may have
   * been cut off, so that metadata can name further members, which are then asked too.
   */
  private CompletableFuture<List<Description>> discoverMembers() {
    ClusterMetadata metadata = cache.getMetadata();
    return describeMembers(metadata)
        .thenCompose(
            running ->
                Futures.collectAll(
                        running.stream().map(member -> cache.applyDelta(member.delta())).toList())
                    .exceptionallyCompose(this::describeStoreFailure)
                    .thenCompose(
                        _ ->
                            metadata.nodes().keySet().equals(cache.getMetadata().nodes().keySet())
                                ? completedFuture(running)
                                : discoverMembers()));
  }

  private CompletableFuture<List<Description>> describeMembers(ClusterMetadata metadata) {
    var calls =
        metadata.getMembers().stream()
            .map(
                member ->
                    NodeRpcs.describeNodeWithDelta(
                        node.rpcClient(),
                        node.controlLoop().getRandom(),
                        member.info().address(),
                        cache.createRequest(node.self().id())))
            .toList();
    return collectDescriptions(calls);
  }

  private CompletableFuture<List<Description>> collectDescriptions(
      List<CompletableFuture<Description>> calls) {
    UUID clusterId = cache.getMetadata().clusterId();
    return Futures.collectSuccessful(calls)
        .thenApply(
            descriptions ->
                descriptions.stream()
                    .filter(description -> clusterId.equals(description.clusterId()))
                    .toList());
  }

  /**
   * A forced recovery from older metadata would undo the moves and tables that running nodes took
   * part in.
   */
  private CompletableFuture<ClusterMetadata> fetchNewestMetadata(List<Description> running) {
    long newestVersion = running.stream().mapToLong(Description::metadataVersion).max().orElse(0);
    return completeNodes
        .fetchMetadata(newestVersion)
        .thenApply(
            metadata -> {
              if (!metadata.partial() && metadata.version() >= newestVersion) {
                return metadata;
              }
              long completeVersion = metadata.partial() ? 0 : metadata.version();
              throw new RpcException(
                  RpcError.FAILED_PRECONDITION,
                  ("no reachable node has all of metadata version %d; start one of the nodes %s. Only if they are all outdated"
                          + " or permanently lost, stop the nodes %s until this command has succeeded, which discards the changes after version %d")
                      .formatted(
                          newestVersion,
                          cache.getMetadata().listCompleteNodes().stream()
                              .map(NodeInfo::id)
                              .toList(),
                          running.stream()
                              .filter(member -> member.metadataVersion() > completeVersion)
                              .map(member -> member.node().id())
                              .toList(),
                          completeVersion));
            });
  }

  /** The metadata goes first, since a surviving controller replica may lack the newest. */
  private CompletableFuture<List<Empty>> announceLoss(
      int nodeId, List<Description> running, ClusterMetadata newest) {
    LOG.warn("Declaring node {} lost", nodeId);
    var deltas = new DeltaCache();
    return Futures.collectAll(
        running.stream()
            .map(
                description ->
                    node.rpcClient()
                        .call(
                            description.node().address(),
                            NodeRpcs.MARK_LOST,
                            new NodeRpcs.MarkLost(
                                nodeId,
                                deltas.getDelta(
                                    newest,
                                    description.metadataVersion(),
                                    description.node().id())),
                            CONTROLLER_TIMEOUT_NANOS))
            .toList());
  }
}
