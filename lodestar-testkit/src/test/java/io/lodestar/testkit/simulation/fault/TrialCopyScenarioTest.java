package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.core.admin.DiskRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns to its disk after a copy of it has run. */
class TrialCopyScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 1, Map.of());
  private final SimulatedNode node = cluster.getNode(1);
  private final Workload workload = Workload.createOnHealthyCluster(cluster, 4, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedConfirmationRecoversTheOriginal(boolean rebootsFirst) {
    startNode(runTrial());
    if (rebootsFirst) {
      node.cutPower(/* keepsWitness= */ false);
      startNode(node.getDisk());
    }
    assertRefused(DiskRpcs.CONFIRM_DISK);

    callConfirmation(DiskRpcs.FORCE_CONFIRM_DISK);

    workload.writeToEveryBucket();
    startNode(node.getDisk());
    workload.verify();
  }

  @Test
  void forcedConfirmationRefusesDiskThatLacksLogs() throws IOException {
    MemoryDisk original = runTrial();
    for (Path file : original.listAllFiles()) {
      if (file.startsWith("/data/shard-0/wal")) {
        original.deleteFile(file);
      }
    }
    startNode(original);

    assertRefused(DiskRpcs.FORCE_CONFIRM_DISK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "third"})
  void backupFromBeforeMoveDoesNotServeWithoutLaterWrites(String restoredMountPoint) {
    MemoryDisk backup = runTrial("moved");
    workload.writeToEveryBucket();

    node.setMountPoint(restoredMountPoint);
    startNode(backup);

    assertThat(node.listBuckets()).hasSize(4).noneMatch(Bucket::isLeader);
  }

  @Test
  void backupFromBeforeMoveDoesNotServeWithoutLaterReaderCommit() {
    MemoryDisk backup = runTrial("moved");
    NamedReaders readers = workload.addClient(SimulatedCluster.TIMEOUT).getTable().getReaders();
    simulation.await(
        "the offsets are committed",
        SimulatedCluster.TIMEOUT,
        readers.commitOffsetsAsync("job", Map.of(0, 1L)));

    node.setMountPoint("third");
    startNode(backup);

    assertRefused(DiskRpcs.CONFIRM_DISK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "third"})
  void originalServesAfterTrialAtAnotherPathOnceItIsChosen(String finalMountPoint) {
    MemoryDisk original = runTrial("trial");
    simulation.runFor(Duration.ofMinutes(15));

    node.setMountPoint(finalMountPoint);
    startNode(original);
    assertRefused(DiskRpcs.CONFIRM_DISK);
    callConfirmation(DiskRpcs.FORCE_CONFIRM_DISK);

    workload.verify();
  }

  @Test
  void originalsServeAfterTrialOnceTheAdviceIsFollowed() {
    var replicated = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var scenario = new Scenario(replicated, Workload.createOnHealthyCluster(replicated, 1, 3));
    scenario.stopLoad();
    SimulatedNode leader = scenario.awaitLeader();
    scenario.listFollowers().forEach(SimulatedNode::kill);
    var unused = scenario.client.write(Scenario.addStock(1));
    scenario.runMillis(200);
    leader.kill();
    scenario.workload.discardClients();
    List<SimulatedNode> nodes = replicated.getNodes();
    List<MemoryDisk> originals = nodes.stream().map(member -> member.getDisk().copy()).toList();
    for (SimulatedNode member : nodes) {
      member.setMountPoint("trial");
      member.start();
    }
    replicated.awaitHealthy();

    for (SimulatedNode member : nodes) {
      member.replaceDisk(originals.get(nodes.indexOf(member)));
      member.setMountPoint("");
    }
    nodes.forEach(SimulatedNode::start);
    scenario.waitForStatusText("If they were only a trial");

    for (SimulatedNode member : nodes) {
      scenario.forceConfirmDisk(member);
    }

    scenario.verify();
  }

  /** The original's machine has not rebooted, so its witness still proves the disk. */
  @Test
  void originalOnFormerMachineElectsNoPeerThatMissedWrites() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    SimulatedNode current = scenario.awaitLeader();
    SimulatedNode moved = scenario.listFollowers().getFirst();
    SimulatedNode behind = scenario.listFollowers().getLast();
    SimulatedNode formerMachine = new SimulatedCluster(new Simulation(2), 1, Map.of()).getNode(1);
    formerMachine.shareWitnessDisk(moved);
    moved.kill();
    MemoryDisk original = moved.getDisk().copy();
    moved.cutPower(/* keepsWitness= */ false);
    moved.start();
    scenario.cluster.awaitHealthy();
    behind.kill();
    scenario.measureWrite();

    current.kill();
    moved.replaceDisk(original);
    moved.shareWitnessDisk(formerMachine);
    moved.start();
    behind.start();
    scenario.runMillis(20_000);

    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    current.start();
    assertThat(scenario.readStock(scenario.client)).isEqualTo(1);
    scenario.verify();
  }

  @Test
  void originalOnFormerMachineServesNoSoleReplicaThatItsCopyHasChanged() {
    var replicated = new SimulatedCluster(new Simulation(1), 3, Map.of());
    Workload soleReplicas = Workload.createOnHealthyCluster(replicated, 3, 1);
    SimulatedNode moved = replicated.findLeader(soleReplicas.getGroupId(0)).orElseThrow();
    node.shareWitnessDisk(moved);
    moved.kill();
    MemoryDisk original = moved.getDisk().copy();
    moved.cutPower(/* keepsWitness= */ false);
    moved.start();
    soleReplicas.writeToEveryBucket();

    moved.replaceDisk(original);
    moved.shareWitnessDisk(node);
    moved.start();
    replicated.getSimulation().runFor(Duration.ofSeconds(5));

    assertThat(replicated.findLeader(soleReplicas.getGroupId(0))).isEmpty();
  }

  @Test
  void backupsDoNotServeWithoutWriteThatMovedFollowersCaughtUpWith() {
    var replicated = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var scenario = new Scenario(replicated, Workload.createOnHealthyCluster(replicated, 1, 3));
    scenario.stopLoad();
    SimulatedNode leader = scenario.awaitLeader();
    scenario.listFollowers().forEach(SimulatedNode::kill);
    List<SimulatedNode> nodes = replicated.getNodes();
    List<MemoryDisk> backups = nodes.stream().map(member -> member.getDisk().copy()).toList();
    replicated.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    var write = scenario.client.write(Scenario.addStock(1));
    scenario.runMillis(200);
    leader.kill();
    for (SimulatedNode member : nodes) {
      member.setMountPoint("moved");
      member.start();
    }
    assertThat(scenario.await(write).outcome()).isEqualTo(WriteRecord.Outcome.APPLIED);
    scenario.workload.discardClients();

    for (SimulatedNode member : nodes) {
      member.replaceDisk(backups.get(nodes.indexOf(member)));
      member.setMountPoint("");
    }
    nodes.forEach(SimulatedNode::start);
    scenario.runMillis(30_000);

    assertThat(replicated.findLeader(scenario.groupId)).as("the leader on the backups").isEmpty();
  }

  private MemoryDisk runTrial() {
    return runTrial("");
  }

  /** Returns the original disk. */
  private MemoryDisk runTrial(String mountPoint) {
    workload.writeToEveryBucket();
    simulation.runFor(Duration.ofSeconds(8));
    node.kill();
    MemoryDisk original = node.getDisk();
    node.setMountPoint(mountPoint);
    startNode(original.copy());
    cluster.awaitHealthy();
    return original;
  }

  private void startNode(MemoryDisk disk) {
    node.replaceDisk(disk);
    node.start();
    simulation.runFor(Duration.ofSeconds(4));
  }

  private void assertRefused(RpcMethod<DiskRpcs.NodeStart, DiskRpcs.Confirmation> method) {
    assertThatThrownBy(() -> callConfirmation(method))
        .hasMessageContaining("old, empty or damaged");
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(cluster.findLeader(GroupIds.CONTROLLER)).isEmpty();
  }

  private void callConfirmation(RpcMethod<DiskRpcs.NodeStart, DiskRpcs.Confirmation> method) {
    ClientContext context = getContext(workload.getAdminClient());
    simulation.await(
        "the confirmation ends",
        SimulatedCluster.TIMEOUT,
        context
            .call(DiskRpcs.GET_NODE_START, new DiskRpcs.NodeReference(node.getId()))
            .thenCompose(start -> context.call(method, start)));
  }
}
