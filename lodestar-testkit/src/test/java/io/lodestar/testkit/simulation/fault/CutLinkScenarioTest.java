package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Cuts every single link in turn, with the default tiering interval. */
class CutLinkScenarioTest {
  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 4, Map.of("tiering.interval", "30s"));
  private final Workload workload = Workload.createOnHealthyCluster(cluster, 4, 3);
  private final RandomLoad load =
      new RandomLoad(simulation, workload, new RandomLoad.Shape(2, 16, 20, Duration.ofSeconds(1)));
  private final CutLinks links = new CutLinks(cluster, workload);

  @AfterEach
  void checkPromises() {
    load.stop();
    workload.verify();
  }

  @Test
  void serviceContinuesWithoutAnyLinkBetweenNodes() {
    for (SimulatedNode source : cluster.getNodes()) {
      for (SimulatedNode target : cluster.getNodes()) {
        if (!source.equals(target)) {
          links.checkWithoutNodeLink(
              source, target, /* isOneWay= */ source.getId() > target.getId());
        }
      }
    }
  }

  @Test
  void serviceContinuesWithoutAnyLinkToTheBlobStore() {
    links.checkWithoutBlobLink(cluster.findLeader(GroupIds.CONTROLLER).orElseThrow());
    cluster.getNodes().forEach(links::checkWithoutBlobLink);
  }

  @Test
  void historyAdvancesWhileOneReplicaReachesTheBlobStore() {
    for (SimulatedNode node : cluster.getNodes()) {
      links.checkWithoutBlobLinks(List.of(node, cluster.getNode(node.getId() % 4 + 1)));
    }
  }

  @Test
  void outageOfTheWholeBlobStoreCausesNoElection() {
    simulation.runFor(Duration.ofSeconds(10));
    long term = getControllerTerm();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    simulation.runFor(Duration.ofMinutes(3));
    assertThat(getControllerTerm()).isEqualTo(term);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
  }

  @Test
  void nodeThatOthersStillReachCannotBeDeclaredLost() {
    SimulatedNode operatorNode = cluster.getNode(1);
    simulation
        .getNetwork()
        .partition(operatorNode.getHostName(), List.of(cluster.getNode(2).getHostName()));
    var call =
        getContext(workload.getAdminClient())
            .getRpc()
            .call(
                operatorNode.getNode().findContext().orElseThrow().self().address(),
                AdminRpcs.REMOVE_NODE,
                new AdminRpcs.RemoveNode(2, /* lost= */ true),
                SimulatedCluster.TIMEOUT.toNanos());
    assertThatThrownBy(() -> workload.await("the removal ends", call))
        .hasMessageContaining("node 2 is running");
    simulation.getNetwork().heal();
  }

  private long getControllerTerm() {
    return cluster.getNode(1).findReplica(GroupIds.CONTROLLER).orElseThrow().getTerm();
  }
}
