package io.lodestar.server.controller;

import io.lodestar.core.metadata.NodeInfo;

/** The way to the controller's leader: through node {@code relayId}, or direct if that is none. */
record LeaderRoute(int leaderId, int relayId) {
  static LeaderRoute createDirect(int leaderId) {
    return new LeaderRoute(leaderId, NodeInfo.NO_NODE);
  }

  boolean isRelayed() {
    return relayId != NodeInfo.NO_NODE;
  }

  int getFirstHopId() {
    return isRelayed() ? relayId : leaderId;
  }
}
