package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RemovedNodeTest {
  @Test
  void removedNodeWithReplicasOfDroppedTableExitsWithoutHalting() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, 4, Map.of());
    var admin = new SimulatedAdmin(cluster);
    admin.createTable("stock", 8);
    cluster.awaitHealthy();
    SimulatedNode node = cluster.getNode(4);
    assertThat(node.listBuckets()).isNotEmpty();
    node.kill();
    admin.call(
        AdminRpcs.DRAIN_NODE, new AdminRpcs.DrainNode(new UUID(0, 4), 4, false, Long.MAX_VALUE));
    admin.await(admin.getClient().getAdmin().dropTableAsync("stock"));
    simulation.runFor(Duration.ofSeconds(30));
    admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(4, false));

    node.setExitDelay(Duration.ofSeconds(1));
    node.start();

    // A halt fails the simulation.
    cluster.pollUntil("node 4 has exited", () -> !node.isRunning());
    assertThat(node.isRemoved()).isTrue();
  }
}
