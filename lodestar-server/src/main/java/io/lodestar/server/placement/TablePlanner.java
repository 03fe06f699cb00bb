package io.lodestar.server.placement;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Places the buckets of a new table. The buckets of one table are hash partitions of about equal
 * size and load, so spreading each table evenly balances both without measuring either.
 */
public final class TablePlanner {
  private final TableInfo table;
  private final List<NodeInfo> nodes;
  private final Copysets copysets;
  private final LoadCounts tableReplicas;
  private final LoadCounts allReplicas;
  private final LoadCounts allLeaders;
  private final Map<Integer, Map<List<Integer>, Integer>> useCountsByLeader = new HashMap<>();

  private TablePlanner(ClusterMetadata metadata, TableInfo table, List<NodeInfo> nodes) {
    this.table = table;
    this.nodes = nodes;
    copysets = new Copysets(metadata, nodes, table.replicaCount());
    tableReplicas = new LoadCounts(metadata);
    allReplicas = new LoadCounts(metadata);
    allLeaders = new LoadCounts(metadata);
    metadata.forEachBucket(
        (groupId, placement) -> {
          allReplicas.addAll(placement.replicas(), groupId, 1);
          allLeaders.add(placement.replicas().getFirst(), groupId, 1);
        });
  }

  /** Returns the replicas of each bucket among {@code nodes}, the preferred leader first. */
  public static List<List<Integer>> placeTable(
      ClusterMetadata metadata, TableInfo table, List<NodeInfo> nodes) {
    checkArgument(
        nodes.size() >= table.replicaCount(),
        "replicaCount=%s exceeds the node count %s",
        table.replicaCount(),
        nodes.size());
    return new TablePlanner(metadata, table, nodes).placeBuckets();
  }

  private List<List<Integer>> placeBuckets() {
    int[] leaders = chooseLeaders();
    return IntStream.range(0, table.bucketCount())
        .mapToObj(bucket -> chooseReplicas(table.getGroupId(bucket), leaders[bucket]))
        .toList();
  }

  /** Assigns the buckets round-robin, one shard's after another's, which is even at both levels. */
  private int[] chooseLeaders() {
    List<NodeInfo> rotation =
        nodes.stream()
            .sorted(Comparator.comparingInt(node -> allLeaders.getNodeCount(node.id())))
            .toList();
    int shardCount = rotation.getFirst().shardCount();
    int[] leaders = new int[table.bucketCount()];
    int turn = 0;
    for (int firstBucket = 0; firstBucket < shardCount; firstBucket++) {
      for (int bucket = firstBucket; bucket < leaders.length; bucket += shardCount) {
        leaders[bucket] = rotation.get(turn++ % rotation.size()).id();
        tableReplicas.add(leaders[bucket], table.getGroupId(bucket), 1);
      }
    }
    return leaders;
  }

  private List<Integer> chooseReplicas(long groupId, int leader) {
    // A leader that used only one of its copysets would fail over to just two nodes.
    Map<List<Integer>, Integer> useCounts =
        useCountsByLeader.computeIfAbsent(leader, _ -> new HashMap<>());
    List<Integer> copyset =
        Collections.min(
            copysets.getSets(leader),
            Comparator.<List<Integer>>comparingInt(
                    set ->
                        sumCounts(
                                set,
                                nodeId ->
                                    tableReplicas.getShardCount(nodeId, groupId)
                                        + tableReplicas.getNodeCount(nodeId))
                            + useCounts.getOrDefault(set, 0))
                .thenComparingInt(set -> sumCounts(set, allReplicas::getNodeCount)));
    useCounts.merge(copyset, 1, Integer::sum);
    List<Integer> followers = new ArrayList<>(copyset);
    followers.remove(Integer.valueOf(leader));
    tableReplicas.addAll(followers, groupId, 1);
    followers.addFirst(leader);
    return followers;
  }

  private static int sumCounts(List<Integer> nodeIds, ToIntFunction<Integer> count) {
    return nodeIds.stream().mapToInt(count).sum();
  }
}
