package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two of three nodes acknowledge writes and then lose them, which their witnesses expose. */
class KnownLossScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final List<SimulatedNode> majority = cluster.getNodes().subList(0, 2);
  private final SimulatedNode third = cluster.getNode(3);

  @Test
  void lossIsStillKnownAfterAnotherRestart() {
    simulation.runFor(Duration.ofSeconds(3));
    List<MemoryDisk> backups = majority.stream().map(node -> node.getDisk().copy()).toList();
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    cluster.awaitHealthy();
    third.kill();
    workload.writeToEveryBucket();

    majority.forEach(node -> node.replaceDisk(backups.get(node.getId() - 1)));
    majority.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(3));
    majority.forEach(SimulatedNode::kill);
    assertBucketRefusesToServe(workload.getGroupId(0));
  }

  @Test
  void formerDisksDoNotServeAfterTheirReplacementsAcknowledgedWrites() {
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    workload.writeToEveryBucket();
    List<MemoryDisk> formerDisks = majority.stream().map(SimulatedNode::getDisk).toList();
    for (SimulatedNode node : majority) {
      node.replaceDisk(new MemoryDisk());
      node.start();
      cluster.awaitHealthy();
    }
    third.kill();
    workload.writeToEveryBucket();

    List<MemoryDisk> replacements = majority.stream().map(SimulatedNode::getDisk).toList();
    majority.forEach(node -> node.replaceDisk(formerDisks.get(node.getId() - 1)));
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.findLeader(workload.getGroupId(0)))
        .as("the bucket serves from outdated disks")
        .isEmpty();

    majority.forEach(node -> node.replaceDisk(replacements.get(node.getId() - 1)));
    majority.forEach(SimulatedNode::start);
    workload.verify();
  }

  @Test
  void soleReplicaReturnsWithItsDiskAlthoughTheReplacementServedOtherGroups() {
    Workload workload = Workload.createOnHealthyCluster(cluster, 6, 1);
    workload.await(
        "the second table exists",
        workload
            .getAdminClient()
            .createTableAsync(
                TableSpec.of("replicated", Schema.parse("id INT", "id")).withBucketCount(6)));
    workload.writeToEveryBucket();
    MemoryDisk original = third.getDisk();
    third.replaceDisk(new MemoryDisk());
    third.start();
    simulation.runFor(Duration.ofSeconds(10));

    third.replaceDisk(original);
    third.start();

    workload.verify();
  }

  @Test
  void emptyDisksDoNotStartBucketThatOutdatedMetadataCallsNew() {
    stopThirdOnceItHasTheBucket();
    Workload workload = new Workload(cluster, 1, 3);
    workload.writeToEveryBucket();
    assertThat(third.isRunning()).isFalse();

    majority.forEach(node -> node.replaceDisk(new MemoryDisk()));
    assertBucketRefusesToServe(workload.getGroupId(0));
  }

  @Test
  void emptyDisksDoNotStartBucketWhoseLeaderTheControllerMissed() {
    List<SimulatedNode> controllers = List.copyOf(cluster.getNodes());
    SimulatedNode fourth = cluster.addNode();
    cluster.awaitHealthy();
    simulation.runFor(Duration.ofSeconds(3));
    cluster
        .startClient(SimulatedCluster.TIMEOUT)
        .client()
        .createTableAsync(
            TableSpec.of("items", Schema.parse("id INT", "id"))
                .withBucketCount(4)
                .withReplicaCount(1));
    simulation.runUntil(
        "the replica opens", SimulatedCluster.TIMEOUT, () -> !fourth.listBuckets().isEmpty());
    controllers.forEach(SimulatedNode::kill);
    long groupId = fourth.listBuckets().getFirst().getGroupId();
    cluster.pollUntil(
        "the bucket has committed an entry",
        () -> fourth.findReplica(groupId).orElseThrow().getCommitIndex() > 0);

    MemoryDisk original = fourth.getDisk();
    fourth.replaceDisk(new MemoryDisk());
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.findLeader(groupId)).as("the emptied bucket serves").isEmpty();

    fourth.kill();
    fourth.start();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(groupId)).as("the leader after another restart").isEmpty();

    fourth.replaceDisk(original);
    fourth.start();
    cluster.pollUntil("the original disk serves", () -> cluster.findLeader(groupId).isPresent());
  }

  @Test
  void emptyDiskThatGetsTheFirstMetadataFromOutdatedSeedDoesNotStartBucket() throws IOException {
    SimulatedNode first = cluster.getNode(1);
    SimulatedNode outdated = cluster.getNode(2);
    MemoryDisk firstVersion = copyFirstMetadata(outdated.getDisk());
    cluster.awaitHealthy();
    outdated.cutPower(/* keepsWitness= */ false);
    outdated.replaceDisk(firstVersion);
    simulation.runFor(Duration.ofSeconds(8));
    cluster
        .startClient(SimulatedCluster.TIMEOUT, first)
        .client()
        .createTableAsync(
            TableSpec.of("items", Schema.parse("id INT", "id"))
                .withBucketCount(2)
                .withReplicaCount(1));
    simulation.runUntil(
        "the replica opens", SimulatedCluster.TIMEOUT, () -> !third.listBuckets().isEmpty());
    first.kill();
    long groupId = third.listBuckets().getFirst().getGroupId();
    cluster.pollUntil(
        "the bucket has committed an entry",
        () -> third.findReplica(groupId).orElseThrow().getCommitIndex() > 0);

    third.cutPower(/* keepsWitness= */ false);
    third.replaceDisk(new MemoryDisk());
    outdated.start();
    third.start();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(third.findMetadata().orElseThrow().version()).isEqualTo(1);
    first.start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(third.findReplica(groupId)).isPresent();
    assertThat(cluster.findLeader(groupId)).as("the emptied bucket serves").isEmpty();
  }

  @Test
  void tablesThatAreCreatedDuringDiskReplacementServe() {
    cluster.awaitHealthy();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT, cluster.getNode(1)).client();
    third.replaceDisk(new MemoryDisk());
    List<CompletableFuture<?>> creations = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      if (index == 5) {
        third.start();
      }
      creations.add(
          client.createTableAsync(
              TableSpec.of("items" + index, Schema.parse("id INT", "id"))
                  .withBucketCount(3)
                  .withReplicaCount(1)));
      simulation.runFor(Duration.ofMillis(index));
    }
    creations.forEach(
        creation -> simulation.await("a table exists", SimulatedCluster.TIMEOUT, creation));

    cluster.awaitHealthy();
    assertThat(third.listBuckets()).isNotEmpty();
  }

  @Test
  void soleSurvivorDoesNotWaitForForgottenNodeAfterReboot() {
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    UUID clusterId = third.findMetadata().orElseThrow().clusterId();
    cluster.getBlobs().openStore().write("members/" + clusterId + "/forgotten%3A7400", new byte[0]);
    majority.forEach(SimulatedNode::destroy);
    declareLost(workload, majority);
    cluster.pollUntil(
        "the survivor is the controller",
        () -> third.findMetadata().orElseThrow().controller().getHosts().size() == 1);
    simulation.runFor(Duration.ofSeconds(10));

    third.cutPower(/* keepsWitness= */ false);
    third.start();
    cluster.pollUntil(
        "the controller has a leader", () -> cluster.findLeader(GroupIds.CONTROLLER).isPresent());
  }

  @Test
  void restartedSurvivorTellsTheLearnerItsPlacement() {
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    List<SimulatedNode> lostNodes = new ArrayList<>(cluster.getNodes());
    SimulatedNode learner = cluster.addNode();
    cluster.awaitHealthy();
    simulation.runFor(Duration.ofSeconds(3));
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    lostNodes.remove(leader);
    SimulatedNode survivor = lostNodes.removeFirst();
    lostNodes.add(leader);
    List<SimulatedNode> survivors = List.of(survivor, learner);
    // Neither stores the placement that the leader distributes.
    for (SimulatedNode node : survivors) {
      node.setDiskFault(
          (_, path) -> {
            if (path.toString().startsWith("/data/metadata")) {
              throw new IOException("Input/output error");
            }
          });
    }
    Replica replica = survivor.findReplica(GroupIds.CONTROLLER).orElseThrow();
    getContext(workload.getAdminClient())
        .call(
            AdminRpcs.DRAIN_NODE,
            new AdminRpcs.DrainNode(
                new UUID(0, 1), lostNodes.getFirst().getId(), false, Long.MAX_VALUE));
    simulation.runUntil(
        "the survivor's log has the learner",
        SimulatedCluster.TIMEOUT,
        () -> replica.toString().contains("learners=[4]"));
    lostNodes.forEach(SimulatedNode::destroy);
    simulation.runFor(Duration.ofMillis(50));
    survivor.kill();
    survivors.forEach(node -> node.setDiskFault(MemoryDisk.FaultInjector.NONE));
    survivor.start();

    declareLost(workload, lostNodes);

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.findLeader(GroupIds.CONTROLLER)).as("the controller's leader").isPresent();
  }

  /** Returns the disk of a founder that stopped right after it had joined. */
  private static MemoryDisk copyFirstMetadata(MemoryDisk source) throws IOException {
    Path metadataFile = Path.of("/data/metadata");
    Path identityFile = Path.of("/data/identity");
    var records = new ByteReader(source.readFile(metadataFile));
    records.readInt();
    records.readSizedBytes();
    records.readInt();
    var disk = new MemoryDisk();
    disk.createDirectories(Path.of("/data"));
    disk.writeFileAtomically(
        metadataFile, Arrays.copyOf(records.getArray(), records.getPosition()));
    disk.writeFileAtomically(identityFile, source.readFile(identityFile));
    return disk;
  }

  private void declareLost(Workload workload, List<SimulatedNode> nodes) {
    simulation.runFor(Duration.ofSeconds(5));
    for (SimulatedNode node : nodes) {
      simulation.await(
          "the node is lost",
          SimulatedCluster.TIMEOUT,
          getContext(workload.getAdminClient())
              .call(
                  AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(node.getId(), /* lost= */ true)));
    }
  }

  private void stopThirdOnceItHasTheBucket() {
    if (third.listBuckets().isEmpty()) {
      simulation.schedule(Duration.ofNanos(50_000), this::stopThirdOnceItHasTheBucket);
    } else {
      third.kill();
    }
  }

  private void assertBucketRefusesToServe(long groupId) {
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(majority)
        .allMatch(node -> node.findMetadata().orElseThrow().findPlacement(groupId) != null);
    assertThat(cluster.findLeader(groupId)).isEmpty();
  }
}
