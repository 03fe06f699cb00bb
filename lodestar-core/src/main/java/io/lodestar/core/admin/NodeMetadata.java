package io.lodestar.core.admin;

import io.lodestar.core.metadata.NodeInfo;

/**
 * A node, with the metadata {@code version} of its last change. Node ids are never reused.
 *
 * @param partial whether it receives only the placement of the buckets that it hosts
 */
public record NodeMetadata(NodeInfo info, NodeState state, boolean partial, long version) {}
