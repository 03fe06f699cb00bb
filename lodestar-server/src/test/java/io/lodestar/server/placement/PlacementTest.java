package io.lodestar.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({
    "3,1,200",
    "4,1,64",
    "5,5,100",
    "7,1,4000",
    "60,3,4000",
    "60,10,4000",
    "1000,20,64000"
  })
  void spreadsNewTableEvenlyOverFewPeers(int nodeCount, int rackCount, int bucketCount) {
    var cluster = new PlacementFixture(nodeCount, id -> "rack" + id % rackCount);
    cluster.createTable(bucketCount, 3);

    double meanCount = 3.0 * bucketCount / nodeCount;
    assertThat(cluster.summarizeReplicas().getMax())
        .isLessThanOrEqualTo((int) (meanCount * 1.05) + 1);
    assertThat(cluster.summarizeLeaders().getMax() - cluster.summarizeLeaders().getMin())
        .isLessThanOrEqualTo(1);
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(8);
    assertRackCount(cluster, Math.min(3, rackCount));
    assertThat(cluster.runUntilBalanced()).isLessThanOrEqualTo(bucketCount / 100);
  }

  @Test
  void spreadsEachLeaderOverManySuccessors() {
    var cluster = new PlacementFixture(60, id -> "rack" + id % 10);
    cluster.createTable(4000, 3);

    // A node leads about 67 buckets, and each follower takes over half of those that it shares.
    Map<List<Integer>, Integer> sharedCounts = new HashMap<>();
    for (List<Integer> set : cluster.listReplicaSets()) {
      set.subList(1, 3)
          .forEach(
              follower -> sharedCounts.merge(List.of(set.getFirst(), follower), 1, Integer::sum));
    }
    assertThat(sharedCounts.values()).hasSize(360).allMatch(count -> count <= 30);
  }

  @Test
  void spreadsLeadersEvenlyOverShards() {
    var cluster = new PlacementFixture(4, _ -> "");
    cluster.createTable(64, 3);

    Map<List<Integer>, Integer> leaderCounts = new HashMap<>();
    cluster
        .getMetadata()
        .forEachBucket(
            (groupId, placement) ->
                leaderCounts.merge(
                    List.of(placement.replicas().getFirst(), GroupIds.getShard(groupId, 2)),
                    1,
                    Integer::sum));
    assertThat(leaderCounts.values()).hasSize(8).containsOnly(8);
  }

  @Test
  void spreadsManySmallTables() {
    var cluster = new PlacementFixture(10, _ -> "");
    for (int table = 0; table < 100; table++) {
      cluster.createTable(1, 3);
    }
    assertThat(cluster.summarizeLeaders().getMax()).isEqualTo(10);
    assertThat(cluster.summarizeReplicas().getMax()).isLessThanOrEqualTo(32);
  }

  @ParameterizedTest
  @CsvSource({"60,4000", "1000,64000"})
  void repairsFailedNodeWithFewNewPeers(int nodeCount, int bucketCount) {
    var cluster = new PlacementFixture(nodeCount, id -> "rack" + id % 10);
    cluster.createTable(bucketCount, 3);
    cluster.failNode(1);

    int copyCount = cluster.runUntilBalanced();
    assertThat(copyCount).isLessThan(300);
    assertThat(cluster.listReplicaSets()).allMatch(set -> set.size() == 3 && !set.contains(1));
    assertThat(cluster.getMetadata().controller().replicas()).hasSize(3).doesNotContain(1);
    assertThat(cluster.summarizeReplicas().getMax()).isLessThanOrEqualTo(215);
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(20);
    assertRackCount(cluster, 3);
  }

  @ParameterizedTest
  @CsvSource({"3,1,48", "3,3,200", "30,30,2000"})
  void fillsJoiningNodes(int nodeCount, int addedCount, int bucketCount) {
    var cluster = new PlacementFixture(nodeCount, _ -> "");
    cluster.createTable(bucketCount, 3);
    cluster.addNodes(addedCount);

    int copyCount = cluster.runUntilBalanced();
    double meanCount = 3.0 * bucketCount / (nodeCount + addedCount);
    assertThat((double) copyCount).isLessThan(1.1 * meanCount * addedCount);
    assertThat((double) cluster.summarizeReplicas().getMin()).isGreaterThan(0.9 * meanCount);
    assertThat((double) cluster.summarizeLeaders().getMax()).isLessThan(1.1 * meanCount / 3 + 1);
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"60,5,20", "225,1,50"})
  void fillsFewJoiningNodesFromFewPeers(int nodeCount, int addedCount, int maxPeerCount) {
    var cluster = new PlacementFixture(nodeCount, id -> "rack" + id % 5);
    cluster.createTable(56 * nodeCount, 3);
    cluster.addNodes(addedCount);

    assertThat(cluster.runUntilBalanced()).isLessThan(220 * addedCount);
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(maxPeerCount);
    assertThat(cluster.summarizeReplicas().getMin())
        .isGreaterThanOrEqualTo(cluster.summarizeReplicas().getMax() * 95 / 100);
  }

  @Test
  void spreadsLeadersOfSlowNodesOverClusterAndReturnsThem() {
    var cluster = new PlacementFixture(60, id -> "rack" + id % 5);
    cluster.createTable(4000, 3);
    Set<Integer> slowNodes = Set.of(1, 2, 7, 13, 26, 32, 45, 46);
    cluster.setSlowNodes(slowNodes);

    assertThat(cluster.runUntilBalanced()).isZero();
    assertThat(cluster.listReplicaSets())
        .allMatch(set -> !slowNodes.contains(set.getFirst()) || slowNodes.containsAll(set));
    // The other 52 nodes lead 77 buckets on average.
    assertThat(cluster.summarizeLeaders().getMax()).isLessThanOrEqualTo(85);

    cluster.setSlowNodes(Set.of());
    assertThat(cluster.runUntilBalanced()).isZero();
    assertThat(cluster.summarizeLeaders().getMin()).isGreaterThanOrEqualTo(60);
  }

  @Test
  void limitsConcurrentMovesPerNode() {
    var cluster = new PlacementFixture(4, _ -> "");
    cluster.createTable(400, 3);
    cluster.setNodeState(4, NodeState.DRAINING);

    assertThat(
            cluster.planMoves(5).entrySet().stream()
                .filter(
                    move ->
                        !move.getValue().contains(4)
                            && cluster.getMetadata().findPlacement(move.getKey()).isHostedBy(4)))
        .hasSize(5);
  }

  @Test
  void keepsFailedReplicaWithoutSpareNode() {
    var cluster = new PlacementFixture(3, _ -> "");
    cluster.createTable(12, 3);
    cluster.failNode(2);

    assertThat(cluster.planMoves(8)).isEmpty();
  }

  @Test
  void dropsLostReplicaAndRestoresCountOnceNodeJoins() {
    var cluster = new PlacementFixture(3, _ -> "");
    cluster.createTable(12, 3);
    cluster.setNodeState(2, NodeState.LOST);
    cluster.runUntilBalanced();
    assertThat(cluster.listReplicaSets())
        .allSatisfy(set -> assertThat(set).containsExactlyInAnyOrder(1, 3));

    cluster.addNodes(1);
    cluster.runUntilBalanced();
    assertThat(cluster.listReplicaSets())
        .allSatisfy(set -> assertThat(set).containsExactlyInAnyOrder(1, 3, 4));
    assertThat(cluster.getMetadata().controller().replicas()).containsExactlyInAnyOrder(1, 3, 4);
  }

  @Test
  void usesNewRack() {
    var cluster = new PlacementFixture(4, id -> id > 4 ? "c" : id > 2 ? "b" : "a");
    cluster.createTable(40, 3);
    assertRackCount(cluster, 2);

    cluster.addNodes(2);
    cluster.runUntilBalanced();
    assertRackCount(cluster, 3);
  }

  @Test
  void movesControllerOutOfSeedsRack() {
    var cluster = new PlacementFixture(5, id -> id == 5 ? "c" : id == 4 ? "b" : "a");
    cluster.runUntilBalanced();

    assertThat(cluster.getMetadata().controller().replicas()).containsExactly(1, 4, 5);
  }

  @Test
  void leavesNoMajorityOfFiveReplicasInOneRack() {
    var cluster = new PlacementFixture(5, id -> id <= 3 ? "a" : id == 4 ? "c" : "b");
    cluster.createTable(12, 5);
    cluster.addNodes(1);
    cluster.runUntilBalanced();

    assertThat(cluster.listReplicaSets()).allMatch(set -> set.containsAll(List.of(4, 5, 6)));
  }

  @Test
  void growsControllerToOddSize() {
    var cluster = new PlacementFixture(1, _ -> "");
    cluster.addNodes(1);
    assertThat(cluster.planMoves(8)).isEmpty();

    cluster.addNodes(1);
    assertThat(cluster.planMoves(8)).containsEntry(GroupIds.CONTROLLER, List.of(1, 2, 3));
  }

  private static void assertRackCount(PlacementFixture cluster, int expectedCount) {
    assertThat(cluster.listReplicaSets())
        .allMatch(set -> Set.copyOf(set).size() == set.size())
        .allMatch(
            set ->
                Racks.countDomains(Lists.transform(set, cluster.getMetadata()::getNode))
                    == expectedCount);
  }

  @Test
  void spreadsLargeSingleBucketTables() {
    var fixture = new PlacementFixture(12, nodeId -> "rack" + nodeId % 3);
    for (int table = 0; table < 96; table++) {
      fixture.createTable(1, 3);
    }
    fixture.runUntilBalanced();
    fixture.setLoads(
        (_, replicas) ->
            new BucketLoad(replicas.contains(1) ? 50_000_000_000L : 1_000_000_000L, 0));
    assertThat(fixture.computeImbalance(BucketLoad::sizeBytes, 3)).isGreaterThan(3);

    fixture.runUntilBalanced();
    assertThat(fixture.computeImbalance(BucketLoad::sizeBytes, 3)).isLessThan(1.25);
  }

  @Test
  void movesReplicasAwayFromLargeBucketsOfOneTable() {
    var fixture = new PlacementFixture(12, nodeId -> "rack" + nodeId % 3);
    fixture.createTable(240, 3);
    fixture.setLoads(
        (_, replicas) ->
            new BucketLoad(replicas.getFirst() == 1 ? 10_000_000_000L : 1_000_000_000L, 0));
    assertThat(fixture.computeImbalance(BucketLoad::sizeBytes, 3)).isGreaterThan(2);

    fixture.runUntilBalanced();
    assertThat(fixture.computeImbalance(BucketLoad::sizeBytes, 3)).isLessThan(1.15);
  }

  @Test
  void spreadsLeadersOfHotBucketsWithoutCopies() {
    var fixture = new PlacementFixture(6, nodeId -> "rack" + nodeId % 3);
    fixture.createTable(120, 3);
    fixture.setLoads((_, replicas) -> new BucketLoad(0, replicas.getFirst() == 1 ? 2000 : 400));
    assertThat(fixture.computeImbalance(BucketLoad::requestsPerSecond, 1)).isGreaterThan(2.5);

    assertThat(fixture.runUntilBalanced()).isZero();
    assertThat(fixture.computeImbalance(BucketLoad::requestsPerSecond, 1)).isLessThan(1.25);
  }

  @Test
  void movesNothingForNoiseInMeasurements() {
    var fixture = new PlacementFixture(30, nodeId -> "rack" + nodeId % 3);
    fixture.createTable(1800, 3);
    fixture.createTable(200, 3);
    fixture.runUntilBalanced();
    var random = new SplittableRandom(1);
    for (int round = 0; round < 5; round++) {
      fixture.setLoads(
          (_, _) ->
              new BucketLoad(
                  random.nextLong(1_000_000_000L, 2_500_000_000L), random.nextLong(300, 700)));
      assertThat(fixture.planMoves(8)).isEmpty();
    }
  }

  @Test
  void movesNoLeaderWhileMostRatesAreUnknown() {
    var fixture = new PlacementFixture(12, nodeId -> "rack" + nodeId % 3);
    fixture.createTable(240, 3);
    fixture.runUntilBalanced();
    fixture.setLoads(
        (_, replicas) -> replicas.getFirst() <= 3 ? new BucketLoad(0, 450) : BucketLoad.UNKNOWN);

    assertThat(fixture.planMoves(8)).isEmpty();
  }
}
