package io.lodestar.core.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.runtime.Address;

/** What a client or a peer needs to reach a node. Node ids start at 1. */
public record NodeInfo(int id, Address address, String rack, int shardCount) {
  /** Stands for "no node", for example while a group has no known leader. */
  public static final int NO_NODE = 0;

  public NodeInfo {
    checkArgument(address != null, "node %s has no address", id);
    checkArgument(shardCount > 0, "node %s has shardCount=%s", id, shardCount);
  }
}
