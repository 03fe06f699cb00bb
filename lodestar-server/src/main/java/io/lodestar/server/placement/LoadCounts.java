package io.lodestar.server.placement;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/** Sums the weights of replicas, or of leaders, per node and per shard. */
final class LoadCounts {
  private final ClusterMetadata metadata;
  private final Int2IntOpenHashMap countsByNode = new Int2IntOpenHashMap();
  private final Long2IntOpenHashMap countsByShard = new Long2IntOpenHashMap();

  LoadCounts(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void add(int nodeId, long groupId, int amount) {
    countsByNode.addTo(nodeId, amount);
    countsByShard.addTo(getShardKey(nodeId, groupId), amount);
  }

  void addAll(List<Integer> nodeIds, long groupId, int amount) {
    nodeIds.forEach(nodeId -> add(nodeId, groupId, amount));
  }

  int getNodeCount(int nodeId) {
    return countsByNode.get(nodeId);
  }

  /** Returns the count of the shard on which {@code nodeId} hosts {@code groupId}. */
  int getShardCount(int nodeId, long groupId) {
    return countsByShard.get(getShardKey(nodeId, groupId));
  }

  private long getShardKey(int nodeId, long groupId) {
    return (long) nodeId << 32 | GroupIds.getShard(groupId, metadata.getNode(nodeId).shardCount());
  }
}
