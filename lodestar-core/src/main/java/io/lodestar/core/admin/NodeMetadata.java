package io.lodestar.core.admin;

import io.lodestar.core.metadata.NodeInfo;

/** A node, with the metadata {@code version} of its last change. Node ids are never reused. */
public record NodeMetadata(NodeInfo info, NodeState state, long version) {}
