package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Admin;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableWalScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());

  @ParameterizedTest
  @ValueSource(strings = {"/data/controller", "/data/shard-0", "/data"})
  void nodeRebuildsUnreadableWalFromItsPeers(String directory) {
    Workload workload = Workload.createOnHealthyCluster(cluster, 4, 3);
    workload.writeToEveryBucket();

    restartWithReadErrors(cluster.getNode(1), directory);

    assertFirstNodeRecovers(workload);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/data/shard-0/wal/0000000001.wal",
        "/data/shard-0/wal",
        "/data/controller/0000000001.wal"
      })
  void nodeRebuildsWalThatCannotBeOpenedOrDeleted(String path) {
    Workload workload = Workload.createOnHealthyCluster(cluster, 4, 3);
    workload.writeToEveryBucket();
    SimulatedNode node = cluster.getNode(1);
    node.kill();
    node.setHaltAllowed(true);

    node.getDisk().markUnreadable(Path.of(path));
    node.start();

    assertFirstNodeRecovers(workload);
  }

  @Test
  void unreadableSpareFileDoesNotBlockSoleReplicas() throws IOException {
    Workload workload = Workload.createOnHealthyCluster(cluster, 6, 1);
    workload.writeToEveryBucket();
    SimulatedNode node = cluster.getNode(1);
    node.kill();
    Path spare = Path.of("/data/shard-0/wal/0000000099.spare");
    node.getDisk().createFile(spare).close();

    node.getDisk().markUnreadable(spare);
    node.start();

    workload.verify();
  }

  @ParameterizedTest
  @CsvSource({"3, false, true", "1, true, true", "1, false, false"})
  void incompleteDropBlocksTheStartOnlyIfItNeedsTheWal(
      int replicaCount, boolean purges, boolean isStartExpected) {
    Workload workload = Workload.createOnHealthyCluster(cluster, 6, replicaCount);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    workload.writeToEveryBucket();
    SimulatedNode node = cluster.getNode(1);
    node.kill();
    Admin admin = workload.getAdminClient().getAdmin();
    String name = workload.getTable().name();
    var _ = purges ? admin.dropAndPurgeTableAsync(name) : admin.dropTableAsync(name);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(cluster.getNode(2).findMetadata().orElseThrow().tables().values())
        .singleElement()
        .matches(TableMetadata::isDropped);

    restartWithReadErrors(node, "/data/shard-");

    simulation.runFor(Duration.ofSeconds(15));
    assertThat(node.isRunning()).isEqualTo(isStartExpected);
  }

  private void assertFirstNodeRecovers(Workload workload) {
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNode(1).isRunning()).isTrue();
    cluster.awaitHealthy();
    cluster.getNode(1).setDiskFault(MemoryDisk.FaultInjector.NONE);
    cluster.getNode(2).kill();
    workload.writeToEveryBucket();
    cluster.getNode(2).start();
    workload.verify();
  }

  @ParameterizedTest
  @CsvSource({"3, 2, /data/controller", "3, 2, /data/shard-0", "3, 3, /data", "1, 1, /data/shard-"})
  void temporaryErrorDiscardsNothingThatGroupsNeed(
      int replicaCount, int nodeCount, String directory) {
    Workload workload = Workload.createOnHealthyCluster(cluster, 4, replicaCount);
    workload.writeToEveryBucket();
    List<SimulatedNode> nodes = cluster.getNodes().subList(0, nodeCount);

    nodes.forEach(node -> restartWithReadErrors(node, directory));

    cluster.pollUntil("the starts fail", () -> nodes.stream().noneMatch(SimulatedNode::isRunning));
    nodes.forEach(node -> node.setDiskFault(MemoryDisk.FaultInjector.NONE));
    nodes.forEach(SimulatedNode::start);
    workload.verify();
  }

  private static void restartWithReadErrors(SimulatedNode node, String pathPrefix) {
    node.kill();
    // A deleted file's bad sectors do not return with its name.
    List<Path> files = new ArrayList<>(node.getDisk().listAllFiles());
    files.removeIf(path -> !path.toString().matches(pathPrefix + ".*\\.wal"));
    node.setHaltAllowed(true);
    node.setDiskFault(
        (operation, path) -> {
          if (operation == MemoryDisk.Operation.DELETE) {
            files.remove(path);
          } else if (operation == MemoryDisk.Operation.READ && files.contains(path)) {
            throw new IOException("Input/output error");
          }
        });
    node.start();
  }
}
