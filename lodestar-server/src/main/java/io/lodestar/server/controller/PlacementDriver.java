package io.lodestar.server.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.BucketPlacement.Phase;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import io.lodestar.server.placement.BucketLoad;
import io.lodestar.server.placement.CompleteNodePlanner;
import io.lodestar.server.placement.MovePlanner;
import io.lodestar.server.placement.PlanningInput;
import io.lodestar.server.placement.PlanningInput.IncompleteGroup;
import io.lodestar.server.placement.RackSpreader;
import io.lodestar.server.placement.SlowNodeHistory;
import io.lodestar.server.replication.Replica;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically records what the nodes report in the metadata, and starts repairs and balancing. */
final class PlacementDriver {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementDriver.class);

  /** Free space changes all the time, so it alone causes planning only once in this many rounds. */
  private static final int ROUNDS_PER_SPACE_CHECK = 10;

  private record PlannedState(long version, PlanningInput input) {}

  private final NodeContext node;
  private final Leadership leadership;
  private final NodeTracker tracker;
  private final Replica controllerReplica;
  private final DowntimeMeter downtime;
  private final Set<Integer> silentNodes = new HashSet<>();
  private final SlowNodeHistory slowNodes = new SlowNodeHistory();
  private final SilentNodeUpdater silentNodeUpdater;
  private final UpgradeAdmin upgrades;
  private @Nullable PlannedState plannedState;
  private long roundCount;

  PlacementDriver(
      NodeContext node,
      Leadership leadership,
      Replica controllerReplica,
      DowntimeModule downtimeModule,
      UpgradeAdmin upgrades) {
    this.upgrades = upgrades;
    this.node = node;
    this.leadership = leadership;
    this.controllerReplica = controllerReplica;
    tracker = leadership.getTracker();
    downtime = new DowntimeMeter(downtimeModule, tracker, node.config().get(Settings.REPAIR_DELAY));
    silentNodeUpdater = new SilentNodeUpdater(node, leadership.getDistributor());
  }

  void runRound() {
    if (leadership.hasEnded()) {
      return;
    }
    logLivenessChanges();
    downtime.updateLog(leadership.getMetadata());
    silentNodeUpdater.updateNextNode(leadership.getMetadata(), silentNodes);
    recordReports()
        .thenCompose(_ -> upgrades.continueFinalization())
        .thenCompose(_ -> planMoves())
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !RpcException.from(failure).getError().isRetriable()) {
                LOG.error("A placement round failed", failure);
              }
              // Every change reaches every node, so a larger cluster collects more in each.
              long intervalMillis =
                  Math.clamp(2L * leadership.getMetadata().nodes().size(), 200, 2000);
              node.controlLoop()
                  .schedule(TimeUnit.MILLISECONDS.toNanos(intervalMillis), this::runRound);
            });
  }

  /** See {@link RackSpreader#findUnspreadGroups}. */
  Set<Long> findUnspreadGroups() {
    return RackSpreader.findUnspreadGroups(
        leadership.getMetadata(), this::createInput, this::getVoters);
  }

  private List<Integer> getVoters(long groupId) {
    if (groupId == GroupIds.CONTROLLER) {
      return controllerReplica.getCommittedConfiguration().voters();
    }
    LeaderReport report = tracker.findLeaderReport(groupId);
    return report == null ? List.of() : report.voters();
  }

  private CompletableFuture<Empty> recordReports() {
    ClusterMetadata metadata = leadership.getMetadata();
    // Only this class changes placements, and one round at a time, so these stay valid.
    List<Long> settledGroups = new ArrayList<>();
    if (hasSettled(
        metadata.controller(),
        LeaderReport.create(
            controllerReplica,
            ControllerRpcs.DropPhase.NONE,
            BucketLoad.UNKNOWN,
            /* serving= */ true))) {
      settledGroups.add(GroupIds.CONTROLLER);
    }
    metadata.forEachBucket(
        (groupId, placement) -> {
          if (placement.phase() != Phase.STABLE
              && hasSettled(placement, tracker.findLeaderReport(groupId))) {
            settledGroups.add(groupId);
          }
        });
    List<NodeReport> reports =
        tracker.listLiveReports().stream()
            .filter(report -> !report.lostNodeIds().isEmpty() || !isRecorded(report, metadata))
            .toList();
    if (settledGroups.isEmpty() && reports.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    return leadership.editMetadata(
        editor -> {
          settledGroups.stream()
              .filter(groupId -> editor.getBase().findPlacement(groupId) != null)
              .forEach(editor::markStable);
          reports.forEach(report -> updateNode(editor, report.node()));
          reports.forEach(report -> editor.setRelease(report.node().id(), report.release()));
          reports.forEach(
              report -> report.lostNodeIds().forEach(nodeId -> markLost(editor, nodeId)));
        });
  }

  private static boolean isRecorded(NodeReport report, ClusterMetadata metadata) {
    NodeMetadata known = metadata.nodes().get(report.node().id());
    return known != null
        && known.info().equals(report.node())
        && report.release().equals(known.release());
  }

  private static boolean hasSettled(BucketPlacement placement, @Nullable LeaderReport report) {
    if (report == null || placement.phase() == Phase.STABLE) {
      return false;
    }
    return placement.phase() == Phase.NEW
        || (hasReachedVoters(placement, report)
            && report.indexedVoters().containsAll(placement.replicas()));
  }

  private static boolean hasReachedVoters(BucketPlacement placement, LeaderReport report) {
    return report.placementVersion() >= placement.targetVersion()
        && Set.copyOf(report.voters()).equals(Set.copyOf(placement.replicas()));
  }

  private static void updateNode(MetadataEditor editor, NodeInfo reported) {
    NodeMetadata known = editor.getBase().nodes().get(reported.id());
    if (known != null && !known.info().equals(reported)) {
      editor.putNode(reported, known.state());
    }
  }

  private static void markLost(MetadataEditor editor, int nodeId) {
    NodeMetadata known = editor.getBase().nodes().get(nodeId);
    if (known != null && known.state().isMember()) {
      editor.putNode(known.info(), NodeState.LOST);
    }
  }

  private CompletableFuture<Empty> planMoves() {
    PlanningInput input = createInput();
    var current = new PlannedState(leadership.getMetadata().version(), input.withoutFreeBytes());
    if (++roundCount % ROUNDS_PER_SPACE_CHECK != 0 && current.equals(plannedState)) {
      return completedFuture(Empty.INSTANCE);
    }
    int completeNodeCount = node.config().get(Settings.COMPLETE_NODE_COUNT);
    return leadership
        .editMetadata(
            editor -> {
              CompleteNodePlanner.planChanges(
                      editor.getBase(), input.liveNodes(), input.failedNodes(), completeNodeCount)
                  .forEach(editor::setPartial);
              SortedMap<Long, List<Integer>> moves = MovePlanner.planMoves(editor.getBase(), input);
              moves.forEach(editor::setReplicas);
              if (!moves.isEmpty()) {
                LOG.info(
                    "Changing the replicas or the preferred leader of {} groups", moves.size());
              }
            })
        .thenApply(
            result -> {
              plannedState = current;
              return result;
            });
  }

  private PlanningInput createInput() {
    ClusterMetadata metadata = leadership.getMetadata();
    ServerConfig config = node.config();
    long repairDelayNanos = config.get(Settings.REPAIR_DELAY).toNanos();
    Set<Integer> liveNodes = new HashSet<>();
    Map<Integer, Long> freeBytes = new HashMap<>();

    Set<Integer> failedNodes =
        silentNodes.stream()
            .filter(nodeId -> downtime.getDowntimeNanos(nodeId) >= repairDelayNanos)
            .collect(Collectors.toCollection(HashSet::new));
    for (NodeReport report : tracker.listLiveReports()) {
      long stallNanos = TimeUnit.MILLISECONDS.toNanos(report.service().diskStallMillis());
      (stallNanos > repairDelayNanos ? failedNodes : liveNodes).add(report.node().id());
      freeBytes.put(report.node().id(), report.diskFreeBytes());
      if (report.service().conditions().contains(ServiceReport.Condition.SLOW)) {
        slowNodes.recordSlowNode(report.node().id(), node.controlLoop().getNanoTime());
      }
    }
    var leaderlessGroups = new LongOpenHashSet();
    var sizeBytes = new Long2LongOpenHashMap();
    Map<Long, IncompleteGroup> incompleteGroups = new HashMap<>();
    metadata.forEachBucket(
        (groupId, placement) -> {
          if (tracker.getLeader(groupId) == NodeInfo.NO_NODE) {
            leaderlessGroups.add(groupId);
          }
          long bucketBytes = tracker.getSizeBytes(groupId);
          if (bucketBytes != BucketLoad.UNKNOWN_SIZE) {
            sizeBytes.put((long) groupId, bucketBytes);
          }
          LeaderReport report = tracker.findLeaderReport(groupId);
          if (report == null || !report.indexedVoters().containsAll(placement.replicas())) {
            incompleteGroups.put(groupId, describeIncompleteGroup(placement, report));
          }
        });
    // A new leader that balanced before it knew the loads would undo its predecessor's moves.
    boolean hasFirstReports =
        metadata.getMembers().stream()
            .map(member -> member.info().id())
            .allMatch(nodeId -> tracker.isLive(nodeId) || !tracker.mayBeLive(nodeId));
    return new PlanningInput(
        liveNodes,
        failedNodes,
        slowNodes.findLastingSlowNodes(node.controlLoop().getNanoTime()),
        freeBytes,
        leaderlessGroups,
        tracker.getLoads(),
        sizeBytes,
        incompleteGroups,
        config.get(Settings.CONTROLLER_REPLICA_COUNT),
        config.get(Settings.MAX_MOVES_PER_NODE),
        config.get(Settings.BALANCE_ENABLED) && hasFirstReports);
  }

  private IncompleteGroup describeIncompleteGroup(
      BucketPlacement placement, @Nullable LeaderReport report) {
    if (report == null) {
      return new IncompleteGroup(placement.replicas(), List.of());
    }
    return new IncompleteGroup(
        placement.replicas().stream()
            .filter(nodeId -> !report.indexedVoters().contains(nodeId))
            .toList(),
        placement.leaving().stream()
            .filter(
                nodeId ->
                    hasSpareIndex(nodeId, report.groupId()) && hasReachedVoters(placement, report))
            .toList());
  }

  private boolean hasSpareIndex(int nodeId, long groupId) {
    NodeReport report = tracker.findReport(nodeId);
    return report != null
        && tracker.isLive(nodeId)
        && report.spareIndexGroupIds().contains(groupId);
  }

  private void logLivenessChanges() {
    for (NodeMetadata member : leadership.getMetadata().getMembers()) {
      NodeInfo info = member.info();
      if (tracker.isLive(info.id()) && silentNodes.remove(info.id())) {
        LOG.info("Node {} at {} is up", info.id(), info.address());
      } else if (!tracker.mayBeLive(info.id()) && silentNodes.add(info.id())) {
        LOG.warn("Node {} at {} sends no heartbeats", info.id(), info.address());
      }
    }
  }
}
