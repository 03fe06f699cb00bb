package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.controller.ControllerRpcs.DeltaId;
import io.lodestar.server.controller.ControllerRpcs.HeartbeatResponse;
import io.lodestar.server.controller.ControllerRpcs.Referral;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers heartbeats with metadata. The nodes that need the same large delta form a tree, in the
 * order of their requests, so that no node sends it more than {@link #FAN_OUT} times.
 */
final class DeltaDistributor {
  static final int FAN_OUT = 8;

  /** A smaller delta fits in the response's packet, and so costs less than a referral. */
  private static final int MIN_RELAYED_BYTES = 1024;

  private final DeltaCache deltas;
  private final Map<DeltaId, List<Address>> recipients = new HashMap<>();

  DeltaDistributor(DeltaCache deltas) {
    this.deltas = deltas;
  }

  HeartbeatResponse createResponse(
      ClusterMetadata metadata, ControllerRpcs.Heartbeat heartbeat, boolean accepted) {
    var id = new DeltaId(heartbeat.report().metadataVersion(), metadata.version());
    byte[] delta = deltas.getDelta(metadata, id.baseVersion());
    if (delta == null || delta.length < MIN_RELAYED_BYTES) {
      return new HeartbeatResponse(accepted, delta, null);
    }
    if (!heartbeat.acceptsReferral()) {
      return new HeartbeatResponse(accepted, delta, new Referral(id, null));
    }
    recipients.keySet().removeIf(other -> other.version() != id.version());
    List<Address> tree = recipients.computeIfAbsent(id, _ -> new ArrayList<>());
    Address address = heartbeat.report().node().address();
    if (!tree.contains(address)) {
      tree.add(address);
    }
    int parentIndex = tree.indexOf(address) / FAN_OUT - 1;
    return parentIndex < 0
        ? new HeartbeatResponse(accepted, delta, new Referral(id, null))
        : new HeartbeatResponse(accepted, null, new Referral(id, tree.get(parentIndex)));
  }
}
