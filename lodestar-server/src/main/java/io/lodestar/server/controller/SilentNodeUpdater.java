package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.context.NodeContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets the controller's leader send its metadata to members that send no heartbeats. A node that
 * was cut off cannot find the controller by itself once all nodes that it knows are gone.
 */
final class SilentNodeUpdater {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext node;
  private final DeltaDistributor distributor;
  private long nextAttemptNanos;
  private int attemptCount;

  SilentNodeUpdater(NodeContext node, DeltaDistributor distributor) {
    this.node = node;
    this.distributor = distributor;
    nextAttemptNanos = node.controlLoop().getNanoTime();
  }

  /** Tries the next of {@code silentNodeIds}, unless the last attempt is too recent. */
  void updateNextNode(ClusterMetadata metadata, Set<Integer> silentNodeIds) {
    long nowNanos = node.controlLoop().getNanoTime();
    if (silentNodeIds.isEmpty() || nowNanos - nextAttemptNanos < 0) {
      return;
    }
    nextAttemptNanos = nowNanos + INTERVAL_NANOS;
    List<NodeInfo> silentMembers =
        metadata.getMembers().stream()
            .map(NodeMetadata::info)
            .filter(member -> silentNodeIds.contains(member.id()))
            .toList();
    if (!silentMembers.isEmpty()) {
      updateNode(metadata, silentMembers.get(attemptCount++ % silentMembers.size()).address());
    }
  }

  private void updateNode(ClusterMetadata metadata, Address address) {
    NodeRpcs.describeNode(
            node.rpcClient(),
            address,
            new ControllerRpcs.FetchMetadata(Long.MAX_VALUE, node.self().id()))
        .thenAccept(
            description -> {
              long knownVersion = description.metadataVersion();
              byte[] delta =
                  metadata.clusterId().equals(description.clusterId()) && knownVersion > 0
                      ? distributor.getDelta(knownVersion, description.node().id())
                      : null;
              if (delta != null) {
                NodeRpcs.pushMetadata(node.rpcClient(), address, delta);
              }
            });
  }
}
