package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.BucketPlacement.Phase;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterVersion;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.Quota;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.version.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Builds the next version of the {@link ClusterMetadata}. */
public final class MetadataEditor {
  private final ClusterMetadata base;
  private final long version;
  private final SortedMap<Integer, NodeMetadata> nodes;
  private final SortedMap<Integer, TableMetadata> tables;
  private final Map<Integer, List<BucketPlacement>> editedBuckets = new TreeMap<>();
  private final Set<String> revokedCallers;
  private final Map<String, Quota> quotas = new TreeMap<>();
  private BucketPlacement controller;
  private int lastTableId;
  private ClusterVersion clusterVersion;
  private boolean changed;

  public MetadataEditor(ClusterMetadata base) {
    this(base, base.version() + 1);
  }

  private MetadataEditor(ClusterMetadata base, long version) {
    this.base = base;
    this.version = version;
    nodes = new TreeMap<>(base.nodes());
    tables = new TreeMap<>(base.tables());
    revokedCallers = new TreeSet<>(base.revokedCallers());
    base.quotas().forEach(quota -> quotas.put(quota.callerName(), quota));
    controller = base.controller();
    lastTableId = base.lastTableId();
    clusterVersion = base.clusterVersion();
  }

  /**
   * Returns {@code base} with every part marked as changed, after skipping the versions and table
   * ids that a lost controller majority may have assigned. A node that saw those then receives
   * everything again.
   */
  static ClusterMetadata skipVersions(ClusterMetadata base) {
    var editor = new MetadataEditor(base, base.version() + MetadataVersions.RECOVERY_INCREMENT);
    editor.lastTableId += 1000;
    base.nodes().values().forEach(node -> editor.putNode(node.info(), node.state()));
    base.forEachBucket((groupId, placement) -> editor.setPhase(groupId, placement.phase()));
    return editor.build();
  }

  /** Returns the metadata before the edits. */
  public ClusterMetadata getBase() {
    return base;
  }

  public void putNode(NodeInfo node, NodeState state) {
    NodeMetadata old = nodes.get(node.id());
    nodes.put(
        node.id(),
        new NodeMetadata(
            node, state, isPartial(node.id()), version, old == null ? null : old.release()));
    changed = true;
  }

  void setRelease(int nodeId, Release release) {
    NodeMetadata old = nodes.get(nodeId);
    if (old != null && !release.equals(old.release())) {
      nodes.put(nodeId, new NodeMetadata(old.info(), old.state(), old.partial(), version, release));
      changed = true;
    }
  }

  /** Raises the version that every node's release must support. */
  void requireClusterVersion(int required) {
    if (required > clusterVersion.required()) {
      clusterVersion = new ClusterVersion(clusterVersion.active(), required);
      changed = true;
    }
  }

  /** Raises the version whose formats the nodes write. */
  void activateClusterVersion(int active) {
    if (active > clusterVersion.active()) {
      clusterVersion = new ClusterVersion(active, clusterVersion.required());
      changed = true;
    }
  }

  /** Sets whether a node receives only the placement of the buckets that it hosts. */
  public void setPartial(int nodeId, boolean partial) {
    checkArgument(
        !partial || !controller.isHostedBy(nodeId),
        "node %s hosts the controller, and cannot be partial",
        nodeId);
    if (partial != isPartial(nodeId)) {
      NodeMetadata old = requireNonNull(nodes.get(nodeId));
      nodes.put(nodeId, new NodeMetadata(old.info(), old.state(), partial, version, old.release()));
      changed = true;
    }
  }

  /** A null {@code quota} removes the caller's. */
  void setQuota(String callerName, @Nullable Quota quota) {
    changed = true;
    quotas.compute(callerName, (_, _) -> quota);
  }

  void setRevoked(String callerName, boolean isRevoked) {
    // A new version records the request even if nothing changes, so a late copy has no effect.
    changed = true;
    if (isRevoked) {
      revokedCallers.add(callerName);
    } else {
      revokedCallers.remove(callerName);
    }
  }

  /** Adds a table whose id follows {@link ClusterMetadata#lastTableId}. */
  public void addTable(TableInfo table, List<List<Integer>> replicasByBucket) {
    checkArgument(
        table.id() == lastTableId + 1, "table id %s does not follow %s", table.id(), lastTableId);
    lastTableId++;
    var buckets =
        replicasByBucket.stream()
            .map(replicas -> BucketPlacement.createInitial(replicas, version))
            .toList();
    tables.put(table.id(), new TableMetadata(table, buckets, null, version));
    changed = true;
  }

