package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares clusters of two sizes. {@code -Dscaling.nodes=1000} sets the larger one. */
class ScalingTest {
  private static final Logger LOG = LoggerFactory.getLogger(ScalingTest.class);
  private static final int SMALL_NODE_COUNT = Integer.getInteger("scaling.baseNodes", 20);
  private static final int LARGE_NODE_COUNT = Integer.getInteger("scaling.nodes", 60);
  private static final int BUCKETS_PER_NODE = 4;
  private static final int IDLE_SECONDS = 10;

  private record Costs(
      double writableSeconds, double idleFramesPerNodeSecond, double repairSeconds) {}

  @Test
  void costsPerNodeDoNotGrowWithCluster() {
    Costs small = measureCosts(SMALL_NODE_COUNT);
    Costs large = measureCosts(LARGE_NODE_COUNT);

    assertThat(large.writableSeconds()).isLessThan(10);
    assertThat(large.idleFramesPerNodeSecond()).isLessThan(1.25 * small.idleFramesPerNodeSecond());
    assertThat(large.repairSeconds()).isLessThan(60);
  }

  /** {@code -Dscaling.repairNodes=60} runs it with 4,000 buckets. */
  @Test
  void allBucketsOfFailedNodeRegainTheirVotersAtOnce() {
    int nodeCount = Integer.getInteger("scaling.repairNodes", 9);
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation, nodeCount, Map.of("repair.delay", "5s", "tiering.interval", "30s"));
    new SimulatedAdmin(cluster).createTable("stock", nodeCount * 200 / 3);
    cluster.awaitHealthy();
    SimulatedNode failed = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    List<Long> groupIds = failed.listBuckets().stream().map(Bucket::getGroupId).toList();
    assertThat(groupIds).hasSizeGreaterThan(190);

    failed.destroy();
    simulation.runFor(Duration.ofSeconds(5));
    long startNanos = simulation.getNanoTime();
    cluster.pollUntil(
        "each bucket has three running voters",
        () ->
            groupIds.stream()
                .allMatch(
                    groupId ->
                        cluster.listVoters(groupId).stream()
                                .filter(SimulatedNode::isRunning)
                                .count()
                            == 3));

    Duration elapsed = Duration.ofNanos(simulation.getNanoTime() - startNanos);
    LOG.warn("{} nodes: three voters {} after repair.delay", nodeCount, elapsed);
    assertThat(elapsed).isLessThan(Duration.ofSeconds(10));
  }

  private static Costs measureCosts(int nodeCount) {
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation,
            nodeCount,
            Map.of("repair.delay", "5s", "tiering.interval", "30s", "index.memory", "256KiB"));
    var admin = new SimulatedAdmin(cluster);
    int bucketCount = BUCKETS_PER_NODE * nodeCount;

    long startNanos = simulation.getNanoTime();
    Table table = admin.createTable("stock", bucketCount);
    var writes =
        LongStream.range(0, 10L * bucketCount)
            .mapToObj(id -> table.writeAsync(Write.upsert(Row.of("id", id))))
            .toList();
    writes.forEach(write -> assertThat(admin.await(write)).isInstanceOf(WriteResult.Applied.class));
    double writableSeconds = (simulation.getNanoTime() - startNanos) / 1e9;

    simulation.runFor(Duration.ofSeconds(45));
    long frameCount = simulation.getNetwork().getFrameCount();
    simulation.runFor(Duration.ofSeconds(IDLE_SECONDS));
    double idleFrames =
        (double) (simulation.getNetwork().getFrameCount() - frameCount) / nodeCount / IDLE_SECONDS;

    SimulatedNode failed = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    failed.destroy();
    startNanos = simulation.getNanoTime();
    admin.waitForStatus(
        "the failed node is replaced",
        status ->
            status.nodes().get(failed.getId() - 1).replicaCount() == 0
                && status.countBuckets(BucketHealth.HEALTHY) == bucketCount);
    var costs =
        new Costs(writableSeconds, idleFrames, (simulation.getNanoTime() - startNanos) / 1e9);
    LOG.warn("{} nodes: {}", nodeCount, costs);
    return costs;
  }
}
