package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.NodeInfo;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The answer to a {@link AdminRpcs.PlacementQuery}. It names no current leaders, because elections
 * do not involve the controller: a client tries a bucket's first replica, which is its preferred
 * leader, and then follows the hint in a refusal.
 *
 * @param version the metadata version at which it was read
 * @param replicas node ids by bucket number
 * @param nodes the nodes that {@code replicas} names, by id
 * @param complete whether every queried bucket that is absent is unchanged, rather than unknown to
 *     the node
 */
public record TablePlacement(
    long version,
    SortedMap<Integer, List<Integer>> replicas,
    SortedMap<Integer, NodeInfo> nodes,
    boolean complete) {
  public TablePlacement {
    checkArgument(replicas != null && nodes != null, "a placement lacks a field");
    replicas.forEach(
        (bucket, nodeIds) ->
            checkArgument(
                nodeIds != null
                    && !nodeIds.isEmpty()
                    && nodeIds.stream().allMatch(id -> id != null && nodes.get(id) != null),
                "bucket %s has the replicas %s, which are not among the routing's nodes",
                bucket,
                nodeIds));
  }

  /** Answers {@code query} as far as {@code metadata} knows the buckets. */
  public static TablePlacement create(
      ClusterMetadata metadata, TableMetadata table, AdminRpcs.PlacementQuery query) {
    SortedMap<Integer, List<Integer>> replicas = new TreeMap<>();
    SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    boolean complete = true;
    if (table.version() > query.baseVersion()) {
      for (int bucket : query.listBuckets(table.buckets().size())) {
        BucketPlacement placement = table.buckets().get(bucket);
        complete &= placement.isKnown();
        if (placement.isKnown() && placement.version() > query.baseVersion()) {
          replicas.put(bucket, placement.getHosts());
          placement.getHosts().forEach(nodeId -> nodes.computeIfAbsent(nodeId, metadata::getNode));
        }
      }
    }
    return new TablePlacement(metadata.version(), replicas, nodes, complete);
  }
}
