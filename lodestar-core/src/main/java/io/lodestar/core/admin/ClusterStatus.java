package io.lodestar.core.admin;

import java.util.List;
import java.util.UUID;

/**
 * The cluster's health.
 *
 * @param controllerLeaderId the node that leads the controller, or {@link NodeInfo#NO_NODE} if the
 *     answering node reached no leader and probed the other nodes itself
 * @param unavailableBucketCount buckets that no live node reports leading
 * @param underReplicatedBucketCount buckets with fewer live voters than their table asks for
 * @param warnings conditions that need an operator, each with the command that resolves it
 */
public record ClusterStatus(
    UUID clusterId,
    long metadataVersion,
    int controllerLeaderId,
    List<NodeStatus> nodes,
    int bucketCount,
    int unavailableBucketCount,
    int underReplicatedBucketCount,
    int movingBucketCount,
    List<String> warnings) {}
