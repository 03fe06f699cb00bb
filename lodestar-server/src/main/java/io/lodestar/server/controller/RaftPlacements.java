package io.lodestar.server.controller;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.raft.Placement;

/** Converts the controller's placement of a group to what its replicas take. */
public final class RaftPlacements {
  private RaftPlacements() {}

  public static Placement convert(BucketPlacement placement) {
    return new Placement(
        placement.targetVersion(),
        placement.replicas(),
        placement.leaving(),
        placement.phase() == BucketPlacement.Phase.NEW);
  }
}
