package io.lodestar.server.placement;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.controller.MetadataEditor;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Cluster metadata in which every planned move completes at once. */
final class PlacementFixture {
  private static final Schema SCHEMA = Schema.parse("id BIGINT", "id");

  private final IntFunction<String> rackOfNode;
  private final Set<Integer> failedNodes = new HashSet<>();
  private Set<Integer> slowNodes = Set.of();
  private final Map<Long, BucketLoad> loads = new HashMap<>();
  private ClusterMetadata metadata;

  PlacementFixture(int nodeCount, IntFunction<String> rackOfNode) {
    this.rackOfNode = rackOfNode;
    metadata =
        ClusterMetadata.createInitial(
            new UUID(0, 1),
            IntStream.rangeClosed(1, Math.min(3, nodeCount)).mapToObj(this::createNode).toList());
    addNodes(nodeCount - metadata.nodes().size());
    settleGroups();
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  void addNodes(int count) {
    int firstId = metadata.nodes().lastKey() + 1;
    editMetadata(
        editor ->
            IntStream.range(firstId, firstId + count)
                .forEach(id -> editor.putNode(createNode(id), NodeState.ACTIVE)));
  }

  /** Sets the load of every bucket from its group id and its current replicas. */
  void setLoads(BiFunction<Long, List<Integer>, BucketLoad> getLoad) {
    metadata.forEachBucket(
        (groupId, placement) -> loads.put(groupId, getLoad.apply(groupId, placement.replicas())));
  }

  /** Returns the highest sum of a measure on one node, as a multiple of the mean. */
  double computeImbalance(ToLongFunction<BucketLoad> measure, int replicaLimit) {
    long[] sums = new long[metadata.nodes().size()];
    metadata.forEachBucket(
        (groupId, placement) ->
            placement.replicas().stream()
                .limit(replicaLimit)
                .forEach(nodeId -> sums[nodeId - 1] += measure.applyAsLong(loads.get(groupId))));
    var summary = Arrays.stream(sums).summaryStatistics();
    return (double) summary.getMax() / summary.getAverage();
  }

  void failNode(int nodeId) {
    failedNodes.add(nodeId);
  }

  void setSlowNodes(Set<Integer> nodeIds) {
    slowNodes = nodeIds;
  }

  boolean hasFailed(int nodeId) {
    return failedNodes.contains(nodeId);
  }

  void setNodeState(int nodeId, NodeState state) {
    editMetadata(editor -> editor.putNode(metadata.getNode(nodeId), state));
  }

  void createTable(int bucketCount, int replicaCount) {
    int id = metadata.lastTableId() + 1;
    var table =
        new TableInfo(
            id, new UUID(1, id), "table" + id, SCHEMA, bucketCount, replicaCount, Map.of());
    List<NodeInfo> nodes = metadata.getMembers().stream().map(NodeMetadata::info).toList();
    editMetadata(editor -> editor.addTable(table, TablePlanner.placeTable(metadata, table, nodes)));
    settleGroups();
  }

  SortedMap<Long, List<Integer>> planMoves(int maxMovesPerNode) {
    return planMoves(maxMovesPerNode, _ -> Long.MAX_VALUE, Map.of());
  }

  SortedMap<Long, List<Integer>> planMoves(
      int maxMovesPerNode,
      IntFunction<Long> getFreeBytes,
      Map<Long, PlanningInput.IncompleteGroup> incompleteGroups) {
    var sizeBytes = new Long2LongOpenHashMap();
    loads.forEach((groupId, load) -> sizeBytes.put((long) groupId, load.sizeBytes()));
    Set<Integer> liveNodes = new HashSet<>(metadata.nodes().keySet());
    liveNodes.removeAll(failedNodes);
    return MovePlanner.planMoves(
        metadata,
        new PlanningInput(
            liveNodes,
            failedNodes,
            slowNodes,
            liveNodes.stream().collect(Collectors.toMap(id -> id, getFreeBytes::apply)),
            LongSet.of(),
            loads,
            sizeBytes,
            incompleteGroups,
            3,
            maxMovesPerNode,
            true));
  }

  /** Runs rounds until nothing is planned, and returns the number of replicas that were copied. */
  int runUntilBalanced() {
    int copyCount = 0;
    for (int round = 0; round < 1000; round++) {
      SortedMap<Long, List<Integer>> moves = planMoves(8);
      if (moves.isEmpty()) {
        return copyCount;
      }
      for (var move : moves.entrySet()) {
        List<Integer> previous = metadata.findPlacement(move.getKey()).replicas();
        copyCount +=
            (int) move.getValue().stream().filter(nodeId -> !previous.contains(nodeId)).count();
      }
      editMetadata(editor -> moves.forEach(editor::setReplicas));
      settleGroups();
    }
    throw new AssertionError("the planner did not converge");
  }

  List<List<Integer>> listReplicaSets() {
    List<List<Integer>> sets = new ArrayList<>();
    metadata.forEachBucket((_, placement) -> sets.add(placement.replicas()));
    return sets;
  }

  IntSummaryStatistics summarizeReplicas() {
    return summarizeCounts(listReplicaSets().stream().flatMap(List::stream));
  }

  IntSummaryStatistics summarizeLeaders() {
    return summarizeCounts(listReplicaSets().stream().map(List::getFirst));
  }

  int getMaxPeerCount() {
    Map<Integer, Set<Integer>> peers = new HashMap<>();
    listReplicaSets()
        .forEach(
            set ->
                set.forEach(
                    nodeId -> peers.computeIfAbsent(nodeId, _ -> new HashSet<>()).addAll(set)));
    return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }

  private IntSummaryStatistics summarizeCounts(Stream<Integer> nodeIds) {
    Map<Integer, Long> counts =
        nodeIds.collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    return metadata.nodes().keySet().stream()
        .filter(id -> !failedNodes.contains(id) && metadata.isNodeInState(id, NodeState.ACTIVE))
        .mapToInt(id -> counts.getOrDefault(id, 0L).intValue())
        .summaryStatistics();
  }

  private void settleGroups() {
    editMetadata(
        editor -> {
          editor.markStable(GroupIds.CONTROLLER);
          metadata.forEachBucket(
              (groupId, placement) -> {
                if (placement.phase() != BucketPlacement.Phase.STABLE) {
                  editor.markStable(groupId);
                }
              });
        });
  }

  void editMetadata(Consumer<MetadataEditor> edit) {
    var editor = new MetadataEditor(metadata);
    edit.accept(editor);
    metadata = editor.build();
  }

  private NodeInfo createNode(int id) {
    return new NodeInfo(id, new Address("node" + id, 7400), rackOfNode.apply(id), 2);
  }
}
