package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormerSoleVoterScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 1, Map.of());
  private final Workload workload = Workload.createOnHealthyCluster(cluster, 1, 1);
  private final SimulatedNode first = cluster.getNode(1);

  @ParameterizedTest
  @ValueSource(strings = {"none", "unmounted blob store", "foreign blob store", "earlier release"})
  void backupFromBeforeTheClusterGrewLeadsNothing(String otherFault) throws IOException {
    workload.writeToEveryBucket();
    MemoryDisk backup = first.getDisk().copy();
    for (int count = 0; count < 3; count++) {
      cluster.addNodeThroughSoleSeed();
    }
    cluster.awaitHealthy();
    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), first.getId(), false, Long.MAX_VALUE);
    simulation.await(
        "the drain starts",
        SimulatedCluster.TIMEOUT,
        getContext(workload.getAdminClient()).call(AdminRpcs.DRAIN_NODE, drain));
    cluster.pollUntil(
        "replicas have moved",
        () -> first.listBuckets().isEmpty() && first.findReplica(GroupIds.CONTROLLER).isEmpty());
    workload.writeToEveryBucket();

    first.cutPower(/* keepsWitness= */ false);
    first.replaceDisk(backup);
    if (otherFault.equals("earlier release")) {
      backup.deleteFile(Path.of("/data/metadata-version"));
      first.start();
      simulation.runUntil(
          "the replica opens",
          SimulatedCluster.TIMEOUT,
          () -> first.findReplica(GroupIds.CONTROLLER).isPresent());
      simulation.runUntil(
          "the replica leads or is removed",
          SimulatedCluster.TIMEOUT,
          () -> first.findReplica(GroupIds.CONTROLLER).map(Replica::isLeader).orElse(true));
      assertThat(first.findReplica(GroupIds.CONTROLLER)).isEmpty();
      return;
    }
    if (otherFault.equals("both")) {
      backup.deleteFile(Path.of("/data/metadata-version"));
    }
    if (!otherFault.equals("none")) {
      var volume = new MemoryFileIO();
      if (otherFault.equals("foreign blob store")) {
        volume.openStore().write("names/other/" + new UUID(7, 7), new byte[0]);
      }
      first.mountBlobs(volume);
    }
    cluster.partitionFromNodes(first);
    first.start();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(first.findReplica(GroupIds.CONTROLLER).orElseThrow().isLeader())
        .as("the old disk leads")
        .isFalse();
    assertThat(first.findReplica(workload.getGroupId(0)).orElseThrow().isLeader()).isFalse();

    first.mountBlobs(cluster.getBlobs());
    simulation.getNetwork().heal();
    workload.verify();
  }

  @Test
  void backupOfEarlierReleaseLeadsNothingWithoutBlobStore() throws IOException {
    backupFromBeforeTheClusterGrewLeadsNothing("both");
  }

  @Test
  void backupWithoutTablesLeadsNothingBesideItsPeersWithoutBlobStore() throws IOException {
    assertBackupWithoutTablesDoesNotLead(/* isPartitioned= */ false);
  }

  @Test
  void backupWithoutTablesWaitsForUnreachablePeersWithoutBlobStore() throws IOException {
    assertBackupWithoutTablesDoesNotLead(/* isPartitioned= */ true);
  }

  private static void assertBackupWithoutTablesDoesNotLead(boolean isPartitioned)
      throws IOException {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, 1, Map.of());
    cluster.awaitHealthy();
    SimulatedNode seed = cluster.getNode(1);
    MemoryDisk backup = seed.getDisk().copy();

    cluster.addNodeThroughSoleSeed();
    cluster.addNodeThroughSoleSeed();
    cluster.pollUntil("the controller has three replicas", () -> cluster.isFullyReplicated(3));
    seed.cutPower(/* keepsWitness= */ false);
    seed.replaceDisk(backup);
    seed.mountBlobs(new MemoryFileIO());
    if (isPartitioned) {
      cluster.partitionFromNodes(seed);
    }

    seed.start();

    for (int step = 0; step < 1000; step++) {
      simulation.runFor(Duration.ofMillis(10));
      assertThat(
              seed.findReplica(GroupIds.CONTROLLER)
                  .filter(Replica::isLeader)
                  .filter(replica -> replica.getCommittedConfiguration().voters().size() == 1))
          .as("the old disk leads")
          .isEmpty();
    }
  }

  @Test
  void onlyNodeServesAfterRebootDuringBlobOutageOnceItsDiskIsConfirmed() {
    workload.writeToEveryBucket();
    first.cutPower(/* keepsWitness= */ false);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    first.start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.findLeader(workload.getGroupId(0))).isEmpty();
    workload.await(
        "the disk is confirmed",
        workload.getAdminClient().getAdmin().confirmDiskAsync(first.getId()));
    workload.writeToEveryBucket();
  }

  @Test
  void storeOfEarlierReleaseIsRecognizedByItsTable() {
    workload.writeToEveryBucket();
    simulation.runFor(Duration.ofSeconds(8));
    first.cutPower(/* keepsWitness= */ false);
    cluster
        .getBlobs()
        .getObjects()
        .keySet()
        .removeIf(location -> location.contains("/members/") || location.contains("/clusters/"));

    first.start();

    cluster.pollUntil(
        "the controller has a leader", () -> cluster.findLeader(GroupIds.CONTROLLER).isPresent());
  }

  @Test
  void onlyNodeServesAfterReboot() {
    workload.writeToEveryBucket();
    first.cutPower(/* keepsWitness= */ false);
    first.start();
    simulation.runUntil(
        "the bucket has a leader",
        Duration.ofSeconds(5),
        () -> cluster.findLeader(workload.getGroupId(0)).isPresent());
    workload.verify();
  }
}
