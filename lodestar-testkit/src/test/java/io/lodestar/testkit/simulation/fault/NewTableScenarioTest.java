package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 2 stops after it has stored a new table's metadata, before its replicas have a log. */
class NewTableScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final SimulatedNode second = cluster.getNode(2);
  private final SimulatedNode third = cluster.getNode(3);

  /** The WAL has the empty replica only after the longer delay. */
  @ParameterizedTest
  @CsvSource({"0, false", "300, false", "0, true", "300, true"})
  void twoOriginalDisksStartTheBucket(int delayMillis, boolean reboots) {
    runOnceBucketOpens(third, third::kill);
    runOnceBucketOpens(
        second,
        () ->
            simulation.schedule(
                Duration.ofMillis(delayMillis),
                reboots ? () -> second.cutPower(false) : second::kill));
    simulation.schedule(Duration.ofSeconds(2), second::start);
    if (reboots) {
      var admin = cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
      simulation.schedule(Duration.ofSeconds(6), () -> admin.confirmDiskAsync(2));
    }
    var workload = new Workload(cluster, 1, 3);

    workload.writeToEveryBucket();
    assertThat(third.isRunning()).isFalse();
    third.start();
    workload.verify();
  }

  @Test
  void originalDiskWithoutTheReplicaCanBeConfirmed() {
    Workload workload = createTableThatSecondStoresOnlyAsMetadata(() -> second.cutPower(false));
    third.kill();
    second.start();
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(
            workload.await(
                "the disk is confirmed", workload.getAdminClient().getAdmin().confirmDiskAsync(2)))
        .isTrue();
    workload.writeToEveryBucket();
    third.start();
    workload.verify();
  }

  @Test
  void bucketServesAfterAnotherDiskIsWiped() {
    Workload workload = createTableThatSecondStoresOnlyAsMetadata(second::kill);
    third.replaceDisk(new MemoryDisk());
    third.start();
    second.start();

    workload.writeToEveryBucket();
    workload.verify();
  }

  @Test
  void survivorWithoutTheReplicaStartsNewLogAfterMajorityIsLost() {
    Workload workload = createTableThatSecondStoresOnlyAsMetadata(second::kill);
    cluster.getNode(1).destroy();
    third.destroy();
    second.start();
    simulation.runFor(Duration.ofSeconds(10));
    for (int nodeId : List.of(1, 3)) {
      declareLost(workload, nodeId);
    }
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.findLeader(workload.getGroupId(0))).contains(second);
  }

  @Test
  void survivorsWithoutLogStartNewLogAlthoughOneIsWiped() {
    Workload workload = createTableThatSecondStoresOnlyAsMetadata(second::kill);
    SimulatedNode wiped = cluster.getNode(1);
    MemoryDisk original = wiped.getDisk();
    third.destroy();
    wiped.replaceDisk(new MemoryDisk());
    wiped.start();
    second.start();
    simulation.runFor(Duration.ofSeconds(10));

    declareLost(workload, third.getId());
    simulation.runFor(Duration.ofSeconds(60));

    long groupId = workload.getGroupId(0);
    assertThat(cluster.findLeader(GroupIds.CONTROLLER)).isPresent();
    assertThat(List.of(wiped, second)).allMatch(node -> node.findReplica(groupId).isPresent());
    assertThat(cluster.findLeader(groupId)).as("the bucket's leader").isPresent();
    assertThat(second.listBuckets()).allMatch(bucket -> bucket.getEpoch().number() >= 10_000);

    wiped.replaceDisk(original);
    wiped.start();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.findLeader(groupId)).as("the leader after the disk's return").isPresent();
    assertThat(wiped.listBuckets()).allMatch(bucket -> bucket.getEpoch().number() >= 10_000);
  }

  @Test
  void survivorThatIsWipedAfterTheDeclarationStartsNewLog() {
    Workload workload = createTableThatSecondStoresOnlyAsMetadata(second::kill);
    SimulatedNode wiped = cluster.getNode(1);
    third.destroy();
    wiped.replaceDisk(new MemoryDisk());
    second.start();
    simulation.runFor(Duration.ofSeconds(10));

    declareLost(workload, third.getId());
    wiped.start();
    simulation.runFor(Duration.ofSeconds(60));
    long groupId = workload.getGroupId(0);
    assertThat(cluster.findLeader(groupId)).as("the leader without a plan").isEmpty();

    new Operator(cluster, workload).repeatDeclarationIfAdvised();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.findLeader(GroupIds.CONTROLLER)).isPresent();
    assertThat(cluster.findLeader(groupId)).as("the bucket's leader").isPresent();
  }

  private static void declareLost(Workload workload, int nodeId) {
    workload.await(
        "the node is declared lost",
        getContext(workload.getAdminClient())
            .call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(nodeId, /* lost= */ true)));
  }

  private Workload createTableThatSecondStoresOnlyAsMetadata(Runnable stopSecond) {
    cluster.runAtNextControllerEntry(second::kill);
    var workload = new Workload(cluster, 1, 3);
    workload.writeToEveryBucket();
    simulation.runFor(Duration.ofSeconds(3));

    runOnceBucketOpens(second, stopSecond);
    second.start();
    cluster.pollUntil("node 2 stops again", () -> !second.isRunning());
    return workload;
  }

  private void runOnceBucketOpens(SimulatedNode node, Runnable action) {
    cluster.runWhen(() -> !node.listBuckets().isEmpty(), action);
  }
}
