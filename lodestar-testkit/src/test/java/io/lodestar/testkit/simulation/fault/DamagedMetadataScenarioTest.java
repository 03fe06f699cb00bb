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
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Buckets with one replica move to a new node, whose metadata file then loses those moves. */
class DamagedMetadataScenarioTest {
  private static final Path METADATA_FILE = Path.of("/data/metadata");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final Workload workload = Workload.createOnHealthyCluster(cluster, 12, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReplicasThatOlderMetadataLacks(boolean losesVersionFile) throws IOException {
    SimulatedNode node = cluster.addNode();
    simulation.runUntil(
        "the node has joined", SimulatedCluster.TIMEOUT, () -> node.findMetadata().isPresent());
    int initialLength = node.getDisk().readFile(METADATA_FILE).length;
    simulation.await(
        "the drain starts",
        SimulatedCluster.TIMEOUT,
        getContext(workload.getAdminClient())
            .call(
                AdminRpcs.DRAIN_NODE,
                new AdminRpcs.DrainNode(new UUID(0, 1), 1, false, Long.MAX_VALUE)));
    cluster.pollUntil(
        "replicas have moved",
        () ->
            cluster.getNode(1).listBuckets().isEmpty()
                && cluster.getNode(1).findReplica(GroupIds.CONTROLLER).isEmpty());
    cluster.awaitHealthy();
    assertThat(node.listBuckets()).isNotEmpty();
    workload.writeToEveryBucket();
    long controllerIndex = node.findReplica(GroupIds.CONTROLLER).orElseThrow().getCommitIndex();
    node.kill();

    MemoryDisk disk = node.getDisk();
    byte[] content = disk.readFile(METADATA_FILE);
    content[initialLength + 10] ^= 1;
    disk.writeFileAtomically(METADATA_FILE, content);
    if (losesVersionFile) {
      disk.deleteFile(Path.of("/data/metadata-version"));
    }
    cluster.partitionFromNodes(node);
    node.start();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(node.listBuckets()).isEmpty();
    node.kill();
    simulation.getNetwork().heal();
    node.start();

    simulation.runUntil(
        "the controller's replica opens",
        SimulatedCluster.TIMEOUT,
        () -> node.findReplica(GroupIds.CONTROLLER).isPresent());
    long reopenedIndex = node.findReplica(GroupIds.CONTROLLER).orElseThrow().getLastIndex();
    workload.verify();
    assertThat(reopenedIndex).isGreaterThanOrEqualTo(controllerIndex);
  }
}
