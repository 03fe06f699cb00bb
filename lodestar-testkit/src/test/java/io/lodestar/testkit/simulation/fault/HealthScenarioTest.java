package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The status while all nodes send heartbeats, and something else has failed. */
class HealthScenarioTest {
  @Test
  void recoveringControllerReplicaIsCounted() {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 1));
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    SimulatedNode wiped =
        followers.stream().filter(node -> node.listBuckets().isEmpty()).findFirst().orElseThrow();
    scenario.network.partition(
        wiped.getHostName(), followers.stream().map(SimulatedNode::getHostName).toList());
    wiped.replaceDisk(new MemoryDisk());
    wiped.start();
    scenario.runMillis(20_000);

    assertThat(scenario.fetchStatus().nodes().get(wiped.getId() - 1).recoveringCount())
        .isEqualTo(1);
    scenario.waitForStatusText("The controller has less redundancy");
    scenario.verify();
  }

  @Test
  void bucketIsUnderReplicatedUntilRestartedReplicaHasTheLog() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    SimulatedNode leader = scenario.awaitLeader();
    SimulatedNode follower = scenario.listFollowers().getLast();
    follower.kill();
    for (int stock = 0; stock < 100; stock++) {
      scenario.await(
          scenario.client.write(
              new Operation(Operation.Kind.UPSERT, KEY, stock, "n".repeat(50_000))));
    }
    long commitIndex = scenario.getReplica(leader).getCommitIndex();
    leader.getHost().setLinkRate(500_000);
    follower.start();

    scenario.cluster.pollUntil(
        "the follower is live", () -> follower.findReplica(scenario.groupId).isPresent());
    scenario.runMillis(2000);
    scenario.cluster.pollUntil(
        "the status is healthy", () -> scenario.fetchStatus().health() == ClusterHealth.HEALTHY);
    assertThat(scenario.getReplica(follower).getLastIndex()).isGreaterThanOrEqualTo(commitIndex);
  }

  @Test
  void leaderThatCannotCommitIsReported() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.listFollowers().forEach(node -> node.getDisk().setCapacityBytes(0));
    scenario.runMillis(1000);
    // A follower's spare segment may still have room for the first writes.
    var operation = new Operation(Operation.Kind.UPSERT, KEY, 1, "n".repeat(20_000));
    CompletableFuture<?> write = CompletableFuture.completedFuture(operation);
    for (int writeCount = 0; writeCount < 10 && write.isDone(); writeCount++) {
      write = scenario.client.write(operation);
      scenario.runMillis(6000);
    }

    assertThat(write).isNotDone();
    assertThat(scenario.fetchStatus().problems())
        .anyMatch(problem -> problem.message().contains("cannot commit"));
  }

  @Test
  void restartDuringBlobOutageReportsOnlyTheLagOfNewChanges() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.workload.writeToEveryBucket();
    scenario.runMillis(60_000);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runMillis(120_000);

    assertThat(scenario.fetchStatus().problems())
        .extracting(HealthProblem::kind)
        .containsExactly(HealthProblem.Kind.BLOB_STORE_DOWN);
    scenario.workload.writeToEveryBucket();
    scenario.waitForStatusText("s behind; check the blob store");
  }

  @Test
  void lagWithoutControllerIsNotAttributedToTheBlobStore() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.workload.writeToEveryBucket();
    scenario.listFollowers().forEach(SimulatedNode::kill);

    scenario.waitForStatusText("s behind, because the controller has no leader");
    assertThat(scenario.fetchStatus().toString()).doesNotContain("blob store");
  }

  @Test
  void soleReplicaOnReplacedDiskGetsAdvice() {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 1));
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    node.replaceDisk(new MemoryDisk());
    node.start();

    scenario.waitForStatusText("restore --tiered-only");
  }

  /** The runbook waits for a healthy status or the advice, which follows readiness by seconds. */
  @Test
  void lostSoleReplicaHasWarningUntilItsAdvice() {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 1));
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    node.replaceDisk(new MemoryDisk());
    node.start();
    cluster.pollUntil("the replica is open", () -> node.findReplica(scenario.groupId).isPresent());

    cluster.pollUntil(
        "the status has the advice",
        () -> {
          var status = scenario.fetchStatus();
          assertThat(status.problems()).isNotEmpty();
          return status.advice().toString().contains("has lost the only replica");
        });
  }

  @Test
  void intactSoleReplicaIsNotReportedAsLost() throws IOException {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 1));
    scenario.stopLoad();
    scenario.workload.writeToEveryBucket();
    scenario.runMillis(3000);
    cluster.getNode(2).kill();
    SimulatedNode rebooted = cluster.getNode(3);
    rebooted.cutPower(/* keepsWitness= */ false);
    rebooted.getDisk().flipBit(Path.of("/data/controller/0000000001.wal"), 8 * 200);
    rebooted.start();
    scenario.runMillis(25_000);

    scenario.waitForStatusText("Start node 2");
    assertThat(scenario.fetchStatus().toString())
        .as("the status of an intact replica")
        .doesNotContain("has lost the only replica");
  }

  @Test
  void soleNodeServesAfterRebootIfItsFirstTableWasCreatedDuringBlobOutage() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, 1, Map.of());
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    var workload = new Workload(cluster, 1, 1);
    workload.writeToEveryBucket();

    cluster.getNode(1).cutPower(/* keepsWitness= */ false);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.getNode(1).start();
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(cluster.findLeader(GroupIds.CONTROLLER))
        .as("the sole controller has no leader")
        .isPresent();
    workload.verify();
  }

  @Test
  void restartDuringBlobOutageIsNeverHealthy() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.runMillis(5000);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);

    for (int step = 0; step < 150; step++) {
      scenario.runMillis(100);
      assertThat(scenario.fetchStatus().health()).isNotEqualTo(ClusterHealth.HEALTHY);
    }
    scenario.cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    scenario.cluster.pollUntil(
        "the status is healthy", () -> scenario.fetchStatus().health() == ClusterHealth.HEALTHY);
  }

  @Test
  void writesThatChangeNothingCountAsRequests() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.await(scenario.client.write(new Operation(Operation.Kind.DELETE, KEY, 0, "")));
    scenario.runMillis(2000);
    List<Bucket> buckets = scenario.awaitLeader().listBuckets();
    long initialCount = buckets.stream().mapToLong(Bucket::countRequests).sum();
    for (int count = 0; count < 10; count++) {
      scenario.await(scenario.client.write(new Operation(Operation.Kind.DELETE, KEY, 0, "")));
    }

    assertThat(buckets.stream().mapToLong(Bucket::countRequests).sum())
        .isEqualTo(initialCount + 10);
  }
}
