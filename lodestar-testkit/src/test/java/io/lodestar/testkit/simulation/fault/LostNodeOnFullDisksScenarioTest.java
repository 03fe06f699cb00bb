package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both followers' disks fill during a blob outage, and one of them is declared lost. */
class LostNodeOnFullDisksScenarioTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulation(1), 3, Map.of("index.memory", "64MiB"));

  @Test
  void fullFollowerTakesTheEntryOfTheEpoch() {
    assertServesAfterOutage(createScenario(1), 1, /* restartsSurvivors= */ false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderServesAlthoughItsUncommittedEntriesExceedTheReserve(boolean restartsSurvivors) {
    assertServesAfterOutage(createScenario(1), 100, restartsSurvivors);
  }

  /** Another bucket uses up the reserve between a bucket's new configuration and its epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bucketsThatShareTheReserveAllStartTheirEpochs(boolean restartsSurvivors) {
    assertServesAfterOutage(createScenario(3), 100, restartsSurvivors);
  }

  @Test
  void survivorWithoutFreeBytesStoresTheDeclarations() {
    Scenario scenario = createScenario(1);
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    SimulatedNode survivor = scenario.awaitLeader();
    List<SimulatedNode> followers = scenario.listFollowers();
    followers.forEach(SimulatedNode::destroy);
    survivor.getDisk().setCapacityBytes(survivor.getDisk().getUsedBytes());
    scenario.runMillis(5000);

    scenario.declareLost(followers.getFirst());
    survivor.kill();
    survivor.start();
    scenario.runMillis(5000);
    scenario.declareLost(followers.getLast());

    assertThat(scenario.readStock(scenario.client)).isZero();
    survivor.getDisk().setCapacityBytes(Long.MAX_VALUE);
    scenario.measureWrite();
  }

  @Test
  void failedDeclarationNamesTheNodeThatCannotStoreIt() {
    Scenario scenario = createScenario(1);
    scenario.stopLoad();
    SimulatedNode lost = scenario.listFollowers().getFirst();
    SimulatedNode survivor = scenario.listFollowers().getLast();
    lost.destroy();
    survivor
        .getDisk()
        .setFaultInjector(
            (_, path) -> {
              if (path.toString().contains("lost-node")) {
                throw new IOException("No space left on device");
              }
            });
    scenario.runMillis(5000);

    assertThatThrownBy(() -> scenario.declareLost(lost))
        .hasMessageContaining("node %d cannot store", survivor.getId())
        .hasMessageContaining("No space left on device");
  }

  private Scenario createScenario(int bucketCount) {
    return new Scenario(cluster, Workload.createOnHealthyCluster(cluster, bucketCount, 3));
  }

  private void assertServesAfterOutage(
      Scenario scenario, int uncommittedWriteCount, boolean restartsSurvivors) {
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    Replica leader = scenario.getReplica(scenario.awaitLeader());
    List<SimulatedNode> followers = scenario.listFollowers();
    boolean hasOtherBuckets = followers.getFirst().listBuckets().size() > 1;
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    followers.forEach(
        node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (2 << 20)));
    for (int stock = 0;
        stock < 1000 && leader.getLastIndex() - leader.getCommitIndex() < uncommittedWriteCount;
        stock++) {
      String text = (stock % 2 == 0 ? "m" : "n").repeat(4000);
      scenario.client.write(new Operation(Operation.Kind.UPSERT, KEY, stock, text));
      if (hasOtherBuckets && leader.getLastIndex() - leader.getCommitIndex() < 3) {
        var otherKey = new ItemKey(1001 + stock % 20, 0);
        scenario.otherClient.write(new Operation(Operation.Kind.UPSERT, otherKey, stock, text));
      }
      scenario.runMillis(50);
      if (leader.getLastIndex() - leader.getCommitIndex() >= uncommittedWriteCount) {
        // An entry that is merely in flight commits meanwhile, and the writes go on.
        scenario.runMillis(1000);
      }
    }
    assertThat(leader.getLastIndex() - leader.getCommitIndex())
        .as("uncommitted entries")
        .isGreaterThanOrEqualTo(uncommittedWriteCount);
    followers.getFirst().destroy();
    scenario.runMillis(5000);
    scenario.declareLost(followers.getFirst());
    scenario.runMillis(3000);
    if (restartsSurvivors) {
      for (SimulatedNode node :
          cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList()) {
        node.kill();
        node.start();
      }
      scenario.runMillis(3000);
    }
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.runMillis(40_000);

    assertThat(
            cluster
                .findLeader(scenario.groupId)
                .flatMap(
                    node ->
                        node.listBuckets().stream().filter(bucket -> bucket.isLeader()).findAny()))
        .as("serving leader after the outage")
        .isPresent();
    scenario.measureWrite();
    scenario.workload.verify();
  }
}
