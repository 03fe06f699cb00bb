package io.lodestar.server.placement;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** The free space of each live node, with the moves in progress and those of one round. */
final class DiskSpace {
  /** The space that a node keeps free. The gaps keep a replica from moving back and forth. */
  enum Headroom {
    /** What a repair or a drain must leave. */
    MINIMUM(1L << 30, 5),
    /** A node with less sheds replicas. */
    NORMAL(1L << 30, 10),
    /** What balancing and shedding must leave. */
    LARGE(2L << 30, 15);

    private final long fixedBytes;
    private final int percentOfReplicas;

    Headroom(long fixedBytes, int percentOfReplicas) {
      this.fixedBytes = fixedBytes;
      this.percentOfReplicas = percentOfReplicas;
    }

    /** A merge rewrites a whole replica, and may use only half of the free space. */
    private long computeBytes(long replicaBytes, long largestReplicaBytes) {
      return fixedBytes + 2 * largestReplicaBytes + replicaBytes / 100 * percentOfReplicas;
    }
  }

  private static final class Usage {
    long freeBytes;
    long replicaBytes;
    long largestReplicaBytes;

    /** Reserved in full until a copy is complete, so its finished part counts twice. */
    long incomingBytes;

    long outgoingBytes;
  }

  private final PlanningInput input;
  private final Int2ObjectOpenHashMap<Usage> usageByNode = new Int2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap largestBytesByTable = new Int2LongOpenHashMap();

  DiskSpace(ClusterMetadata metadata, PlanningInput input) {
    this.input = input;
    input.freeBytes().forEach((nodeId, freeBytes) -> getUsage(nodeId).freeBytes = freeBytes);
    for (var size : input.sizeBytes().long2LongEntrySet()) {
      largestBytesByTable.mergeLong(
          GroupIds.getTableId(size.getLongKey()), size.getLongValue(), Math::max);
    }
    metadata.forEachBucket(
        (groupId, placement) -> {
          long sizeBytes = getSizeBytes(groupId);
          placement
              .replicas()
              .forEach(nodeId -> addReplica(nodeId, sizeBytes, input.lacksIndex(groupId, nodeId)));
          placement.leaving().forEach(nodeId -> getUsage(nodeId).outgoingBytes += sizeBytes);
        });
  }

  /** A bucket of unknown size counts as the largest of its table. */
  long getSizeBytes(long groupId) {
    return input
        .sizeBytes()
        .getOrDefault(groupId, largestBytesByTable.get(GroupIds.getTableId(groupId)));
  }

  long getIncomingBytes(int nodeId) {
    return getUsage(nodeId).incomingBytes;
  }

  /**
   * Returns whether the node has capacity for a replica without an index, like the controller's.
   */
  boolean hasCapacityForLog(int nodeId) {
    return getUsage(nodeId).freeBytes >= Headroom.MINIMUM.fixedBytes;
  }

  /** Returns whether the node keeps {@code headroom} after all its copies and one of the bucket. */
  boolean hasCapacity(int nodeId, long groupId, Headroom headroom) {
    if (groupId == GroupIds.CONTROLLER) {
      return hasCapacityForLog(nodeId);
    }
    Usage usage = getUsage(nodeId);
    long sizeBytes = getSizeBytes(groupId);
    return usage.freeBytes - usage.incomingBytes - computeReservation(sizeBytes)
        >= headroom.computeBytes(
            usage.replicaBytes + sizeBytes, Math.max(usage.largestReplicaBytes, sizeBytes));
  }

  /**
   * Returns whether the node lacks {@code headroom} even after its replicas that are leaving have
   * gone. Reservations do not count, since a node that is replaying has those indexes already.
   */
  boolean isShort(int nodeId, Headroom headroom) {
    Usage usage = getUsage(nodeId);
    return usage.freeBytes
        < headroom.computeBytes(usage.replicaBytes, usage.largestReplicaBytes)
            - usage.outgoingBytes;
  }

  /** Like {@link #isShort}, if its leaving replicas stayed. */
  boolean isShortNow(int nodeId, Headroom headroom) {
    Usage usage = getUsage(nodeId);
    return usage.freeBytes
        < headroom.computeBytes(
            usage.replicaBytes + usage.outgoingBytes, usage.largestReplicaBytes);
  }

  void recordMove(long groupId, List<Integer> oldReplicas, List<Integer> newReplicas) {
    long sizeBytes = getSizeBytes(groupId);
    for (int nodeId : oldReplicas) {
      if (!newReplicas.contains(nodeId)) {
        getUsage(nodeId).replicaBytes -= sizeBytes;
        getUsage(nodeId).outgoingBytes += sizeBytes;
      }
    }
    for (int nodeId : newReplicas) {
      if (!oldReplicas.contains(nodeId)) {
        addReplica(nodeId, sizeBytes, /* isIncoming= */ true);
      }
    }
  }

  private void addReplica(int nodeId, long sizeBytes, boolean isIncoming) {
    Usage usage = getUsage(nodeId);
    usage.replicaBytes += sizeBytes;
    usage.largestReplicaBytes = Math.max(usage.largestReplicaBytes, sizeBytes);
    usage.incomingBytes += isIncoming ? computeReservation(sizeBytes) : 0;
  }

  private static long computeReservation(long reportedBytes) {
    return (long) ((double) reportedBytes * (1 + BucketLoad.TOLERANCE));
  }

  private Usage getUsage(int nodeId) {
    return usageByNode.computeIfAbsent(nodeId, _ -> new Usage());
  }
}
