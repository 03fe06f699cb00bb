package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node's link carries the streams of the buckets that it leads, so none may lead too many. */
class LeaderBalanceTest {
  private final StreamLoad load =
      new StreamLoad(
          Long.getLong("seed", 1),
          7,
          Map.of("repair.delay", "3s", "balance.leader-ramp", "15s"),
          140,
          0,
          30,
          1);

  @Test
  void repairKeepsTheLeadersBalanced() {
    load.cluster.getNode(7).kill();
    load.runSeconds(2);
    long failoverCount = countMostLeaders();

    for (int step = 0; step < 30; step++) {
      load.runSeconds(0.5);
      // Two nodes may choose the same target at once.
      assertThat(countMostLeaders()).isLessThanOrEqualTo(failoverCount + 1);
    }
    assertThat(countMostLeaders()).isEqualTo(24);
  }

  private long countMostLeaders() {
    return load.cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .mapToLong(node -> node.listBuckets().stream().filter(Bucket::isLeader).count())
        .max()
        .orElseThrow();
  }
}
