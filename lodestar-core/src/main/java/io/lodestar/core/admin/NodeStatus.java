package io.lodestar.core.admin;

import io.lodestar.core.metadata.NodeInfo;

/**
 * One node as the controller sees it.
 *
 * @param live whether the node's heartbeats arrive
 * @param slow whether its peers find it much slower than the other nodes
 * @param controller whether the node hosts a replica of the controller
 * @param replicaCount bucket replicas placed on the node
 * @param leaderCount buckets that the node reported leading
 * @param recoveringCount replicas on the node that cannot vote until they have answers from all
 *     voters and caught up
 */
public record NodeStatus(
    NodeInfo node,
    NodeState state,
    boolean live,
    boolean slow,
    boolean controller,
    int replicaCount,
    int leaderCount,
    int recoveringCount,
    long diskFreeBytes) {}
