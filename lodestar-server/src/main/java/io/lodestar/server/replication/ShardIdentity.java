package io.lodestar.server.replication;

import io.lodestar.core.metadata.NodeInfo;
import java.util.UUID;

/**
 * Who a {@link ReplicaHost} is to its peers.
 *
 * @param endpoint a shard index, or {@link Network#CONTROL_ENDPOINT} for the controller's host
 */
public record ShardIdentity(UUID clusterId, NodeInfo node, int endpoint) {}
