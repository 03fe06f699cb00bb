package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds, drains and removes nodes on the controller's leader. */
final class NodeAdmin {
  private static final Logger LOG = LoggerFactory.getLogger(NodeAdmin.class);

  private record JoinResult(
      ControllerRpcs.MetadataUpdate metadata, Map<ControllerRpcs.Join, RpcException> refusals) {}

  private record JoinBatch(
      List<ControllerRpcs.Join> requests, CompletableFuture<JoinResult> result) {}

  private final Leadership leadership;
  private CompletableFuture<?> lastJoin = CompletableFuture.completedFuture(Empty.INSTANCE);

  /** The joins that wait for the current change to commit. */
  private @Nullable JoinBatch openBatch;

  private final EventLoop loop;
  private final int completeNodeCount;

  NodeAdmin(Leadership leadership, EventLoop loop, int completeNodeCount) {
    this.completeNodeCount = completeNodeCount;
    this.loop = loop;
    this.leadership = leadership;
  }

  /** Joins that arrive together share one change, since every change reaches every node. */
  CompletableFuture<ControllerRpcs.MetadataUpdate> joinNode(ControllerRpcs.Join request) {
    if (openBatch == null) {
      List<ControllerRpcs.Join> requests = new ArrayList<>();
      openBatch =
          new JoinBatch(requests, lastJoin.thenComposeAsync(_ -> commitJoins(requests), loop));
      lastJoin = openBatch.result().handle((_, _) -> Empty.INSTANCE);
    }
    openBatch.requests().add(request);
    return openBatch
        .result()
        .thenApply(
            result -> {
              RpcException refusal = result.refusals().get(request);
              if (refusal != null) {
                throw refusal;
              }
              return result.metadata();
            });
  }

  private CompletableFuture<JoinResult> commitJoins(List<ControllerRpcs.Join> requests) {
    openBatch = null;
    Map<ControllerRpcs.Join, RpcException> refusals = new HashMap<>();
    return leadership
        .editMetadata(
            editor -> {
              for (ControllerRpcs.Join request : requests) {
                try {
                  addNode(editor, request);
                } catch (RpcException e) {
                  refusals.put(request, e);
                }
              }
            })
        .thenCompose(_ -> leadership.fetchMetadata(ControllerRpcs.FetchMetadata.COMPLETE))
        .thenApply(metadata -> new JoinResult(metadata, refusals));
  }

  CompletableFuture<Empty> drainNode(AdminRpcs.DrainNode request) {
    checkArgument(request.requestId() != null, "the request has no requestId");
    return leadership
        .probeNodes()
        .thenCompose(
            runningNodes ->
                leadership.editOnce(
                    new AdminRequest(
                        request.requestId(),
                        ChangeVersions.getNodeSubject(request.nodeId()),
                        request.baseVersion()),
                    editor -> applyDrain(editor, request, runningNodes)));
  }

  /** It edits the node even if its state stays, so that the request's id is recorded. */
  private static void applyDrain(
      MetadataEditor editor, AdminRpcs.DrainNode request, Set<Integer> runningNodes) {
    NodeMetadata node = editor.getBase().getMember(request.nodeId());
    NodeState state = node.state();
    if (request.cancel() && state == NodeState.DRAINING) {
      state = NodeState.ACTIVE;
    } else if (!request.cancel() && state == NodeState.ACTIVE) {
      checkDrain(editor.getBase(), request.nodeId(), runningNodes);
      state = NodeState.DRAINING;
      LOG.info("Draining node {}", request.nodeId());
    }
    editor.putNode(node.info(), state);
  }

  CompletableFuture<Empty> removeNode(AdminRpcs.RemoveNode request) {
    int nodeId = request.nodeId();
    return leadership
        .editMetadata(
            editor -> {
              ClusterMetadata metadata = editor.getBase();
              if (metadata.hasNodeLeft(nodeId)) {
                return;
              }
              NodeInfo node = metadata.getMember(nodeId).info();
              int replicaCount = listHostedGroups(metadata, nodeId).size();
              if (!request.lost() && replicaCount > 0) {
                throw new RpcException(
                    RpcError.FAILED_PRECONDITION,
                    "node "
                        + nodeId
                        + " still hosts "
                        + replicaCount
                        + " replicas; drain it first");
              }
              editor.putNode(node, request.lost() ? NodeState.LOST : NodeState.REMOVED);
              LOG.info("Removing node {} (lost: {})", nodeId, request.lost());
            })
        .thenCompose(_ -> leadership.waitForPropagation())
        .thenApply(_ -> Empty.INSTANCE);
  }

