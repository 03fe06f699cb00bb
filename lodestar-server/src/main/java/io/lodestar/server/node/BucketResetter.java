package io.lodestar.server.node;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.LossPlan.Action;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.MetadataCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts new logs for the buckets whose reset from history an operator has confirmed.
 *
 * <p>The controller's current placement names every node that can hold a log of a bucket, and the
 * lost ones are fenced. If none of the others has a log, a new one therefore replaces nothing that
 * can still commit. Runs on the control loop.
 */
final class BucketResetter {
  private static final Logger LOG = LoggerFactory.getLogger(BucketResetter.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final NodeContext node;
  private final Set<Long> pendingGroupIds;
  private final Set<Integer> lostNodeIds;

  BucketResetter(NodeContext node, List<Long> groupIds, Set<Integer> lostNodeIds) {
    this.lostNodeIds = lostNodeIds;
    this.node = node;
    pendingGroupIds = new TreeSet<>(groupIds);
  }

  /** Gives the number of buckets that still have no log at {@code deadlineNanos}. */
  CompletableFuture<Integer> resetBuckets(long deadlineNanos) {
    return Futures.repeatWhile(
            node.controlLoop(),
            () ->
                !pendingGroupIds.isEmpty() && node.controlLoop().getNanoTime() - deadlineNanos < 0,
            () ->
                attemptReset()
                    .handle((_, _) -> Empty.INSTANCE)
                    .thenCompose(_ -> Futures.sleep(node.controlLoop(), RETRY_DELAY_NANOS)))
        .thenApply(_ -> pendingGroupIds.size());
  }

  private CompletableFuture<?> attemptReset() {
    return node.controller()
        .callLeader(
            ControllerRpcs.PREPARE_RESET,
            new ControllerRpcs.PrepareReset(List.copyOf(pendingGroupIds)),
            LossSurvey.CALL_TIMEOUT_NANOS)
        .thenCompose(
            update -> {
              var metadata =
                  ClusterMetadata.fromDelta(MetadataCodec.decode(requireNonNull(update.delta())));
              pendingGroupIds.removeIf(groupId -> metadata.findPlacement(groupId) == null);
              if (!lostNodeIds.stream().allMatch(metadata::hasNodeLeft)) {
                throw new RpcException(
                    RpcError.UNAVAILABLE, "the controller has yet to record the loss");
              }
              List<Integer> survivorIds =
                  pendingGroupIds.stream()
                      .flatMap(groupId -> getPlacement(metadata, groupId).getHosts().stream())
                      .filter(nodeId -> !lostNodeIds.contains(nodeId))
                      .distinct()
                      .toList();
              return LossSurvey.surveyNodes(
                      node.rpcClient(), metadata, lostNodeIds, survivorIds, pendingGroupIds)
                  .thenCompose(survey -> startLogs(metadata, survey));
            });
  }

  /** A bucket stays pending until a later survey finds its log. */
  private CompletableFuture<?> startLogs(ClusterMetadata metadata, LossSurvey survey) {
    pendingGroupIds.retainAll(
        survey.listVerdicts(pendingGroupIds).stream()
            .filter(verdict -> verdict.action() == Action.RESET)
            .map(LossSurvey.Verdict::groupId)
            .collect(Collectors.toSet()));
    Map<Integer, Map<Long, Long>> versionsByStarter = new TreeMap<>();
    for (long groupId : pendingGroupIds) {
      Integer starterId = survey.findLogStarter(groupId);
      if (starterId != null) {
        versionsByStarter
            .computeIfAbsent(starterId, _ -> new TreeMap<>())
            .put(groupId, getPlacement(metadata, groupId).targetVersion());
      }
    }
    return Futures.collectAll(
        versionsByStarter.entrySet().stream()
            .map(
                starter -> {
                  LOG.warn(
                      "Resetting {} buckets from history on node {}",
                      starter.getValue().size(),
                      starter.getKey());
                  return node.rpcClient()
                      .call(
                          metadata.getNode(starter.getKey()).address(),
                          ReplicaInspector.START_LOGS,
                          new ReplicaInspector.StartLogs(
                              survey.getStartId(starter.getKey()), starter.getValue()),
                          LossSurvey.CALL_TIMEOUT_NANOS);
                })
            .toList());
  }

  private static BucketPlacement getPlacement(ClusterMetadata metadata, long groupId) {
    return requireNonNull(metadata.findPlacement(groupId));
  }
}
