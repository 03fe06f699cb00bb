package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Replaces nodes while index copies are slow, so that the faults which follow meet voters without
 * an index. The replaced nodes return at random times.
 */
final class UnindexedVoters {
  static final Map<String, String> SETTINGS =
      Map.of(
          "wal.retained-size",
          "0",
          "wal.max-size",
          "1GiB",
          "repair.delay",
          "1s",
          "index.rebuild-rate",
          "128KiB",
          "controller.replicas",
          "5");

  static final RandomLoad.Shape SHAPE = new RandomLoad.Shape(3, 8, 100, Duration.ofMillis(100));

  private static final int NOTE_LENGTH = 8000;

  private UnindexedVoters() {}

  static void replaceNodes(SimulatedCluster cluster, Workload workload) {
    Simulation simulation = cluster.getSimulation();
    SplittableRandom random = simulation.getRandom();
    int replicaCount = workload.getTable().replicaCount();
    while (cluster.getNodes().size() < replicaCount + 2) {
      cluster.addNode();
    }
    cluster.pollUntil(
        "the controller has five voters",
        () -> cluster.listVoters(GroupIds.CONTROLLER).size() == 5);
    cluster.awaitHealthy();
    writeColdRows(cluster, workload, 200);
    cluster.awaitHealthy();
    var load = new RandomLoad(simulation, workload, SHAPE);
    long groupId = workload.getGroupId(0);
    List<SimulatedNode> victims = new ArrayList<>(cluster.listVoters(groupId));
    Collections.shuffle(victims, random);
    for (SimulatedNode victim : victims.subList(0, random.nextInt(1, 3))) {
      victim.kill();
      waitForRunningVoters(cluster, groupId, replicaCount);
    }
    victims.forEach(
        victim -> simulation.schedule(Duration.ofMillis(random.nextInt(15_000)), victim::start));
    load.stop();
  }

  /** Writes incompressible rows of 8 KB, and waits until the first have left the hot logs. */
  static void writeColdRows(SimulatedCluster cluster, Workload workload, int rowCount) {
    SplittableRandom random = cluster.getSimulation().getRandom();
    RecordingClient client = workload.addClient(SimulatedCluster.TIMEOUT);
    byte[] bytes = new byte[NOTE_LENGTH / 4 * 3];
    for (int row = 0; row < rowCount; row++) {
      random.nextBytes(bytes);
      client.write(
          new Operation(
              Operation.Kind.UPSERT,
              new ItemKey(2000L + row, 0),
              row,
              Base64.getEncoder().encodeToString(bytes)));
    }
    cluster.pollUntil("the large rows are written", () -> client.getPendingCount() == 0);
    cluster.pollUntil(
        "the hot logs are cut",
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .allMatch(bucket -> bucket.getChangelog().getHotStartOffset() > 0));
  }

  static void waitForRunningVoters(SimulatedCluster cluster, long groupId, int voterCount) {
    cluster.pollUntil(
        "group " + GroupIds.format(groupId) + " has " + voterCount + " running voters",
        () ->
            cluster.listVoters(groupId).stream().filter(SimulatedNode::isRunning).count()
                >= voterCount);
  }
}
