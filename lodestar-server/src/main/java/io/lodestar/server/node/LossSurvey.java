package io.lodestar.server.node;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.LossPlan.Action;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.raft.RaftLogSummary;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.node.ReplicaInspector.NodeLogs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The logs that the surviving nodes hold of the buckets on lost nodes, and what follows. */
final class LossSurvey {
  static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** {@code sourceNodeId} has the best log, and is null if no survivor has one. */
  record Verdict(long groupId, Action action, @Nullable Integer sourceNodeId) {}

  private final ClusterMetadata metadata;
  private final Set<Integer> lostNodeIds;
  private final SortedMap<Integer, NodeLogs> answers = new TreeMap<>();
  private final Map<Long, Map<Integer, RaftLogSummary>> summaries = new HashMap<>();

  private LossSurvey(ClusterMetadata metadata, Set<Integer> lostNodeIds) {
    this.metadata = metadata;
    this.lostNodeIds = lostNodeIds;
  }

  /** Asks {@code nodeIds}, which must all answer. {@code metadata} must be complete. */
  static CompletableFuture<LossSurvey> surveyNodes(
      RpcClient client,
      ClusterMetadata metadata,
      Set<Integer> lostNodeIds,
      Collection<Integer> nodeIds,
      Set<Long> groupIds) {
    var survey = new LossSurvey(metadata, lostNodeIds);
    return Futures.collectAll(
            nodeIds.stream()
                .map(
                    nodeId ->
                        client
                            .call(
                                metadata.getNode(nodeId).address(),
                                ReplicaInspector.SUMMARIZE_LOGS,
                                new ReplicaInspector.Groups(groupIds),
                                CALL_TIMEOUT_NANOS)
                            .thenAccept(logs -> survey.addAnswer(nodeId, logs)))
                .toList())
        .thenApply(_ -> survey);
  }

  /** Returns the buckets that have a replica on one of {@code nodeIds}. */
  static Set<Long> listGroupsOn(ClusterMetadata metadata, Set<Integer> nodeIds) {
    Set<Long> groupIds = new TreeSet<>();
    metadata.forEachBucket(
        (groupId, placement) -> {
          if (!Collections.disjoint(placement.getHosts(), nodeIds)) {
            groupIds.add(groupId);
          }
        });
    return groupIds;
  }

  /** Omits the buckets of which the survivors hold every acknowledged write. */
  List<Verdict> listVerdicts(Set<Long> groupIds) {
    List<Verdict> verdicts = new ArrayList<>();
    for (long groupId : groupIds) {
      BucketPlacement placement = metadata.findPlacement(groupId);
      if (placement == null) {
        continue;
      }
      Integer sourceId = findBestLog(groupId);
      boolean hasAllAnswers = answers.keySet().containsAll(listSurvivors(groupId));
      if (sourceId == null ? hasAllAnswers : mayLackWrites(groupId, placement, sourceId)) {
        Action action = sourceId == null ? Action.RESET : Action.CONTINUE;
        verdicts.add(new Verdict(groupId, hasAllAnswers ? action : Action.WAIT, sourceId));
      } else if (sourceId == null && isMajorityGone(groupId, placement.replicas())) {
        verdicts.add(new Verdict(groupId, Action.WAIT, null));
      }
    }
    return verdicts;
  }

  /**
   * Returns the survivor that starts the group's new log, or null while it has not opened its
   * replica or another has yet to discard a partial copy. Every command chooses the same one.
   */
  @Nullable Integer findLogStarter(long groupId) {
    List<Integer> survivors = listSurvivors(groupId).stream().sorted().toList();
    return !survivors.isEmpty()
            && summaries.getOrDefault(groupId, Map.of()).keySet().containsAll(survivors)
            && survivors.stream()
                .skip(1)
                .allMatch(nodeId -> getSummary(groupId, nodeId).latest().voters().isEmpty())
        ? survivors.getFirst()
        : null;
  }

  long getStartId(int nodeId) {
    return requireNonNull(answers.get(nodeId)).startId();
  }

  private void addAnswer(int nodeId, NodeLogs logs) {
    answers.put(nodeId, logs);
    logs.logs()
        .forEach(
            log ->
                summaries
                    .computeIfAbsent(log.groupId(), _ -> new TreeMap<>())
                    .put(nodeId, log.summary()));
  }

  /** A log that does not name its own node is a partial copy, which cannot be elected. */
  private @Nullable Integer findBestLog(long groupId) {
    return listSurvivors(groupId).stream()
        .filter(nodeId -> getSummary(groupId, nodeId).latest().isMember(nodeId))
        .max(
            Comparator.<Integer>comparingLong(nodeId -> getSummary(groupId, nodeId).lastTerm())
                .thenComparingLong(nodeId -> getSummary(groupId, nodeId).lastIndex()))
        .orElse(null);
  }

  /** A log without a leader may have missed the move to the placement's replicas. */
  private boolean mayLackWrites(long groupId, BucketPlacement placement, int sourceId) {
    RaftLogSummary source = getSummary(groupId, sourceId);
    return source.listVoterSets().stream().anyMatch(voters -> isMajorityGone(groupId, voters))
        || (!source.hasLeader()
            && source.latest().placementVersion() < placement.targetVersion()
            && isMajorityGone(groupId, placement.replicas()));
  }

  private boolean isMajorityGone(long groupId, List<Integer> voters) {
    return voters.stream()
            .filter(
                nodeId ->
                    lostNodeIds.contains(nodeId) || getSummary(groupId, nodeId).mayLackEntries())
            .count()
        > voters.size() / 2;
  }

  private List<Integer> listSurvivors(long groupId) {
    return requireNonNull(metadata.findPlacement(groupId)).getHosts().stream()
        .filter(nodeId -> !lostNodeIds.contains(nodeId))
        .toList();
  }

  private RaftLogSummary getSummary(long groupId, int nodeId) {
    return summaries.getOrDefault(groupId, Map.of()).getOrDefault(nodeId, RaftLogSummary.EMPTY);
  }
}
