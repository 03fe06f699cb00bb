package io.lodestar.core.admin;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.version.Release;
import org.jspecify.annotations.Nullable;

/**
 * A node, with the metadata {@code version} of its last change. Node ids are never reused.
 *
 * @param partial whether it receives only the placement of the buckets that it hosts
 * @param release the last one that the node ran; null until it has run 0.4.0 or later
 */
public record NodeMetadata(
    NodeInfo info, NodeState state, boolean partial, long version, @Nullable Release release) {}
