package io.lodestar.core.metadata;

import io.lodestar.core.runtime.Address;

/** What a client or a peer needs to reach a node. Node ids start at 1. */
public record NodeInfo(int id, Address address, String rack, int shardCount) {
  /** Stands for "no node", for example while a group has no known leader. */
  public static final int NO_NODE = 0;
}
