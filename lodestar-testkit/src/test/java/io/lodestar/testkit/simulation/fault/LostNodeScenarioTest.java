package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Column;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Recovery after an operator has declared nodes lost. */
class LostNodeScenarioTest {
  @Test
  void declaringNodeLostEndsTheWaitOfRebootedReplica() {
    var scenario = new Scenario(5, 3, Map.of());
    SimulatedNode lost = scenario.awaitLeader();
    SimulatedNode rebooted = scenario.listFollowers().getFirst();
    scenario.workload.allowEpochChange();
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    lost.destroy();
    rebooted.cutPower(false);
    rebooted.start();
    scenario.runMillis(10_000);

    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    var context = scenario.workload.getAdminClient().getContext();
    ClusterStatus status =
        scenario.await(context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
    assertThat(status.warnings()).anyMatch(warning -> warning.contains("--lost"));
    scenario.await(
        context.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(lost.getId(), true)));
    assertThat(scenario.readStock(scenario.client)).isEqualTo(5);
    scenario.cluster.addNode();
    scenario.runMillis(10_000);
    scenario.verify();
  }

  @Test
  void soleSurvivorRecoversColumnsAndRowsFromHistory() {
    var scenario = new Scenario(12);
    scenario.stopLoad();
    SimulatedNode survivor = scenario.cluster.getNode(3);
    scenario.cluster.partitionFromNodes(survivor);
    Lodestar admin = scenario.workload.getAdminClient();
    String table = scenario.workload.getTable().name();
    scenario.await(admin.getAdmin().addColumnAsync(table, Column.parse("price INT")));
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    scenario.runMillis(8000);

    loseOtherNodes(scenario, survivor);

    RecordingClient client = scenario.workload.addClient(SimulatedCluster.TIMEOUT);
    assertThat(client.getTable().getSchema().getColumnIndex("price")).isEqualTo(5);
    assertThat(scenario.readStock(client)).isEqualTo(5);
    replaceNodesAndVerify(scenario);
  }

  @Test
  void uncommittedTailGivesWayToHistoryOfTheSameLength() {
    var scenario = new Scenario(13, 3, Map.of("wal.retained-size", "0"));
    scenario.stopLoad();
    scenario.runMillis(1000);
    SimulatedNode survivor = scenario.awaitLeader();
    scenario.cluster.partitionFromNodes(survivor);
    scenario.client.write(Scenario.setStock(KEY, 1));
    scenario.runMillis(100);
    scenario.client.getClient().process().kill();
    scenario.await(scenario.otherClient.write(Scenario.setStock(KEY, 5)));
    // The survivor tracks the tiered offset only while it has untiered changes of its own.
    scenario.runMillis(8000);

    // Failed writes delay the new epoch, while the survivor can still read how far history reaches.
    MemoryFileIO blobs = scenario.cluster.getBlobs();
    blobs.setFaultInjector((operation, _) -> operation == MemoryFileIO.Operation.WRITE);
    loseOtherNodes(scenario, survivor);
    blobs.setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    assertThat(scenario.readStock(scenario.workload.addClient(SimulatedCluster.TIMEOUT)))
        .isEqualTo(5);
    replaceNodesAndVerify(scenario);
  }

  private static void loseOtherNodes(Scenario scenario, SimulatedNode survivor) {
    List<SimulatedNode> victims =
        scenario.cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    victims.forEach(SimulatedNode::destroy);
    scenario.network.resetConnections(survivor.getHostName(), 1);
    scenario.workload.discardClients();
    scenario.network.heal();
    for (SimulatedNode victim : victims) {
      var request = new AdminRpcs.RemoveNode(victim.getId(), true);
      scenario.await(
          scenario.workload.getAdminClient().getContext().call(AdminRpcs.REMOVE_NODE, request));
    }
    scenario.runMillis(8000);
  }

  private static void replaceNodesAndVerify(Scenario scenario) {
    scenario.cluster.addNode();
    scenario.cluster.addNode();
    scenario.cluster.pollUntil(
        "the replicas are replaced", () -> scenario.cluster.isFullyReplicated(3));
    scenario.verify();
  }
}
