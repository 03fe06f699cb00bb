package io.lodestar.testkit.simulation.fault;

import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Like {@link MajorityLoss}, but nodes are drained and added while one lags, so that the two nodes
 * are destroyed during moves of which the survivors know different parts.
 */
final class LossDuringMoves {
  private static final List<FaultKind> EXTRA_FAULTS =
      List.of(
          FaultKind.NEW_COLUMN,
          FaultKind.NEW_TABLE,
          FaultKind.BLOB_ERRORS,
          FaultKind.LEADERSHIP_TRANSFER,
          FaultKind.SLOW_DISK,
          FaultKind.CLOCK_JUMP,
          FaultKind.KILL,
          FaultKind.CONNECTION_RESET);

  private static final Set<FaultKind> CRASHES = Set.of(FaultKind.KILL, FaultKind.POWER_LOSS);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;

  LossDuringMoves(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  /** {@code cutOffNode} lags, if there is one already. */
  void run(Workload workload, RandomLoad.Shape shape, Optional<SimulatedNode> cutOffNode) {
    Set<FaultKind> kinds = EnumSet.of(FaultKind.DRAIN, FaultKind.NEW_NODE);
    EXTRA_FAULTS.stream().filter(_ -> random.nextInt(3) == 0).forEach(kinds::add);
    var load = new RandomLoad(simulation, workload, shape);
    var changes = new FaultSchedule(cluster, workload, kinds, Duration.ofMillis(500));
    simulation.runFor(Duration.ofMillis(random.nextInt(4000)));
    SimulatedNode laggingNode =
        cutOffNode.orElse(cluster.getNode(1 + random.nextInt(cluster.getNodes().size())));
    if (random.nextBoolean()) {
      simulation.getNetwork().isolate(laggingNode.getHostName());
    } else {
      // Nodes that join later still reach it.
      cluster.partitionFromNodes(laggingNode);
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(7000)));

    List<SimulatedNode> candidates = new ArrayList<>(cluster.getNodes());
    candidates.remove(laggingNode);
    Collections.shuffle(candidates, random);
    List<SimulatedNode> victims = candidates.subList(0, 2);
    MajorityLoss.destroyNodes(cluster, victims, laggingNode, workload, load, changes);

    var operator = new Operator(cluster, workload);
    operator.awaitSurvivors();
    operator.repairCluster(3);
    if (random.nextBoolean()) {
      var crashes = new FaultSchedule(cluster, workload, CRASHES, Duration.ofMillis(700));
      simulation.runFor(Duration.ofSeconds(3));
      crashes.stop();
      operator.awaitSurvivors();
    }
    operator.restoreReplication(3);
    workload.restartAdminClient();
  }
}
