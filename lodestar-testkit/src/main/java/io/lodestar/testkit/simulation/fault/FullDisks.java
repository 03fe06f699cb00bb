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
 * Fills the disks of several nodes under load, with restarts and blob outages. Nothing frees space
 * from outside: the nodes must start on their full disks, release their WAL and take writes again.
 */
final class FullDisks {
  /** Only the disk limits the WAL, and no replica moves to or from a full disk. */
  static final Map<String, String> SETTINGS =
      Map.of(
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

  /**
   * Frequent snapshots grow the controller's reserve by 1 MiB, and its WAL by a segment of 1 MiB.
   */
  private static final long SNAPSHOT_BYTES = 2 << 20;

  static final Set<FaultKind> FAULTS =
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
  private final long minUsedBytes;

  FullDisks(SimulatedCluster cluster, boolean hasFrequentSnapshots) {
    this.cluster = cluster;
    minUsedBytes = MIN_USED_BYTES + (hasFrequentSnapshots ? SNAPSHOT_BYTES : 0);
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
    cluster.pollUntil(
        "every disk has released its WAL",
        () ->
            cluster.findProblem().isEmpty()
                && cluster.getNodes().stream().noneMatch(node -> hasWal(node, Wal::isFull)));
    workload.writeToEveryBucket();
    // Its sessions would expire before the final writes.
    workload.restartAdminClient();
    cluster.getNodes().forEach(node -> node.getDisk().setCapacityBytes(Long.MAX_VALUE));
  }

  private static boolean hasWal(SimulatedNode node, Predicate<Wal> condition) {
    return node.getNode().getShards().stream().map(Shard::getWal).anyMatch(condition);
  }

  private boolean canFill(SimulatedNode node) {
    return node.getDisk().getUsedBytes() >= minUsedBytes;
  }

  private void fillDisk(SimulatedNode node) {
    if (canFill(node)) {
      long freeBytes = random.nextBoolean() ? 0 : random.nextInt(600_000);
      logger.info("Leaving {} free bytes on {}", freeBytes, node);
      node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
    }
  }
}
