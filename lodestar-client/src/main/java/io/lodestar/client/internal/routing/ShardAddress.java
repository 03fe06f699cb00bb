package io.lodestar.client.internal.routing;

import io.lodestar.core.runtime.Address;

/** One shard of one node. */
public record ShardAddress(int nodeId, Address address, int shard) {
  @Override
  public String toString() {
    return "node " + nodeId + " (" + address + ")";
  }
}
