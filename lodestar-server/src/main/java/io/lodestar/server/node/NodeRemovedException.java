package io.lodestar.server.node;

/** The node has left its cluster permanently, and must not run under its id again. */
public final class NodeRemovedException extends RuntimeException {
  NodeRemovedException(int nodeId) {
    super(
        "node "
            + nodeId
            + " was removed from its cluster; to join as a new node, delete the data directory and unset node.id");
  }
}