  CompletableFuture<ControllerRpcs.MetadataUpdate> prepareReset(
      ControllerRpcs.PrepareReset request) {
    return leadership
        .probeNodes()
        .thenCompose(
            runningNodes ->
                leadership.editMetadata(
                    editor -> placeLostBuckets(editor, request.groupIds(), runningNodes)))
        .thenCompose(_ -> leadership.fetchMetadata(ControllerRpcs.FetchMetadata.COMPLETE));
  }

  /** One replica suffices, since the repair adds the others once it leads. */
  private static void placeLostBuckets(
      MetadataEditor editor, List<Long> groupIds, Set<Integer> runningNodes) {
    ClusterMetadata metadata = editor.getBase();
    Iterator<Integer> targets =
        Iterators.cycle(
            runningNodes.stream()
                .filter(nodeId -> metadata.isNodeInState(nodeId, NodeState.ACTIVE))
                .sorted()
                .toList());
    for (long groupId : groupIds) {
      BucketPlacement placement = metadata.findPlacement(groupId);
      if (placement != null
          && placement.getHosts().stream().allMatch(metadata::hasNodeLeft)
          && targets.hasNext()) {
        if (placement.phase() == BucketPlacement.Phase.NEW) {
          editor.markStable(groupId);
        }
        editor.setReplicas(groupId, List.of(targets.next()));
      }
    }
  }

  private void addNode(MetadataEditor editor, ControllerRpcs.Join request) {
    ClusterMetadata metadata = editor.build();
    NodeInfo node = request.node();
    int requiredVersion = metadata.clusterVersion().required();
    if (!request.release().supportsVersion(requiredVersion)) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          request.release().describeUnsupportedVersion(requiredVersion));
    }
    if (metadata.findMember(node.address()) != null) {
      return;
    }
    int nodeId = node.id() == NodeInfo.NO_NODE ? metadata.nodes().lastKey() + 1 : node.id();
    NodeInfo existing = metadata.findNode(nodeId);
    if (existing != null) {
      throw new RpcException(
          RpcError.ALREADY_EXISTS,
          "node.id=" + nodeId + " was given to the node at " + existing.address());
    }
    editor.putNode(
        new NodeInfo(nodeId, node.address(), node.rack(), node.shardCount()), request.state());
    editor.setRelease(nodeId, request.release());
    editor.setPartial(nodeId, metadata.listCompleteNodes().size() >= completeNodeCount);
    LOG.info("Adding node {} at {}", nodeId, node.address());
  }

  /** Refuses a drain that cannot finish, or would leave a group with fewer replicas. */
  private static void checkDrain(ClusterMetadata metadata, int nodeId, Set<Integer> runningNodes) {
    long remainingCount =
        runningNodes.stream()
            .filter(other -> other != nodeId && metadata.isNodeInState(other, NodeState.ACTIVE))
            .count();
    for (long groupId : listHostedGroups(metadata, nodeId)) {
      List<Integer> replicas = requireNonNull(metadata.findPlacement(groupId)).replicas();
      long runningCount = replicas.stream().filter(runningNodes::contains).count();
      String cause = null;
      if (remainingCount < replicas.size()) {
        cause =
            "has %d replicas, and only %d running nodes would remain; add a node first"
                .formatted(replicas.size(), remainingCount);
      } else if (runningCount <= replicas.size() / 2) {
        cause = "lacks a running majority of its replicas " + replicas;
      }
      if (cause != null) {
        throw new RpcException(
            RpcError.FAILED_PRECONDITION,
            "cannot drain node " + nodeId + ": " + describeGroup(metadata, groupId) + " " + cause);
      }
    }
  }

  private static List<Long> listHostedGroups(ClusterMetadata metadata, int nodeId) {
    List<Long> groupIds = new ArrayList<>();
    metadata.forEachBucket(
        (groupId, placement) -> {
          if (placement.isHostedBy(nodeId)) {
            groupIds.add(groupId);
          }
        });
    if (metadata.controller().isHostedBy(nodeId)) {
      groupIds.add(GroupIds.CONTROLLER);
    }
    return groupIds;
  }

  private static String describeGroup(ClusterMetadata metadata, long groupId) {
    TableMetadata table = metadata.tables().get(GroupIds.getTableId(groupId));
    return table == null
        ? "the controller"
        : "bucket " + GroupIds.getBucket(groupId) + " of table '" + table.info().name() + "'";
  }
}
