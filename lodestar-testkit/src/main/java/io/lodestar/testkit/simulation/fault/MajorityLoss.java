package io.lodestar.testkit.simulation.fault;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Destroys two nodes under load while a third lags, declares them lost, and replaces them. Writes
 * may be lost, but published history must stay, and the three views must agree afterwards.
 */
final class MajorityLoss {
  private static final Logger logger = LoggerFactory.getLogger(MajorityLoss.class);
  private static final int CRASH_COUNT = 4;

  /** What the survivor may have missed, besides writes. */
  private static final Set<FaultKind> CHANGES =
      Set.of(FaultKind.NEW_COLUMN, FaultKind.NEW_TABLE, FaultKind.BLOB_ERRORS);

  /** Faults that neither lose a disk, move a replica nor end the lagging node's partition. */
  private static final Set<FaultKind> EXTRA_FAULTS =
      Set.of(
          FaultKind.LEADERSHIP_TRANSFER,
          FaultKind.SLOW_DISK,
          FaultKind.CLOCK_JUMP,
          FaultKind.KILL,
          FaultKind.CONNECTION_RESET);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final boolean hasExtraFaults;

  /** The two victims, the lagging node, and then the others. Empty until they are chosen. */
  private final List<SimulatedNode> nodes = new ArrayList<>();

  private int remainingCrashCount;
  private long destructionNanos;

  /** With {@code hasExtraFaults}, more goes wrong before the loss, and survivors crash after it. */
  MajorityLoss(SimulatedCluster cluster, boolean hasExtraFaults) {
    this.cluster = cluster;
    this.hasExtraFaults = hasExtraFaults;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  /** Cuts off the lagging node just before it would learn of the table. */
  Workload createTableWithoutLaggingNode() {
    SimulatedNode controllerLeader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    nodes.addAll(cluster.getNodes());
    do {
      Collections.shuffle(nodes, random);
    } while (nodes.get(2).equals(controllerLeader));
    cluster.runAtNextControllerEntry(() -> cluster.partitionFromNodes(nodes.get(2)));
    var workload = new Workload(cluster, random.nextInt(1, 5), 3);
    simulation.runFor(Duration.ofSeconds(2));
    return workload;
  }

  /** Returns the node that {@link #createTableWithoutLaggingNode} has cut off. */
  Optional<SimulatedNode> findLaggingNode() {
    return nodes.stream().skip(2).findFirst();
  }

  /** Returns the plans that the operator has seen. */
  @CanIgnoreReturnValue
  List<LossPlan> run(Workload workload, RandomLoad.Shape shape) {
    if (nodes.isEmpty()) {
      nodes.addAll(cluster.getNodes());
      Collections.shuffle(nodes, random);
    }
    List<SimulatedNode> victims = nodes.subList(0, 2);
    SimulatedNode laggingNode = nodes.get(2);
    var load = new RandomLoad(simulation, workload, shape);
    FaultSchedule changes =
        hasExtraFaults
            ? new FaultSchedule(
                cluster, workload, Sets.union(CHANGES, EXTRA_FAULTS), Duration.ofMillis(400))
            : new FaultSchedule(cluster, workload, CHANGES, Duration.ofSeconds(2));
    simulation.runFor(Duration.ofMillis(random.nextInt(4000)));
    cluster.partitionFromNodes(laggingNode);
    simulation.runFor(Duration.ofMillis(random.nextInt(7000)));

    destructionNanos = simulation.getNanoTime();
    destroyNodes(cluster, victims, laggingNode, workload, load, changes);
    var operator = new Operator(cluster, workload);
    operator.declareLost(victims.getFirst());
    if (hasExtraFaults) {
      remainingCrashCount = CRASH_COUNT;
      scheduleCrash();
    }
    operator.declareLost(victims.getLast());
    victims.forEach(_ -> cluster.addNode());
    cluster.pollUntil(
        "every group has three replicas again",
        () -> {
          operator.repeatDeclarationIfAdvised();
          return remainingCrashCount == 0 && cluster.isFullyReplicated(3);
        });
    workload.restartAdminClient();
    return operator.getPlans();
  }

  /** Returns the time at which {@link #run} destroyed the two nodes. */
  long getDestructionNanos() {
    return destructionNanos;
  }

  /** Destroys {@code victims}, ends the load and the other faults, and heals the network. */
  static void destroyNodes(
      SimulatedCluster cluster,
      List<SimulatedNode> victims,
      SimulatedNode laggingNode,
      Workload workload,
      RandomLoad load,
      FaultSchedule changes) {
    Simulation simulation = cluster.getSimulation();
    logger.info("Destroying {} while {} lags", victims, laggingNode);
    victims.forEach(SimulatedNode::destroy);
    simulation.getNetwork().resetConnections(laggingNode.getHostName(), 1);
    load.stop();
    changes.stop();
    workload.discardClients();
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(3000)));
  }

  private void scheduleCrash() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(100, 3000)),
        () -> {
          SimulatedNode survivor = nodes.get(random.nextInt(2, nodes.size()));
          logger.info("Crashing {}", survivor);
          if (random.nextBoolean()) {
            survivor.kill();
          } else {
            survivor.cutPower(random.nextBoolean());
          }
          simulation.schedule(Duration.ofMillis(random.nextInt(800)), survivor::start);
          if (--remainingCrashCount > 0) {
            scheduleCrash();
          }
        });
  }
}
