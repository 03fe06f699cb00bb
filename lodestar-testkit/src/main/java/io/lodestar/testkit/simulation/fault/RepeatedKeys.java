package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.IdempotencyChecker;
import io.lodestar.testkit.simulation.cluster.KeyedLoad;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Repeats idempotency keys through failovers, moves and wipes, and then through a new epoch. That
 * follows either reboots and a dead node, with or without a confirmation of the disks, or the loss
 * of a majority.
 */
final class RepeatedKeys {
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(50);

  static final Map<String, String> SETTINGS =
      Map.of("session.timeout", SESSION_TIMEOUT.toSeconds() + "s");

  private static final Duration STEP_DOWN_TIMEOUT = Duration.ofSeconds(2);

  private static final List<FaultKind> EXTRA_FAULTS =
      List.of(
          FaultKind.PAUSE,
          FaultKind.POWER_LOSS,
          FaultKind.CLUSTER_POWER_LOSS,
          FaultKind.NODE_PARTITION,
          FaultKind.CLIENT_PARTITION,
          FaultKind.CONNECTION_RESET,
          FaultKind.CLOCK_JUMP,
          FaultKind.WIPED_DISK,
          FaultKind.RESTORED_DISK,
          FaultKind.DAMAGED_FILE,
          FaultKind.BLOB_OUTAGE,
          FaultKind.DRAIN,
          FaultKind.NEW_NODE,
          FaultKind.LEADERSHIP_TRANSFER);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Workload workload;
  private final KeyedLoad keyedLoad;
  private final RandomLoad load;

  RepeatedKeys(SimulatedCluster cluster, Workload workload, RandomLoad.Shape shape) {
    this.cluster = cluster;
    this.workload = workload;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    keyedLoad = new KeyedLoad(cluster, SESSION_TIMEOUT);
    load = new RandomLoad(simulation, workload, shape);
  }

  void run() {
    Set<FaultKind> kinds = EnumSet.of(FaultKind.KILL);
    EXTRA_FAULTS.stream().filter(_ -> random.nextInt(3) == 0).forEach(kinds::add);
    var faults = new FaultSchedule(cluster, workload, kinds, Duration.ofMillis(700));
    Duration offset =
        random.nextInt(4) == 0 ? Duration.ofDays(random.nextBoolean() ? 30 : -30) : Duration.ZERO;
    simulation.runFor(Duration.ofSeconds(2));
    Duration duration = Duration.ofSeconds(random.nextInt(1, 8));
    if (!offset.isZero()) {
      setAllClockOffsets(offset);
    }
    if (offset.isNegative()) {
      keyedLoad.allowKeysAhead(duration.plus(KeyedLoad.CLOCK_RECOVERY_TIMEOUT));
    }
    simulation.runFor(duration);
    setAllClockOffsets(Duration.ZERO);
    faults.stop();
    cluster.awaitHealthy();
    simulation.runFor(Duration.ofSeconds(1));
    cluster.awaitHealthy();

    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, random);
    var operator = new Operator(cluster, workload);
    if (random.nextBoolean()) {
      loseNodeAndRebootOthers(nodes, operator);
    } else {
      loseMajority(nodes, faults);
    }
    operator.awaitSurvivors();
    keyedLoad.getChecker().allowUnknownKeys();
    operator.restoreReplication(3);
    load.stop();
    workload.restartAdminClient();
    keyedLoad.verify();
    if (random.nextInt(4) == 0) {
      simulation.runFor(Duration.ofMillis(KeyIdentity.MAX_LEAD_MILLIS).plusSeconds(1));
      if (offset.isPositive()) {
        // A loss sets the horizon from the log's timestamps, which never go back.
        keyedLoad.resetHorizons();
      }
      keyedLoad.verifyNewKeys();
    }
  }

  private void setAllClockOffsets(Duration offset) {
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(offset));
  }

  private void loseNodeAndRebootOthers(List<SimulatedNode> nodes, Operator operator) {
    nodes.getFirst().destroy();
    for (SimulatedNode node : nodes.subList(1, random.nextInt(2, nodes.size() + 1))) {
      node.cutPower(false);
      node.start();
    }
    if (random.nextBoolean()) {
      // No reader may see a new epoch, and no key an unknown outcome.
      operator.awaitSurvivors();
      operator.confirmDisks();
      workload.writeToEveryBucket();
      keyedLoad.verifyNewKeys();
    }
    workload.allowEpochChange();
  }

  private void loseMajority(List<SimulatedNode> nodes, FaultSchedule endedFaults) {
    long partitionNanos = simulation.getNanoTime();
    cluster.partitionFromNodes(nodes.get(2));
    simulation.runFor(Duration.ofMillis(random.nextInt(7000)));
    keyedLoad
        .getChecker()
        .recordDataLoss(
            new IdempotencyChecker.DataLoss(
                partitionNanos,
                partitionNanos + STEP_DOWN_TIMEOUT.toNanos(),
                simulation.getNanoTime()));
    MajorityLoss.destroyNodes(
        cluster, nodes.subList(0, 2), nodes.get(2), workload, load, endedFaults);
  }
}
