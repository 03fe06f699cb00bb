package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a client finds a table's buckets, complete or as a delta. It names no current leaders,
 * because elections do not involve the controller: a client tries a bucket's first replica, which
 * is its preferred leader, and then follows the hint in a refusal.
 *
 * @param version the metadata version
 * @param replicas node ids by bucket number; a delta holds only the changed buckets
 * @param nodes the nodes that {@code replicas} names, by id
 * @param unconfirmed whether the request asked for fresh routing, and the node could not reach the
 *     controller; the table may then have been dropped
 */
public record TableRouting(
    TableInfo table,
    long version,
    SortedMap<Integer, List<Integer>> replicas,
    SortedMap<Integer, NodeInfo> nodes,
    boolean unconfirmed) {

  public TableRouting {
    checkArgument(table != null && replicas != null && nodes != null, "a routing lacks a field");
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

  public TableRouting(
      TableInfo table,
      long version,
      SortedMap<Integer, List<Integer>> replicas,
      SortedMap<Integer, NodeInfo> nodes) {
    this(table, version, replicas, nodes, false);
  }

  public TableRouting withUnconfirmed(boolean newUnconfirmed) {
    return new TableRouting(table, version, replicas, nodes, newUnconfirmed);
  }

  /** Returns the routing of {@code table} that changed after {@code knownVersion}. */
  public static TableRouting create(
      ClusterMetadata metadata, TableMetadata table, long knownVersion) {
    SortedMap<Integer, List<Integer>> replicas = new TreeMap<>();
    SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
      BucketPlacement placement = table.buckets().get(bucket);
      if (placement.version() > knownVersion) {
        replicas.put(bucket, placement.getHosts());
        placement.getHosts().forEach(nodeId -> nodes.computeIfAbsent(nodeId, metadata::getNode));
      }
    }
    return new TableRouting(table.info(), metadata.version(), replicas, nodes);
  }

  /**
   * Returns this routing updated by the answer to a request with its {@code version}. An answer
   * from a node with older metadata is ignored. If the table was dropped and created again, the
   * result describes the new table.
   */
  public TableRouting applyDelta(TableRouting delta) {
    if (delta.version <= version) {
      return this;
    }
    if (delta.table.id() != table.id()) {
      return delta;
    }
    SortedMap<Integer, List<Integer>> newReplicas = new TreeMap<>(replicas);
    newReplicas.putAll(delta.replicas);
    SortedMap<Integer, NodeInfo> newNodes = new TreeMap<>(nodes);
    newNodes.putAll(delta.nodes);
    return new TableRouting(delta.table, delta.version, newReplicas, newNodes);
  }
}
