package io.lodestar.server.placement;

import static io.lodestar.server.placement.CopyModel.TERABYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.NodeState;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes of 10 TB in a {@link CopyModel}. All times are modeled. */
class LargeNodeTest {
  private static final long CAPACITY_BYTES = 12_800_000_000_000L;

  /** A merge of the largest replica may use half of the free space. */
  private static final long MERGE_BYTES = 110_000_000_000L;

  /** Nodes 59 and 60 are in the last copysets to be formed. */
  @ParameterizedTest
  @CsvSource({"3,10", "3,60", "10,10", "10,59", "10,60"})
  void repairsAllBucketsOfFailedNodeWithinAnHour(int rackCount, int failedId) {
    var model = new CopyModel(60, rackCount, _ -> CAPACITY_BYTES);
    model.cluster.failNode(failedId);

    model.planMoves();

    assertThat(model.cluster.listReplicaSets())
        .allMatch(set -> set.size() == 3 && !set.contains(failedId));
    assertThat(model.runUntilDrained(failedId)).isLessThanOrEqualTo(Duration.ofHours(1));
    assertThat(model.getMinFreeBytes()).isGreaterThan(TERABYTE);
  }

  @Test
  void repairDoesNotWaitForOneEmptyNode() {
    var model = new CopyModel(60, 3, _ -> CAPACITY_BYTES);
    model.cluster.addNodes(1);
    model.cluster.failNode(10);

    assertThat(model.runUntilDrained(10)).isLessThanOrEqualTo(Duration.ofHours(1));
  }

  @Test
  void drainAvoidsDisksThatAreNearlyFull() {
    var model = new CopyModel(60, 3, id -> id % 2 == 0 ? CAPACITY_BYTES : 10_700_000_000_000L);
    model.cluster.setNodeState(10, NodeState.DRAINING);

    assertThat(model.runUntilDrained(10)).isLessThan(Duration.ofHours(4));
    assertThat(model.getMinFreeBytes()).isGreaterThan(MERGE_BYTES);
  }

  @Test
  void drainStopsWhenNoDiskHasSpace() {
    var model = new CopyModel(6, 1, _ -> 11_500_000_000_000L);
    model.cluster.setNodeState(6, NodeState.DRAINING);

    model.runUntilSettled();

    assertThat(model.getCopyCount()).isBetween(50, 150);
    assertThat(model.getMinFreeBytes()).isGreaterThan(TERABYTE / 2);
  }

  @Test
  void addedNodeTakesOnlyWhatFitsItsDisk() {
    var model = new CopyModel(60, 3, id -> id > 60 ? 2 * TERABYTE : CAPACITY_BYTES);
    model.cluster.addNodes(1);

    model.runUntilSettled();

    assertThat(model.getMinFreeBytes()).isBetween(2 * MERGE_BYTES, TERABYTE / 2);
  }

  @Test
  void smallDiskShedsReplicasAsTheyGrow() {
    var model = new CopyModel(12, 3, id -> id == 1 ? 11_500_000_000_000L : 20 * TERABYTE);

    for (int step = 0; step < 30; step++) {
      model.growBuckets(1.01);
      model.runUntilSettled();
      assertThat(model.getFreeBytes(1)).isGreaterThan(TERABYTE * 9 / 10);
    }

    // It has capacity for about 150 of its 200 replicas.
    assertThat(model.getCopyCount()).isBetween(40, 70);
  }
}
