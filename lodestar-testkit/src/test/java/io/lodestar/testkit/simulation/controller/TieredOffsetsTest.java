package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How replicas learn their tiered offsets, and what that costs. */
class TieredOffsetsTest {
  private static final Logger LOG = LoggerFactory.getLogger(TieredOffsetsTest.class);
  private static final int BUCKETS_PER_NODE = 8;
  private static final int MEASURED_SECONDS = 12;

  /** Per node and second. The marker reads are those of all nodes but the controller's leader. */
  private record Costs(double offsetResponseBytes, double markerReadBytes) {}

  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;
  private Table table;

  @Test
  void costPerNodeDoesNotGrowWithCluster() {
    Costs small = measureCosts(Integer.getInteger("scaling.baseNodes", 6));
    Costs large = measureCosts(Integer.getInteger("scaling.nodes", 30));

    // A maintenance task reads one marker.
    assertThat(large.markerReadBytes()).isLessThan(small.offsetResponseBytes() / 10);
    assertThat(large.offsetResponseBytes())
        .isPositive()
        .isLessThan(1.25 * small.offsetResponseBytes());
  }

  @Test
  void publishedCommitWithoutMarkerAdvancesNoReplica() {
    startCluster(3);
    writeAllBuckets();
    awaitAllTiered(cluster.getNodes());
    long tieredCount = sumTieredOffsets();
    var hasFailed = new AtomicBoolean();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              boolean fails = operation == Operation.WRITE && location.contains("/commits/");
              hasFailed.compareAndSet(false, fails);
              return fails;
            });
    writeAllBuckets();
    cluster.pollUntil("a marker's upload fails", hasFailed::get);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(sumTieredOffsets()).isEqualTo(tieredCount);

    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    awaitAllTiered(cluster.getNodes());
    assertThat(sumTieredOffsets()).isEqualTo(2 * tieredCount);
  }

  @Test
  void replicasReadMarkerWithoutControllerMajority() {
    startCluster(6);
    writeAllBuckets();
    awaitAllTiered(cluster.getNodes());
    long tieredCount = sumTieredOffsets();
    List<Integer> controllerIds =
        cluster.getNode(1).findMetadata().orElseThrow().controller().replicas();
    List<SimulatedNode> survivors =
        cluster.getNodes().stream().filter(node -> !controllerIds.contains(node.getId())).toList();
    var isDestroyed = new AtomicBoolean();
    var survivorCount = new AtomicLong();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == Operation.WRITE_RESPONSE
                  && location.contains("/commits/")
                  && !isDestroyed.getAndSet(true)) {
                simulation.schedule(
                    Duration.ZERO,
                    () -> {
                      controllerIds.forEach(id -> cluster.getNode(id).destroy());
                      survivorCount.set(sumTieredOffsets());
                    });
              }
              return false;
            });
    writeAllBuckets();
    cluster.pollUntil("the controller is lost after a marker", () -> survivorCount.get() > 0);

    assertThat(survivorCount.get()).isLessThan(tieredCount);
    long[] expected =
        new BlobChecker(cluster, table.getInfo())
            .getReader()
            .findMarker(table.getInfo().uuid())
            .tieredOffsets();
    cluster.pollUntil(
        "the survivors have the marker's offsets",
        () ->
            listBuckets(survivors)
                .allMatch(
                    bucket ->
                        bucket.getChangelog().getTieredOffset() == expected[bucket.getBucket()]));
    assertThat(sumTieredOffsets()).isGreaterThan(survivorCount.get());
  }

  private Costs measureCosts(int nodeCount) {
    startCluster(nodeCount);
    writeAllBuckets();
    awaitAllTiered(cluster.getNodes());
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    var responseBytes = new AtomicLong();
    var markerBytes = new AtomicLong();
    simulation
        .getNetwork()
        .setFrameFilter(
            (_, _, frame) -> {
              if (new String(frame, StandardCharsets.ISO_8859_1).contains("{\"offsets\":")) {
                responseBytes.addAndGet(frame.length);
              }
              return frame;
            });
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == Operation.READ
                  && location.contains("/commits/")
                  && !simulation.getCurrentProcess().equals(leader.getProcess())) {
                markerBytes.addAndGet(
                    cluster.getBlobs().getObjects().getOrDefault(location, new byte[1]).length);
              }
              return false;
            });
    long startNanos = simulation.getNanoTime();
    for (int second = 0; second < MEASURED_SECONDS; second++) {
      writeAllBuckets();
      simulation.runFor(Duration.ofSeconds(1));
    }
    double nodeSeconds = (nodeCount - 1) * (simulation.getNanoTime() - startNanos) / 1e9;
    var costs = new Costs(responseBytes.get() / nodeSeconds, markerBytes.get() / nodeSeconds);
    LOG.warn("{} nodes: {}", nodeCount, costs);
    awaitAllTiered(cluster.getNodes());
    return costs;
  }

  private void startCluster(int nodeCount) {
    simulation = new Simulation(1);
    cluster =
        new SimulatedCluster(
            simulation, nodeCount, Map.of("tiering.interval", "3s", "index.memory", "256KiB"));
    admin = new SimulatedAdmin(cluster);
    table = admin.createTable("stock", BUCKETS_PER_NODE * nodeCount);
  }

  private void writeAllBuckets() {
    LongStream.range(0, 4L * table.getInfo().bucketCount())
        .mapToObj(
            id ->
                table.writeAsync(
                    Write.upsert(
                        Row.of("id", id)
                            .withValue("stock", (int) (simulation.getNanoTime() >> 20)))))
        .toList()
        .forEach(admin::await);
  }

  private void awaitAllTiered(List<SimulatedNode> nodes) {
    simulation.runFor(Duration.ofMillis(200));
    cluster.pollUntil(
        "all changes are tiered",
        () ->
            listBuckets(nodes)
                .allMatch(
                    bucket -> bucket.getChangelog().getTieredOffset() == bucket.getEndOffset()));
  }

  private long sumTieredOffsets() {
    return listBuckets(cluster.getNodes())
        .mapToLong(bucket -> bucket.getChangelog().getTieredOffset())
        .sum();
  }

  private static Stream<Bucket> listBuckets(List<SimulatedNode> nodes) {
    return nodes.stream().flatMap(node -> node.listBuckets().stream());
  }
}
