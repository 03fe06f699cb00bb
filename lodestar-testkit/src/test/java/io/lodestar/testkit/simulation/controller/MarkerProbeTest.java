package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The rate of requests for the next commit marker. A distributed MinIO starves the upload of an
 * object while requests for its name overlap.
 */
class MarkerProbeTest {
  private static final String MARKER_DIRECTORY = "/commits/";

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;
  private Table table;

  @Test
  void probeRateIsBoundedWhileControllerCannotWriteMarker() {
    int nodeCount = 40;
    // The nodes poll every 0.5 s.
    startCluster(nodeCount, nodeCount, Map.of("tiering.interval", "3s"));
    writeRows(10 * nodeCount);
    awaitBuckets(bucket -> bucket.getChangelog().getTieredOffset() == bucket.getEndOffset());
    var blockedMarker = new AtomicReference<String>();
    var probeCount = new AtomicInteger();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == Operation.WRITE && location.contains(MARKER_DIRECTORY)) {
                blockedMarker.set(location);
                return true;
              }
              if (operation == Operation.READ && location.equals(blockedMarker.get())) {
                probeCount.incrementAndGet();
              }
              return false;
            });
    writeRows(10 * nodeCount);
    cluster.pollUntil("a marker's upload fails", () -> blockedMarker.get() != null);

    // The successor has no offsets for the nodes until it has written that marker.
    cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().kill();
    simulation.runFor(Duration.ofSeconds(10));
    probeCount.set(0);
    simulation.runFor(Duration.ofSeconds(10));

    // 20 searches per second, each with a probe before and after its listing.
    assertThat(probeCount.get()).isBetween(1, 400);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    awaitBuckets(bucket -> bucket.getChangelog().getTieredOffset() == bucket.getEndOffset());
  }

  @Test
  void emptyIndexesAreRebuiltWithoutRequestsPerBucket() {
    int bucketCount = 8;
    startCluster(3, bucketCount, Map.of("wal.retained-size", "0"));
    for (int round = 0; round < 20; round++) {
      writeRows(100 * bucketCount);
    }
    awaitBuckets(bucket -> bucket.getChangelog().getHotStartOffset() >= 1000);
    SimulatedNode node =
        cluster.getNode(cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().getId() % 3 + 1);
    node.kill();
    node.replaceDisk(new MemoryDisk());
    node.start();
    List<String> readLocations = new ArrayList<>();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == Operation.READ
                  && node.getProcess().equals(simulation.getCurrentProcess())) {
                readLocations.add(location);
              }
              return false;
            });

    cluster.pollUntil(
        "the indexes are rebuilt",
        () ->
            node.listBuckets().stream()
                    .filter(bucket -> bucket.isReady() && bucket.getEndOffset() >= 1000)
                    .count()
                == bucketCount);

    assertThat(readLocations).noneMatch(location -> location.endsWith(".parquet"));
    assertThat(readLocations)
        .filteredOn(location -> location.contains(MARKER_DIRECTORY))
        .hasSizeLessThan(bucketCount);
  }

  private void startCluster(int nodeCount, int bucketCount, Map<String, String> settings) {
    cluster = new SimulatedCluster(simulation, nodeCount, settings);
    admin = new SimulatedAdmin(cluster);
    table = admin.createTable("stock", bucketCount);
  }

  private void writeRows(int rowCount) {
    LongStream.range(0, rowCount)
        .mapToObj(id -> table.writeAsync(Write.upsert(Row.of("id", id).withValue("stock", 1))))
        .toList()
        .forEach(admin::await);
    simulation.runFor(Duration.ofMillis(200));
  }

  private void awaitBuckets(Predicate<Bucket> condition) {
    cluster.pollUntil(
        "all replicas meet the condition",
        () ->
            cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.listBuckets().stream())
                .allMatch(condition));
  }
}
