package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.LossPlan;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An epoch whose log is not proven complete leaves transactions in doubt, so it needs a plan. */
class MinorityLossScenarioTest {
  private static final int BUCKET_COUNT = 12;

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulation(1), 3, Map.of("balance.leader-delay", "1s"));
  private final Scenario scenario =
      new Scenario(cluster, Workload.createOnHealthyCluster(cluster, BUCKET_COUNT, 3));
  private final SimulatedNode lostNode = cluster.getNode(1);

  @BeforeEach
  void writeUntieredChanges() {
    scenario.stopLoad();
    blockTiering();
    scenario.workload.writeToEveryBucket();
  }

  @Test
  void balancingKeepsTheProofOfAPendingEpoch() {
    declareLostInBlobOutage();

    assertEpochsAreProven();
  }

  @Test
  void electionKeepsTheProofOfAPendingEpoch() {
    declareLostInBlobOutage();
    cluster.getNode(2).kill();
    cluster.getNode(2).start();

    assertEpochsAreProven();
  }

  @Test
  void planListsBucketsWhoseOtherReplicaHasRebooted() {
    lostNode.destroy();
    cluster.getNode(2).cutPower(/* keepsWitness= */ false);
    cluster.getNode(2).start();
    scenario.runMillis(5000);

    LossPlan plan = scenario.planLoss(List.of(lostNode));
    assertThat(plan.buckets()).hasSize(BUCKET_COUNT);
    assertThat(plan.needsConfirmation()).isTrue();

    scenario.await(scenario.workload.getAdminClient().getAdmin().confirmDiskAsync(2));
    assertThat(scenario.planLoss(List.of(lostNode)).needsConfirmation()).isFalse();
  }

  /** The outage delays the fence of history, and so the entry that starts each epoch. */
  private void declareLostInBlobOutage() {
    lostNode.destroy();
    scenario.runMillis(300);
    assertThat(scenario.planLoss(List.of(lostNode)).needsConfirmation()).isFalse();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.declareLost(lostNode);
    scenario.runMillis(5000);
  }

  private void assertEpochsAreProven() {
    blockTiering();
    scenario.runMillis(20_000);
    assertThat(cluster.getNode(3).listBuckets())
        .hasSize(BUCKET_COUNT)
        .extracting(Bucket::getEpoch)
        .allSatisfy(
            epoch ->
                assertThat(epoch.commonEndOffset())
                    .as("the proven end of %s", epoch)
                    .isGreaterThan(epoch.historyEndOffset()));
  }

  private void blockTiering() {
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
  }
}
