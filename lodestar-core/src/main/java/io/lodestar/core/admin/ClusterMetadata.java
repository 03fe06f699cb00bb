package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.lodestar.core.admin.MetadataDelta.TableDelta;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.version.Release;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of the cluster's nodes, tables and placement at one version. Successive views
 * share the {@link TableMetadata} and {@link BucketPlacement} instances that did not change.
 *
 * @param version grows with every change
 * @param lastTableId the highest table id ever assigned
 * @param controller the placement of {@link GroupIds#CONTROLLER}
 * @param nodes by id, removed ones included
 * @param revokedCallers the sorted names of the clients whose credentials every node refuses
 * @param quotas sorted by the names of their callers
 * @param tables by id, with the dropped ones that still have replicas
 * @param partial whether a bucket that the holder does not host may be {@link
 *     BucketPlacement#UNKNOWN}
 */
public record ClusterMetadata(
    UUID clusterId,
    long version,
    int lastTableId,
    BucketPlacement controller,
    SortedMap<Integer, NodeMetadata> nodes,
    SortedMap<Integer, TableMetadata> tables,
    boolean partial,
    List<String> revokedCallers,
    List<Quota> quotas,
    ClusterVersion clusterVersion) {

  /** Receives a group and its placement. */
  public interface PlacementConsumer {
    void accept(long groupId, BucketPlacement placement);
  }

  public ClusterMetadata {
    nodes = ImmutableSortedMap.copyOfSorted(nodes);
    tables = ImmutableSortedMap.copyOfSorted(tables);
    revokedCallers = List.copyOf(revokedCallers);
    quotas = List.copyOf(quotas);
  }

  /** Returns version 1 of a new cluster, whose {@code founders} all run the controller. */
  public static ClusterMetadata createInitial(UUID clusterId, List<NodeInfo> founders) {
    return createInitial(clusterId, Maps.toMap(founders, unused -> Release.CURRENT));
  }

  /** Starts at the highest cluster version that the releases of all {@code founders} support. */
  public static ClusterMetadata createInitial(UUID clusterId, Map<NodeInfo, Release> founders) {
    SortedMap<Integer, NodeMetadata> nodes = new TreeMap<>();
    founders.forEach(
        (node, release) ->
            nodes.put(
                node.id(),
                new NodeMetadata(node, NodeState.ACTIVE, /* partial= */ false, 1, release)));
    int version =
        founders.values().stream()
            .mapToInt(Release::maxVersion)
            .min()
            .orElse(Release.FIRST_VERSION);
    var controller = BucketPlacement.createInitial(List.copyOf(nodes.keySet()), 1);
    return new ClusterMetadata(
        clusterId,
        1,
        0,
        controller,
        nodes,
        new TreeMap<>(),
        /* partial= */ false,
        List.of(),
        List.of(),
        ClusterVersion.of(version));
  }

  /** Returns the metadata that a delta with a {@code baseVersion} of 0 holds. */
  public static ClusterMetadata fromDelta(MetadataDelta delta) {
    return new ClusterMetadata(
            delta.clusterId(),
            0,
            0,
            delta.controller(),
            new TreeMap<>(),
            new TreeMap<>(),
            delta.partial(),
            List.of(),
            List.of(),
            delta.clusterVersion())
        .applyDelta(delta);
  }

  /** Returns the node with {@code nodeId}, or null if it joined after this version. */
  public @Nullable NodeInfo findNode(int nodeId) {
    NodeMetadata node = nodes.get(nodeId);
    return node == null ? null : node.info();
  }

  /** Returns a node that a placement of this version names. */
  public NodeInfo getNode(int nodeId) {
    NodeInfo node = findNode(nodeId);
    if (node == null) {
      throw new IllegalArgumentException(
          "nodeId=" + nodeId + " is not in metadata version " + version);
    }
    return node;
  }

  /** Returns the nodes that have not left the cluster, by id. */
  public List<NodeMetadata> getMembers() {
    return nodes.values().stream().filter(node -> node.state().isMember()).toList();
  }

  /** Returns the members that receive the placement of all buckets, by id. */
  public List<NodeInfo> listCompleteNodes() {
    return getMembers().stream().filter(node -> !node.partial()).map(NodeMetadata::info).toList();
  }

  /** Returns whether {@code nodeId} receives only the placement of the buckets that it hosts. */
  public boolean isNodePartial(int nodeId) {
    NodeMetadata node = nodes.get(nodeId);
    return node != null && node.partial();
  }

  /** Returns the member that listens on {@code address}, or null. */
  public @Nullable NodeInfo findMember(Address address) {
    return getMembers().stream()
        .map(NodeMetadata::info)
        .filter(node -> node.address().equals(address))
        .findAny()
        .orElse(null);
  }

  /** Returns a member, or throws {@link RpcError#NOT_FOUND}. */
  public NodeMetadata getMember(int nodeId) {
    NodeMetadata node = nodes.get(nodeId);
    if (node == null || !node.state().isMember()) {
      throw new RpcException(
          RpcError.NOT_FOUND, "node " + nodeId + " is not a member of the cluster");
    }
    return node;
  }

  /** Returns whether {@code nodeId} was removed or declared lost. */
  public boolean hasNodeLeft(int nodeId) {
    return isNodeInState(nodeId, NodeState.REMOVED) || isNodeInState(nodeId, NodeState.LOST);
  }

  /** Returns whether {@code nodeId} is in {@code state}. */
  public boolean isNodeInState(int nodeId, NodeState state) {
    NodeMetadata node = nodes.get(nodeId);
    return node != null && node.state() == state;
  }

  /** Returns null if the table is unknown or was dropped. */
  public @Nullable TableMetadata findTable(int tableId) {
    TableMetadata table = tables.get(tableId);
    return table == null || table.isDropped() ? null : table;
  }

  public @Nullable TableMetadata findTable(String name) {
    for (TableMetadata table : tables.values()) {
      if (table.info().name().equals(name) && !table.isDropped()) {
        return table;
      }
    }
    return null;
  }

  /** Returns the tables that were not dropped, by id. */
  public List<TableInfo> listLiveTables() {
    return tables.values().stream()
        .filter(table -> !table.isDropped())
        .map(TableMetadata::info)
        .toList();
  }

  /** Returns a table, or throws {@link RpcError#NOT_FOUND}. */
  public TableMetadata getTable(String name) {
    TableMetadata table = findTable(name);
    if (table == null) {
      throw new RpcException(RpcError.NOT_FOUND, "table '" + name + "' does not exist");
    }
    return table;
  }

  /** Returns true for a dropped table, and false for one that was created after this version. */
  public boolean isTableDropped(int tableId) {
    return tableId >= 1 && tableId <= lastTableId && findTable(tableId) == null;
  }

  /** Returns true for a dropped table whose replicas are no longer needed. */
  public boolean isTableRemoved(int tableId) {
    return tableId >= 1 && tableId <= lastTableId && !tables.containsKey(tableId);
  }

  /** Returns the placement of a bucket or of the controller, or null if it is not known. */
  public @Nullable BucketPlacement findPlacement(long groupId) {
    if (groupId == GroupIds.CONTROLLER) {
      return controller;
    }
    TableMetadata table = tables.get(GroupIds.getTableId(groupId));
    int bucket = GroupIds.getBucket(groupId);
    if (table == null || bucket < 0 || bucket >= table.buckets().size()) {
      return null;
    }
    BucketPlacement placement = table.buckets().get(bucket);
    return placement.isKnown() ? placement : null;
  }

  /** Visits every bucket in the order of its group id. The controller's group is not a bucket. */
  public void forEachBucket(PlacementConsumer consumer) {
    for (TableMetadata table : tables.values()) {
      for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
        consumer.accept(GroupIds.of(table.info().id(), bucket), table.buckets().get(bucket));
      }
    }
  }

  /** Returns the changes after {@code baseVersion}. */
  public MetadataDelta createDelta(long baseVersion) {
    return createDelta(baseVersion, TableMetadata::listKnownBuckets, partial);
  }

  /**
   * Like {@link #createDelta(long)}, for a node that keeps only the buckets of {@code selector}.
   */
  public MetadataDelta createPartialDelta(
      long baseVersion, Function<TableMetadata, List<Integer>> selector) {
    return createDelta(baseVersion, selector, /* isPartial= */ true);
  }

  private MetadataDelta createDelta(
      long baseVersion, Function<TableMetadata, List<Integer>> selector, boolean isPartial) {
    List<TableDelta> changedTables = new ArrayList<>();
    for (TableMetadata table : tables.values()) {
      if (table.version() > baseVersion) {
        SortedMap<Integer, BucketPlacement> changedBuckets = new TreeMap<>();
        List<Integer> retainedBuckets = new ArrayList<>();
        for (int bucket : selector.apply(table)) {
          if (table.buckets().get(bucket).version() > baseVersion) {
            changedBuckets.put(bucket, table.buckets().get(bucket));
          } else if (isPartial) {
            retainedBuckets.add(bucket);
          }
        }
        changedTables.add(
            new TableDelta(
                table.info(),
                changedBuckets,
                isPartial ? retainedBuckets : null,
                table.drop(),
                table.version()));
      }
    }
    return new MetadataDelta(
        clusterId,
        baseVersion,
        version,
        lastTableId,
        controller,
        nodes.values().stream().filter(node -> node.version() > baseVersion).toList(),
        List.copyOf(tables.keySet()),
        changedTables,
        isPartial,
        revokedCallers.isEmpty() ? null : revokedCallers,
        quotas.isEmpty() ? null : quotas,
        clusterVersion);
  }

  /**
   * Returns the metadata at the version of {@code delta}, or this instance if that is not newer.
   */
  public ClusterMetadata applyDelta(MetadataDelta delta) {
    checkArgument(
        delta.clusterId().equals(clusterId),
        "delta of cluster %s cannot be applied to cluster %s",
        delta.clusterId(),
        clusterId);
    checkArgument(
        delta.baseVersion() <= version,
        "baseVersion=%s exceeds version=%s",
        delta.baseVersion(),
        version);
    if (delta.version() <= version) {
      return this;
    }
    SortedMap<Integer, NodeMetadata> newNodes = new TreeMap<>(nodes);
    delta.nodes().forEach(node -> newNodes.put(node.info().id(), node));
    SortedMap<Integer, TableMetadata> newTables = new TreeMap<>(tables);
    newTables.keySet().retainAll(new HashSet<>(delta.tableIds()));
    for (TableDelta table : delta.tables()) {
      newTables.put(table.info().id(), applyTableDelta(table));
    }
    return new ClusterMetadata(
        clusterId,
        delta.version(),
        delta.lastTableId(),
        delta.controller(),
        newNodes,
        newTables,
        delta.partial() || (partial && delta.baseVersion() > 0),
        Objects.requireNonNullElse(delta.revokedCallers(), List.of()),
        Objects.requireNonNullElse(delta.quotas(), List.of()),
        delta.clusterVersion());
  }

  private TableMetadata applyTableDelta(TableDelta delta) {
    TableMetadata previous = tables.get(delta.info().id());
    if (delta.retainedBuckets() != null) {
      return applyPartialTableDelta(previous, delta, delta.retainedBuckets());
    }
    if (previous == null) {
      checkArgument(
          delta.buckets().size() == delta.info().bucketCount(),
          "delta of new table '%s' has %s of %s buckets",
          delta.info().name(),
          delta.buckets().size(),
          delta.info().bucketCount());
      return new TableMetadata(
          delta.info(), List.copyOf(delta.buckets().values()), delta.drop(), delta.version());
    }
    List<BucketPlacement> buckets = new ArrayList<>(previous.buckets());
    delta.buckets().forEach(buckets::set);
    return new TableMetadata(delta.info(), buckets, delta.drop(), delta.version());
  }

  private static TableMetadata applyPartialTableDelta(
      @Nullable TableMetadata previous, TableDelta delta, List<Integer> retainedBuckets) {
    List<BucketPlacement> buckets =
        new ArrayList<>(Collections.nCopies(delta.info().bucketCount(), BucketPlacement.UNKNOWN));
    for (int bucket : retainedBuckets) {
      BucketPlacement placement =
          previous == null ? BucketPlacement.UNKNOWN : previous.buckets().get(bucket);
      checkArgument(
          placement.isKnown(),
          "delta retains bucket %s of table '%s', whose placement is unknown",
          bucket,
          delta.info().name());
      buckets.set(bucket, placement);
    }
    delta.buckets().forEach(buckets::set);
    return new TableMetadata(delta.info(), buckets, delta.drop(), delta.version());
  }
}
