package io.lodestar.core.admin;

import io.lodestar.core.security.Caller;
import java.util.List;
import java.util.UUID;

/**
 * The cluster's health.
 *
 * @param controllerLeaderId the node that leads the controller, or {@link NodeInfo#NO_NODE} if the
 *     answering node reached no leader and asked the other nodes itself
 * @param tables those that the caller may describe
 * @param warnings conditions that may need an operator
 */
public record ClusterStatus(
    UUID clusterId,
    long metadataVersion,
    int controllerLeaderId,
    List<NodeStatus> nodes,
    List<TableStatus> tables,
    List<String> warnings) {

  public int countBuckets(BucketHealth condition) {
    return tables.stream().mapToInt(table -> table.countBuckets(condition)).sum();
  }

  /** Returns this status with only the tables that {@code caller} may describe. */
  public ClusterStatus restrictTo(Caller caller) {
    var visibleTables = tables.stream().filter(table -> caller.canDescribe(table.name())).toList();
    return new ClusterStatus(
        clusterId, metadataVersion, controllerLeaderId, nodes, visibleTables, warnings);
  }
}