  public void updateTable(TableInfo table) {
    TableMetadata old = getTable(table.id());
    tables.put(table.id(), new TableMetadata(table, old.buckets(), old.drop(), version));
    changed = true;
  }

  /** Starts a drop, or adds {@code purge} to the one in progress. */
  public void markDropped(int tableId, long timeMicros, boolean purge) {
    TableDrop old = getTable(tableId).drop();
    setDrop(
        tableId,
        old == null
            ? new TableDrop(version, timeMicros, purge, false)
            : new TableDrop(old.version(), old.timeMicros(), old.purge() || purge, old.fenced()));
  }

  /** Removes a drop that may never have committed, in a forced recovery. */
  void revertDrop(int tableId) {
    setDrop(tableId, null);
  }

  /** Frees the name of a dropped table. */
  public void markFenced(int tableId) {
    TableDrop old = requireNonNull(getTable(tableId).drop());
    setDrop(tableId, new TableDrop(old.version(), old.timeMicros(), old.purge(), true));
  }

  /** Lets the nodes delete the replicas of a fenced table. */
  public void removeTable(int tableId) {
    checkState(!getTable(tableId).holdsName(), "tableId=%s is not fenced", tableId);
    tables.remove(tableId);
    editedBuckets.remove(tableId);
    changed = true;
  }

  /** Starts a move, or only changes the preferred leader if the set of replicas is the same. */
  public void setReplicas(long groupId, List<Integer> replicas) {
    BucketPlacement old = getPlacement(groupId);
    if (Set.copyOf(replicas).equals(Set.copyOf(old.replicas()))) {
      setPlacement(
          groupId,
          new BucketPlacement(replicas, old.leaving(), old.phase(), old.targetVersion(), version));
      return;
    }
    // A new group may have elected a leader unreported, and other voters could elect a second one.
    checkState(old.phase() != Phase.NEW, "new group %s cannot move", GroupIds.format(groupId));
    List<Integer> leaving =
        old.getHosts().stream().filter(nodeId -> !replicas.contains(nodeId)).toList();
    setPlacement(groupId, new BucketPlacement(replicas, leaving, Phase.MOVING, version, version));
  }

  /** Records that a group has reached its replicas, which releases the leaving ones. */
  public void markStable(long groupId) {
    setPhase(groupId, Phase.STABLE);
  }

  /** Returns the new metadata, or the base if nothing was edited. */
  public ClusterMetadata build() {
    if (!changed) {
      return base;
    }
    editedBuckets.forEach(
        (tableId, buckets) -> {
          TableMetadata old = getTable(tableId);
          tables.put(tableId, new TableMetadata(old.info(), buckets, old.drop(), version));
        });
    return new ClusterMetadata(
        base.clusterId(),
        version,
        lastTableId,
        controller,
        nodes,
        tables,
        /* partial= */ false,
        List.copyOf(revokedCallers),
        List.copyOf(quotas.values()),
        clusterVersion);
  }

  private boolean isPartial(int nodeId) {
    NodeMetadata node = nodes.get(nodeId);
    return node != null && node.partial();
  }

  private void setDrop(int tableId, @Nullable TableDrop drop) {
    TableMetadata old = getTable(tableId);
    tables.put(tableId, new TableMetadata(old.info(), old.buckets(), drop, version));
    changed = true;
  }

  private void setPhase(long groupId, Phase phase) {
    BucketPlacement old = getPlacement(groupId);
    List<Integer> leaving = phase == Phase.MOVING ? old.leaving() : List.of();
    setPlacement(
        groupId, new BucketPlacement(old.replicas(), leaving, phase, old.targetVersion(), version));
  }

  private BucketPlacement getPlacement(long groupId) {
    return groupId == GroupIds.CONTROLLER
        ? controller
        : getEditedBuckets(groupId).get(GroupIds.getBucket(groupId));
  }

  private void setPlacement(long groupId, BucketPlacement placement) {
    if (groupId == GroupIds.CONTROLLER) {
      controller = placement;
      placement.getHosts().forEach(nodeId -> setPartial(nodeId, false));
    } else {
      getEditedBuckets(groupId).set(GroupIds.getBucket(groupId), placement);
    }
    changed = true;
  }

  private List<BucketPlacement> getEditedBuckets(long groupId) {
    return editedBuckets.computeIfAbsent(
        GroupIds.getTableId(groupId), tableId -> new ArrayList<>(getTable(tableId).buckets()));
  }

  private TableMetadata getTable(int tableId) {
    return requireNonNull(tables.get(tableId));
  }
}
