package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rebuilds an index from each source while hot keys take updates, and compares it with the replay.
 */
final class RebuildTest {
  private static final int LARGE_ROW_COUNT = 400;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Workload workload;
  private RandomLoad load;
  private SimulatedNode follower;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void fillsEmptyReplicaFromHistory(long seed) {
    startCluster(seed);
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void replaysColdChangesIntoOldIndex(long seed) {
    startCluster(seed);
    long endOffset = getBucket(follower).getEndOffset();
    follower.stopGracefully();
    cluster.pollUntil("the follower has stopped", () -> !follower.isRunning());
    waitUntilHotLogStartsAfter(endOffset + 20);
    follower.start();
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resumesCopyFromPeersWhileBlobStoreIsDown(long seed) {
    startCluster(seed);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    follower.replaceDisk(new MemoryDisk());
    follower.start();
    cluster.pollUntil(
        "the rebuild starts",
        () -> !follower.listBuckets().isEmpty() && !getBucket(follower).isReady());
    // At the configured rate the copy takes 12 s, so it can only finish by resuming.
    int resetCount = 0;
    for (; !getBucket(follower).isReady(); resetCount++) {
      assertThat(resetCount).as("connection resets before the index is ready").isLessThan(40);
      simulation.runFor(Duration.ofSeconds(4));
      simulation.getNetwork().resetConnections(follower.getHostName(), 1.0);
    }
    assertThat(resetCount).isGreaterThan(1);
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    verifyRebuild();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void repairsCorruptIndexOfLeader(long seed) throws IOException {
    startCluster(seed);
    SimulatedNode leader = cluster.findLeader(workload.getGroupId(0)).orElseThrow();
    MemoryDisk disk = leader.getDisk();
    for (Path file : disk.listAllFiles()) {
      if (file.toString().endsWith(".run") && disk.readFile(file).length > 0) {
        disk.flipBit(file, 8L * (disk.readFile(file).length / 2));
      }
    }
    // Overwriting the rows reads their before-images, which do not fit in the cache.
    writeLargeRows();
    verifyRebuild();
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation, 3, Map.of("wal.retained-size", "0", "index.rebuild-rate", "256KiB"));
    workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    load = new RandomLoad(simulation, workload, RandomLoad.Shape.DEFAULT);
    writeLargeRows();
    waitUntilHotLogStartsAfter(LARGE_ROW_COUNT);
    SimulatedNode leader = cluster.findLeader(workload.getGroupId(0)).orElseThrow();
    follower = cluster.getNode(leader.getId() % 3 + 1);
  }

  private void writeLargeRows() {
    RecordingClient client = workload.addClient(SimulatedCluster.TIMEOUT);
    for (int item = 0; item < LARGE_ROW_COUNT; item++) {
      client.write(
          new Operation(
              Operation.Kind.UPSERT, new ItemKey(1000 + item % 5, item), item, "x".repeat(8000)));
    }
    cluster.pollUntil("the large rows are written", () -> client.getPendingCount() == 0);
  }

  private void waitUntilHotLogStartsAfter(long offset) {
    cluster.pollUntil(
        "the hot logs start after offset " + offset,
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .allMatch(bucket -> bucket.getHotStartOffset() > offset));
  }

  private void verifyRebuild() {
    simulation.runFor(Duration.ofSeconds(2));
    cluster.awaitHealthy();
    load.stop();
    workload.verify();
  }

  private static Bucket getBucket(SimulatedNode node) {
    return node.listBuckets().getFirst();
  }
}
