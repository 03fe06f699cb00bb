package io.lodestar.server.placement;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the controller's leader knows beyond the metadata, copied for a planner on another thread.
 *
 * @param liveNodes nodes whose heartbeats arrive
 * @param failedNodes nodes that have been down for {@code repair.delay}
 * @param slowNodes live nodes that should lead nothing, because their peers keep finding them slow
 * @param freeBytes the free disk space of each live node
 * @param leaderlessGroups groups that cannot change their members now
 * @param loads by group id; a bucket without one counts as small and idle
 * @param sizeBytes the known sizes by group id, which are newer than those of {@code loads}
 * @param incompleteGroups by group id, those with a replica that is not known to have an index
 * @param maxMovesPerNode the limit on unfinished moves of groups that have a replica on one node
 * @param balancing whether to move replicas and leaders that need no repair
 */
public record PlanningInput(
    Set<Integer> liveNodes,
    Set<Integer> failedNodes,
    Set<Integer> slowNodes,
    Map<Integer, Long> freeBytes,
    LongSet leaderlessGroups,
    Map<Long, BucketLoad> loads,
    Long2LongMap sizeBytes,
    Map<Long, IncompleteGroup> incompleteGroups,
    int controllerReplicaCount,
    int maxMovesPerNode,
    boolean balancing) {
  /**
   * A group that awaits an index.
   *
   * @param unindexedNodes its replicas that are not voters with an index
   * @param returnedNodes live nodes that it has replaced as voters, and that still have their index
   */
  public record IncompleteGroup(List<Integer> unindexedNodes, List<Integer> returnedNodes) {}

  /** Returns the part of this input that does not change with every heartbeat. */
  public PlanningInput withoutFreeBytes() {
    return new PlanningInput(
        liveNodes,
        failedNodes,
        slowNodes,
        Map.of(),
        leaderlessGroups,
        loads,
        sizeBytes,
        incompleteGroups,
        controllerReplicaCount,
        maxMovesPerNode,
        balancing);
  }

  boolean lacksIndex(long groupId, int nodeId) {
    IncompleteGroup group = incompleteGroups.get(groupId);
    return group != null && group.unindexedNodes().contains(nodeId);
  }
}
