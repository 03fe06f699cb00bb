package io.lodestar.core.admin;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.version.Release;
import org.jspecify.annotations.Nullable;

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
 * @param release the last one that the node ran, or null if that was before 0.4.0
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
    long diskFreeBytes,
    @Nullable Release release) {}
