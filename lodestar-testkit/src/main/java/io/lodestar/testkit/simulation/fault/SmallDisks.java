package io.lodestar.testkit.simulation.fault;

import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves the disks too little space to merge their indexes, under a load that keeps growing them.
 * Writes may be refused meanwhile. Once the disks are enlarged, they must succeed without a
 * restart.
 */
final class SmallDisks {
  private static final Logger logger = LoggerFactory.getLogger(SmallDisks.class);

  /** A merge takes at most half of the free space, which is less than this. */
  private static final int MIN_INDEX_BYTES = 2 << 20;

  /** The WAL refuses writes below this. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private SmallDisks() {}

  static void run(SimulatedCluster cluster, Workload workload) {
    Simulation simulation = cluster.getSimulation();
    SplittableRandom random = simulation.getRandom();
    var shape = new RandomLoad.Shape(3, random.nextInt(100, 400), 12_000, Duration.ofMillis(30));
    var load = new RandomLoad(simulation, workload, shape);
    BooleanSupplier hasLargeIndex =
        () -> cluster.getNodes().stream().anyMatch(node -> getIndexBytes(node) > MIN_INDEX_BYTES);
    long deadlineNanos = simulation.getNanoTime() + Duration.ofSeconds(110).toNanos();
    cluster.pollUntil(
        "the index has grown",
        () -> hasLargeIndex.getAsBoolean() || simulation.getNanoTime() > deadlineNanos);
    if (!hasLargeIndex.getAsBoolean()) {
      // The rows of few shops, spread over many nodes, never reach that size.
      load.stop();
      load =
          new RandomLoad(
              simulation, workload, new RandomLoad.Shape(3, 1000, 12_000, Duration.ofMillis(30)));
      cluster.pollUntil("an index is too large to merge", hasLargeIndex);
    }
    for (SimulatedNode node : cluster.getNodes()) {
      long freeBytes = MIN_FREE_BYTES + random.nextInt(MIN_INDEX_BYTES);
      logger.info("Leaving {} free bytes on {}", freeBytes, node);
      node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
    }
    simulation.runFor(Duration.ofSeconds(random.nextInt(15)));
    var faults = new FaultSchedule(cluster, workload, FullDisks.FAULTS, Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(random.nextInt(5, 15)));
    faults.stop();
    simulation.runFor(Duration.ofSeconds(random.nextInt(5)));
    load.stop();
    logger.info("Enlarging all disks");
    cluster.getNodes().forEach(node -> node.getDisk().setCapacityBytes(Long.MAX_VALUE));
    cluster.awaitHealthy();
    workload.writeToEveryBucket();
    // Its sessions would expire before the final writes.
    workload.restartAdminClient();
  }

  private static long getIndexBytes(SimulatedNode node) {
    return node.listBuckets().stream()
        .map(Bucket::getReadyIndex)
        .mapToLong(index -> index == null ? 0 : index.getDiskBytes())
        .sum();
  }
}
