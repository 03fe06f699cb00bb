package io.lodestar.testkit.simulation.fault;

import io.lodestar.server.shard.Shard;
import io.lodestar.storage.wal.Wal;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the disks of several nodes under load, with restarts and blob outages. With one exception,
 * nothing frees space from outside: the nodes must start on their full disks, release their WAL and
 * take writes again.
 */
final class FullDisks {
  /**
   * Only the disk limits the WAL, and no replica moves to or from a full disk. The controller's
   * reserve is not meant for a snapshot after every few entries.
   */
  static final Map<String, String> SETTINGS =
      Map.of(
          "controller.snapshot-entries", "1000",
          "wal.segment-size", "256KiB",
          "wal.retained-size", "1GiB",
          "wal.max-size", "1GiB",
          "repair.delay", "10m",
          "balance.enabled", "false");

  private static final Logger logger = LoggerFactory.getLogger(FullDisks.class);

  /**
   * A disk fills only above this size, so that it has capacity for the index once the WAL is gone.
   */
  private static final long MIN_USED_BYTES = 6 << 20;

  /** A burst of the load's largest writes, with their before-images. */
  private static final int MAX_ENTRY_BYTES = 256 << 10;

  private static final Duration OPERATOR_DELAY = Duration.ofMinutes(1);

  private static final Set<FaultKind> FAULTS =
      Set.of(
          FaultKind.KILL,
          FaultKind.GRACEFUL_STOP,
          FaultKind.POWER_LOSS,
          FaultKind.CLUSTER_POWER_LOSS,
          FaultKind.NODE_PARTITION,
          FaultKind.LEADERSHIP_TRANSFER,
          FaultKind.NEW_COLUMN,
          FaultKind.BLOB_OUTAGE);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;

  FullDisks(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  /** Ends with unlimited disks, after the cluster has recovered on the limited ones. */
  void run(Workload workload) {
    var shape = new RandomLoad.Shape(3, random.nextInt(2, 12), 12_000, Duration.ofMillis(80));
    var load = new RandomLoad(simulation, workload, shape);
    boolean hasBlobOutage = random.nextBoolean();
    cluster.getBlobs().setFaultInjector((_, _) -> hasBlobOutage);
    cluster.pollUntil(
        "a disk is large enough to fill",
        () -> cluster.getNodes().stream().anyMatch(this::canFill));
    boolean fillsAll = random.nextBoolean();
    for (SimulatedNode node : cluster.getNodes()) {
      if (fillsAll || random.nextBoolean()) {
        simulation.schedule(Duration.ofMillis(random.nextInt(3000)), () -> fillDisk(node));
      }
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    var faults = new FaultSchedule(cluster, workload, FAULTS, Duration.ofMillis(1200));
    simulation.runFor(Duration.ofSeconds(random.nextInt(3, 10)));
    faults.stop();
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    load.stop();
    long operatorNanos = simulation.getNanoTime() + OPERATOR_DELAY.toNanos();
    cluster.pollUntil(
        "every disk has released its WAL",
        () -> {
          if (simulation.getNanoTime() > operatorNanos) {
            enlargeDisksThatBlockLeader(workload);
          }
          return cluster.findProblem().isEmpty()
              && cluster.getNodes().stream().noneMatch(node -> hasWal(node, Wal::isFull));
        });
    workload.writeToEveryBucket();
    // Its sessions would expire before the final writes.
    workload.restartAdminClient();
    cluster.getNodes().forEach(node -> node.getDisk().setCapacityBytes(Long.MAX_VALUE));
  }

  /**
   * This is the one case in which {@code docs/runbook.md} asks for more space: a new leader's
   * uncommitted entries do not fit in its followers' reserves, so it cannot start to tier.
   */
  private void enlargeDisksThatBlockLeader(Workload workload) {
    for (int bucket = 0; bucket < workload.getTable().bucketCount(); bucket++) {
      long groupId = workload.getGroupId(bucket);
      boolean isBlocked =
          cluster.getNodes().stream()
              .anyMatch(
                  node ->
                      node.findReplica(groupId)
                          .filter(
                              replica ->
                                  replica.getLeaderId() == node.getId() && !replica.isLeader())
                          .isPresent());
      for (SimulatedNode node : cluster.getNodes()) {
        if (isBlocked
            && node.findReplica(groupId).isPresent()
            && hasWal(node, wal -> !wal.hasReserveFor(MAX_ENTRY_BYTES))) {
          logger.info("Enlarging the disk of {}", node);
          node.getDisk().setCapacityBytes(Long.MAX_VALUE);
        }
      }
    }
  }

  private static boolean hasWal(SimulatedNode node, Predicate<Wal> condition) {
    return node.getNode().getShards().stream().map(Shard::getWal).anyMatch(condition);
  }

  private boolean canFill(SimulatedNode node) {
    return node.getDisk().getUsedBytes() >= MIN_USED_BYTES;
  }

  private void fillDisk(SimulatedNode node) {
    if (canFill(node)) {
      long freeBytes = random.nextBoolean() ? 0 : random.nextInt(600_000);
      logger.info("Leaving {} free bytes on {}", freeBytes, node);
      node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
    }
  }
}
