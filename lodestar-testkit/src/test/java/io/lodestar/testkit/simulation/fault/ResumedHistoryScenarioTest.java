package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a new leader of the controller must read before it continues a table's history. */
class ResumedHistoryScenarioTest {
  private final Scenario scenario = new Scenario(Long.getLong("seed", 1), 3, Map.of());
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void leaderThatFollowedItsPredecessorSkipsTheRecovery() {
    scenario.runMillis(3000);

    assertThat(countRecoveries(() -> cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().kill()))
        .isZero();
  }

  /** The log replays generations and commits, but the disks could be older than the store. */
  @Test
  void leaderThatReplayedItsLogRecovers() {
    scenario.runMillis(3000);

    assertThat(
            countRecoveries(
                () -> {
                  cluster.getNodes().forEach(SimulatedNode::kill);
                  cluster.getNodes().forEach(SimulatedNode::start);
                }))
        .isPositive();
  }

  /** Only a recovery registers the table's name. */
  private int countRecoveries(Runnable fault) {
    var count = new AtomicInteger();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) ->
                operation == Operation.WRITE
                    && location.contains("/names/")
                    && count.incrementAndGet() < 0);
    long oldSequence = getSequence();
    fault.run();
    cluster.pollUntil("history has three more commits", () -> getSequence() >= oldSequence + 3);
    int result = count.get();
    scenario.verify();
    return result;
  }

  private long getSequence() {
    return new BlobChecker(cluster, scenario.workload.getTable()).getHead().sequence();
  }
}
