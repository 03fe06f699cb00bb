package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table has no head before its first commit, so no leader may read or repair one. */
class FirstCommitTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void electionsBeforeFirstCommitCreateNoHeadWithoutName(long seed) {
    var simulation = new Simulation(seed);
    var cluster = new SimulatedCluster(simulation, 3, Map.of("tiering.interval", "30s"));
    var admin = new SimulatedAdmin(cluster);
    admin.createTable("first", 1);
    simulation.runFor(Duration.ofSeconds(10));
    String directory = "tables/" + admin.createTable("second", 1).getInfo().uuid() + "/";
    cluster.getNodes().forEach(node -> node.getHost().setIoLatency(Duration.ofSeconds(1)));

    for (int round = 0; round < 20; round++) {
      var leader = cluster.findLeader(GroupIds.CONTROLLER);
      leader.ifPresent(node -> node.getProcess().pause());
      simulation.runFor(Duration.ofMillis(1500));
      leader.ifPresent(node -> node.getProcess().resume());
      simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(500, 2500)));
    }
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getBlobs().getObjects().keySet())
        .noneMatch(name -> name.endsWith(directory))
        .noneMatch(name -> name.endsWith(directory + "commits/000000000000"))
        .anyMatch(name -> name.endsWith(directory + "commits/000000000001"));
  }
}
