package io.lodestar.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.core.admin.NodeState;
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
import io.lodestar.server.node.LossPlanner.Declaration;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@link AdminRpcs#REMOVE_NODE} and {@link LossRpcs}. A lost node may be the reason why the
 * controller has no majority, so this node tells the others itself; their heartbeats later tell the
 * controller.
 */
final class NodeRemover {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRemover.class);
  private static final long CONTROLLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RESET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext node;
  private final MetadataCache cache;
  private final LocalMetadataSync localSync;
  private final CompleteNodeClient completeNodes;
  private final LossPlanner planner;

  NodeRemover(
      NodeContext node,
      MetadataCache cache,
      LocalMetadataSync localSync,
      CompleteNodeClient completeNodes,
      LossPlanner planner) {
    this.planner = planner;
    this.completeNodes = completeNodes;
    this.node = node;
    this.cache = cache;
    this.localSync = localSync;
  }

  void registerRpcs() {
    node.rpcServer().register(AdminRpcs.REMOVE_NODE, this::removeNode);
    node.rpcServer()
        .register(
            LossRpcs.PLAN_LOSS,
            (request, _) -> prepareDeclaration(request.nodeIds()).thenCompose(planner::createPlan));
    node.rpcServer().register(LossRpcs.APPLY_PLAN, (request, _) -> applyPlan(request));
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
                    .thenCompose(_ -> cache.addLostNodes(request.nodeIds()))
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
    if (cache.getMetadata().isNodeInState(request.nodeId(), NodeState.REMOVED)) {
      return completedFuture(Empty.INSTANCE);
    }
    return prepareDeclaration(List.of(request.nodeId()))
        .thenCompose(
            declaration -> {
              if (declaration.countDiscardedVersions() > 0 && hasNewLoss(declaration)) {
                throw createIncompleteMetadataException(
                    declaration.metadata().version() + declaration.countDiscardedVersions());
              }
              return declareLoss(declaration);
            })
        .thenApply(_ -> Empty.INSTANCE);
  }

  private CompletableFuture<LossRpcs.Outcome> applyPlan(LossRpcs.ApplyPlan request) {
    return prepareDeclaration(request.nodeIds())
        .thenCompose(
            declaration ->
                planner
                    .createPlan(declaration)
                    .thenCompose(
                        plan -> {
                          // A repetition of a completed call finds nothing to decide.
                          if (!plan.id().equals(request.planId())
                              && (hasNewLoss(declaration) || !listResets(declaration).isEmpty())) {
                            throw new RpcException(
                                RpcError.FAILED_PRECONDITION,
                                "the plan is now %s, not %s; review it again"
                                    .formatted(plan.id(), request.planId()));
                          }
                          return declareLoss(declaration);
                        }));
  }

  private boolean hasNewLoss(Declaration declaration) {
    return !declaration.nodeIds().stream().allMatch(cache::hasNodeLeft);
  }

  private static List<Long> listResets(Declaration declaration) {
    return declaration.verdicts().stream()
        .filter(verdict -> verdict.action() == LossPlan.Action.RESET)
        .map(LossSurvey.Verdict::groupId)
        .toList();
  }

  /** Changes nothing but this node's own metadata, which it brings up to date. */
  private CompletableFuture<Declaration> prepareDeclaration(List<Integer> requestedIds) {
    checkArgument(requestedIds != null && !requestedIds.isEmpty(), "the request has no nodeIds");
    List<Integer> nodeIds = List.copyOf(new TreeSet<>(requestedIds));
    return discoverMembers()
        .thenCompose(
            running ->
                Futures.collectAll(
                        nodeIds.stream()
                            .filter(nodeId -> !cache.getMetadata().hasNodeLeft(nodeId))
                            .map(nodeId -> cache.getMetadata().getMember(nodeId).info())
                            .map(lostNode -> checkUnreachable(lostNode, running))
                            .toList())
                    .thenCompose(_ -> fetchCompleteMetadata(running))
                    .thenCompose(metadata -> surveyLoss(nodeIds, running, metadata)));
  }

  private CompletableFuture<Declaration> surveyLoss(
      List<Integer> nodeIds, List<Description> running, ClusterMetadata metadata) {
    Set<Integer> lostNodeIds = new TreeSet<>(cache.getLostNodes());
    lostNodeIds.addAll(nodeIds);
    Map<Integer, Long> versions = new TreeMap<>();
    running.forEach(member -> versions.put(member.node().id(), member.metadataVersion()));
    Set<Long> groupIds = LossSurvey.listGroupsOn(metadata, lostNodeIds);
    return LossSurvey.surveyNodes(
            node.rpcClient(),
            metadata,
            lostNodeIds,
            versions.keySet().stream().filter(nodeId -> metadata.findNode(nodeId) != null).toList(),
            groupIds)
        .thenApply(
            survey ->
                new Declaration(
                    nodeIds, lostNodeIds, metadata, versions, survey.listVerdicts(groupIds)));
  }

  private CompletableFuture<LossRpcs.Outcome> declareLoss(Declaration declaration) {
    List<Integer> nodeIds =
        declaration.nodeIds().stream()
            .filter(nodeId -> !declaration.metadata().hasNodeLeft(nodeId))
            .toList();
    return announceLoss(nodeIds, declaration)
        // The controller stays without a leader if further nodes have yet to be declared lost.
        .thenCompose(
            _ ->
                Futures.collectSuccessful(
                    nodeIds.stream()
                        .map(
                            nodeId ->
                                node.controller()
                                    .callLeader(
                                        ControllerRpcs.REMOVE_NODE,
                                        new AdminRpcs.RemoveNode(nodeId, /* lost= */ true),
                                        CONTROLLER_TIMEOUT_NANOS))
                        .toList()))
        .thenCompose(
            _ ->
                new BucketResetter(node, listResets(declaration), declaration.lostNodeIds())
                    .resetBuckets(node.controlLoop().getNanoTime() + RESET_TIMEOUT_NANOS))
        .thenApply(LossRpcs.Outcome::new);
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

  /** Returns the newest version that a running node has in full. */
  private CompletableFuture<ClusterMetadata> fetchCompleteMetadata(List<Description> running) {
    long newestVersion = running.stream().mapToLong(Description::metadataVersion).max().orElse(0);
    return completeNodes
        .fetchMetadata(newestVersion)
        .thenApply(
            metadata -> {
              if (metadata.partial()) {
                throw createIncompleteMetadataException(newestVersion);
              }
              return metadata;
            });
  }

  private RpcException createIncompleteMetadataException(long version) {
    return new RpcException(
        RpcError.FAILED_PRECONDITION,
        ("no reachable node has all of metadata version %d; start one of the nodes %s. Only if"
                + " they are all outdated or permanently lost, confirm the plan of 'lodestar node"
                + " remove ID --lost', which discards the changes that they lack")
            .formatted(
                version,
                cache.getMetadata().listCompleteNodes().stream().map(NodeInfo::id).toList()));
  }

  /**
   * The metadata goes first, since a surviving controller replica may lack the newest. A node with
   * a discarded version must not start epochs by it, and learns of the loss from the controller.
   */
  private CompletableFuture<List<Empty>> announceLoss(
      List<Integer> nodeIds, Declaration declaration) {
    if (nodeIds.isEmpty()) {
      return completedFuture(List.of());
    }
    LOG.warn("Declaring nodes {} lost", nodeIds);
    ClusterMetadata metadata = declaration.metadata();
    var deltas = new DeltaCache();
    return Futures.collectAll(
        declaration.runningVersions().entrySet().stream()
            .filter(running -> running.getValue() <= metadata.version())
            .map(
                running ->
                    node.rpcClient()
                        .call(
                            cache.getMetadata().getNode(running.getKey()).address(),
                            NodeRpcs.MARK_LOST,
                            new NodeRpcs.MarkLost(
                                nodeIds,
                                deltas.getDelta(metadata, running.getValue(), running.getKey())),
                            CONTROLLER_TIMEOUT_NANOS))
            .toList());
  }
}
