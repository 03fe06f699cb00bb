package io.lodestar.server.placement;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Set;

/**
 * What the controller's leader knows beyond the metadata, copied for a planner on another thread.
 *
 * @param liveNodes nodes whose heartbeats arrive
 * @param failedNodes nodes that have been down for {@code repair.delay}
 * @param fullNodes nodes with too little free disk space to receive replicas
 * @param leaderlessGroups groups that cannot change their members now
 * @param loads by group id; a bucket without one counts as small and idle
 * @param maxMovesPerNode the limit on unfinished moves of groups that have a replica on one node
 * @param balancing whether to move replicas and leaders that need no repair
 */
public record PlanningInput(
    Set<Integer> liveNodes,
    Set<Integer> failedNodes,
    Set<Integer> fullNodes,
    LongSet leaderlessGroups,
    Map<Long, BucketLoad> loads,
    int controllerReplicaCount,
    int maxMovesPerNode,
    boolean balancing) {}
