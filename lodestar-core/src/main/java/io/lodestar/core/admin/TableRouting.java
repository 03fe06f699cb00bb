package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.SortedMap;

/**
 * A table's definition, and where a client finds the buckets that it asked for.
 *
 * @param version the metadata version of {@code table}; {@code placement} can come from another
 *     node
 * @param unconfirmed whether the request asked for fresh routing, and the node could not reach the
 *     controller; the table may then have been dropped
 */
public record TableRouting(
    TableInfo table, long version, TablePlacement placement, boolean unconfirmed) {
  public TableRouting {
    checkArgument(table != null && placement != null, "a routing lacks a field");
    SortedMap<Integer, List<Integer>> replicas = placement.replicas();
    checkArgument(
        replicas.isEmpty()
            || (replicas.firstKey() >= 0 && replicas.lastKey() < table.bucketCount()),
        "a routing names a bucket outside 0..%s",
        table.bucketCount() - 1);
  }

  /** Creates a confirmed routing whose placement is complete at the same version. */
  public TableRouting(
      TableInfo table,
      long version,
      SortedMap<Integer, List<Integer>> replicas,
      SortedMap<Integer, NodeInfo> nodes) {
    this(
        table,
        version,
        new TablePlacement(version, replicas, nodes, /* complete= */ true),
        /* unconfirmed= */ false);
  }
}
