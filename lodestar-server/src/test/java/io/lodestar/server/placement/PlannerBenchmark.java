package io.lodestar.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures how the planners' CPU time and the nodes' peers grow with the cluster. */
class PlannerBenchmark {
  private static final int RACK_COUNT = 25;
  private static final int BUCKETS_PER_NODE = 56;

  @ParameterizedTest
  @ValueSource(ints = {225, 450, 900})
  void measureRackLossAndReplacement(int nodeCount) {
    var cluster = new PlacementFixture(nodeCount, id -> "rack" + id % RACK_COUNT);
    measurePhase(cluster, "creation", () -> cluster.createTable(BUCKETS_PER_NODE * nodeCount, 3));
    measurePhase(cluster, "balancing", cluster::runUntilBalanced);
    measurePhase(cluster, "idle round", () -> assertThat(cluster.planMoves(8)).isEmpty());
    IntStream.rangeClosed(1, nodeCount)
        .filter(id -> id % RACK_COUNT == 1)
        .forEach(cluster::failNode);
    measurePhase(cluster, "plan of a rack's repair", () -> cluster.planMoves(8));
    measurePhase(cluster, "whole repair", cluster::runUntilBalanced);
    cluster.addNodes(nodeCount / RACK_COUNT);
    measurePhase(cluster, "first plan for new nodes", () -> cluster.planMoves(8));
    measurePhase(cluster, "filling the new nodes", cluster::runUntilBalanced);
  }

  @ParameterizedTest
  @CsvSource({"60,1", "60,5", "225,1", "225,9", "900,1", "900,5", "900,36"})
  void measureGrowth(int nodeCount, int addedCount) {
    var cluster =
        new PlacementFixture(nodeCount, id -> "rack" + id % Math.min(RACK_COUNT, nodeCount / 12));
    cluster.createTable(BUCKETS_PER_NODE * nodeCount * 9 / 10, 3);
    cluster.createTable(BUCKETS_PER_NODE * nodeCount / 10, 3);
    cluster.runUntilBalanced();
    cluster.addNodes(addedCount);
    measurePhase(
        cluster,
        addedCount + " of them new",
        () -> System.out.printf("%d copies; ", cluster.runUntilBalanced()));
  }

  private static void measurePhase(PlacementFixture cluster, String name, Runnable phase) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    phase.run();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "%d nodes, %s: %d ms; at most %d peers; %d to %d replicas%n",
        cluster.getMetadata().nodes().size(),
        name,
        cpuNanos / 1_000_000,
        cluster.getMaxPeerCount(),
        cluster.summarizeReplicas().getMin(),
        cluster.summarizeReplicas().getMax());
  }
}
