package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.controller.ControllerRpcs.DropPhase;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.placement.BucketLoad;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a bucket's leader reports to the controller during a leadership transfer. */
class LeaderReportTest {
  @Test
  void deposedLeaderDoesNotReportTermOfSuccessor() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, 3, Map.of());
    long groupId = new SimulatedAdmin(cluster).createTable("stock", 1).getInfo().getGroupId(0);
    cluster.awaitHealthy();
    SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
    Replica replica = leader.findReplica(groupId).orElseThrow();
    long term = replica.getTerm();

    replica.transferLeadership(leader.getId() % 3 + 1);
    simulation.runUntil(
        "the successor's term arrives", SimulatedCluster.TIMEOUT, () -> replica.getTerm() > term);

    assertThat(replica.isLeader()).as("leader until the shard's next cycle").isTrue();
    assertThat(
            LeaderReport.create(replica, DropPhase.NONE, BucketLoad.UNKNOWN, /* serving= */ true)
                .term())
        .isEqualTo(term);
  }
}
