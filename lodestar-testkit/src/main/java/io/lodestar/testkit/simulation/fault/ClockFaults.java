package io.lodestar.testkit.simulation.fault;

import io.lodestar.testkit.simulation.SimulatedHost;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.TimeChecker;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the clocks of clients, and of a minority or all of the nodes, weeks ahead or behind for a
 * while, beside a {@link FaultSchedule} and under a {@link TimeChecker}.
 */
final class ClockFaults {
  private static final Logger logger = LoggerFactory.getLogger(ClockFaults.class);

  /** A table with one replica does not survive these. */
  private static final Set<FaultKind> DISK_LOSSES =
      Set.of(
          FaultKind.WIPED_DISK,
          FaultKind.RESTORED_DISK,
          FaultKind.DAMAGED_FILE,
          FaultKind.SILENT_CORRUPTION,
          FaultKind.LOST_NODE);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final List<String> hostNames = new ArrayList<>();
  private final TimeChecker checker;
  private boolean stopped;

  /** Starts the faults on a healthy cluster. {@code otherKinds} must not change clocks. */
  ClockFaults(SimulatedCluster cluster, Workload workload, Set<FaultKind> otherKinds) {
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    nodes.removeIf(SimulatedNode::isRemoved);
    Collections.shuffle(nodes, random);
    boolean isMinority = random.nextInt(3) > 0;
    nodes
        .subList(0, isMinority ? (nodes.size() - 1) / 2 : nodes.size())
        .forEach(node -> hostNames.add(node.getHostName()));
    int replicaCount =
        Collections.disjoint(otherKinds, DISK_LOSSES) && random.nextBoolean() ? 1 : 3;
    var client = cluster.startClient(Duration.ofSeconds(10));
    checker = new TimeChecker(cluster, client, replicaCount, isMinority);
    hostNames.add(client.hostName());
    workload.getClients().forEach(other -> hostNames.add(other.getClient().hostName()));
    scheduleStep(this::shiftClocks, 3000);
  }

  /** Stamps every bucket weeks ahead, so that all later branches of its log share a timestamp. */
  static void freezeTimestamps(SimulatedCluster cluster, Workload workload) {
    for (Duration offset : List.of(Duration.ofDays(30), Duration.ZERO)) {
      cluster.getNodes().forEach(node -> node.getHost().setClockOffset(offset));
      cluster.getSimulation().runFor(Duration.ofSeconds(2));
      workload.writeToEveryBucket();
    }
  }

  /** Corrects the clocks, and completes the checks. The other faults must have ended. */
  void stopAndVerify() {
    stopped = true;
    correctClocks();
    checker.stopAndVerify();
  }

  /** Clocks that agree on a wrong time are the hardest to tell from right ones. */
  private void shiftClocks() {
    boolean agree = random.nextInt(3) > 0;
    Duration commonOffset = drawOffset();
    for (String hostName : hostNames) {
      Duration offset = agree && hostName.startsWith("node") ? commonOffset : drawOffset();
      logger.info("Shifting the clock of {} by {}", hostName, offset);
      getHost(hostName).setClockOffset(offset);
    }
    scheduleStep(this::correctClocks, 8000);
  }

  private void correctClocks() {
    logger.info("Correcting the clocks");
    hostNames.forEach(hostName -> getHost(hostName).setClockOffset(Duration.ZERO));
    scheduleStep(this::shiftClocks, 8000);
  }

  private Duration drawOffset() {
    return Duration.ofDays(random.nextLong(7, 60) * (random.nextBoolean() ? 1 : -1));
  }

  private SimulatedHost getHost(String hostName) {
    return simulation.getNetwork().getHost(hostName);
  }

  private void scheduleStep(Runnable step, int maxDelayMillis) {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(maxDelayMillis)),
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }
}
