package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.controller.Controller;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Measures the CPU time of the controller's leader and its failover, among {@code
 * -Dscaling.nodes=1000} simulated production nodes that all tier every bucket in each interval. The
 * CPU time is real; the simulator omits that of system calls and of the garbage collector.
 */
class ControllerBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int NODE_COUNT = Integer.getInteger("scaling.nodes", 100);
  private static final int BUCKET_COUNT = 64 * NODE_COUNT;
  private static final int INTERVAL_COUNT = Integer.getInteger("scaling.intervals", 3);
  private static final int RACK_COUNT = 10;
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(30);
  private static final Duration TIERING_INTERVAL = Duration.ofSeconds(30);

  private final Simulation simulation = new Simulation(Long.getLong("scaling.seed", 1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          NODE_COUNT,
          Map.of(
              "tiering.interval",
              TIERING_INTERVAL.toSeconds() + "s",
              "rack",
              IntStream.range(0, RACK_COUNT)
                  .mapToObj(index -> "rack" + index)
                  .collect(Collectors.joining(",")),
              "repair.delay",
              REPAIR_DELAY.toSeconds() + "s",
              "index.memory",
              "256KiB",
              "wal.segment-size",
              "256KiB"));
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);

  /** Sums the CPU time of a process, which can also be made to take that long in simulated time. */
  private final class CpuMeter {
    private final SimulatedProcess process;
    private long totalNanos;
    private long maxEventNanos;
    private long unchargedNanos;

    /** The simulated time that each nanosecond of CPU time takes. */
    private int slowdown;

    CpuMeter(SimulatedProcess process) {
      this.process = process;
      process.setEventRunner(this::runEvent);
    }

    private void runEvent(Runnable event) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      event.run();
      long eventNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      totalNanos += eventNanos;
      maxEventNanos = Math.max(maxEventNanos, eventNanos);
      unchargedNanos += slowdown * eventNanos;
      if (unchargedNanos > 1_000_000) {
        process.pause();
        simulation.schedule(Duration.ofNanos(unchargedNanos), process::resume);
        unchargedNanos = 0;
      }
    }
  }

  @Test
  void measureLoadAndFailover() {
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    var leaderCpu = new CpuMeter(leader.getProcess());
    var ordinaryCpu = new CpuMeter(cluster.getNodes().getLast().getProcess());
    var metadataBytes = new AtomicLong();
    MetadataTraffic.observeDeltas(simulation, (_, byteCount) -> metadataBytes.addAndGet(byteCount));

    long startNanos = simulation.getNanoTime();
    Table table = admin.createTable("stock", BUCKET_COUNT);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    System.out.printf(
        "Creation: %d kB of metadata; CPU of the leader %d ms, of another node %d ms, in %.1f s%n",
        metadataBytes.get() / 1000,
        leaderCpu.totalNanos / 1_000_000,
        ordinaryCpu.totalNanos / 1_000_000,
        getSecondsSince(startNanos));
    MetadataTraffic.stopObserving(simulation);

    for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
      leaderCpu.totalNanos = 0;
      leaderCpu.maxEventNanos = 0;
      ordinaryCpu.totalNanos = 0;
      startNanos = simulation.getNanoTime();
      writeAllBuckets(table);
      simulation.runFor(TIERING_INTERVAL.minusNanos(simulation.getNanoTime() - startNanos));
      System.out.printf(
          "Interval %d: leader %.3f cores, longest task %d ms; another node %.3f cores%n",
          interval,
          leaderCpu.totalNanos / 1e9 / getSecondsSince(startNanos),
          leaderCpu.maxEventNanos / 1_000_000,
          ordinaryCpu.totalNanos / 1e9 / getSecondsSince(startNanos));
    }
    assertThat(cluster.findLeader(GroupIds.CONTROLLER)).contains(leader);
    assertThat(
            leader.listBuckets().stream()
                .filter(bucket -> bucket.getChangelog().getTieredOffset() > 0))
        .isNotEmpty();

    writeAllBuckets(table);
    for (int slowdown : new int[] {1, 1, 3}) {
      measureFailover(slowdown, /* losesRack= */ false);
    }
    measureFailover(1, /* losesRack= */ true);
    measureRepair();
  }

  /** Loses a rack for good, other than the leader's, and waits until its replicas are replaced. */
  private void measureRepair() {
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    var leaderCpu = new CpuMeter(leader.getProcess());
    cluster.getNodes().stream()
        .filter(node -> (node.getId() - leader.getId() + 1) % RACK_COUNT == 0)
        .forEach(node -> node.cutPower(/* keepsWitness= */ true));
    simulation.runFor(REPAIR_DELAY);
    leaderCpu.totalNanos = 0;
    long startNanos = simulation.getNanoTime();
    long healthyCount;
    do {
      simulation.runFor(Duration.ofSeconds(5));
      healthyCount =
          leader
              .getNode()
              .findController()
              .orElseThrow()
              .findStatus()
              .orElseThrow()
              .countBuckets(BucketHealth.HEALTHY);
      System.out.printf(
          "Repair after %.0f s: %d healthy buckets; CPU of the leader %d ms, longest task %d ms%n",
          getSecondsSince(startNanos),
          healthyCount,
          leaderCpu.totalNanos / 1_000_000,
          leaderCpu.maxEventNanos / 1_000_000);
    } while (healthyCount < BUCKET_COUNT && getSecondsSince(startNanos) < 120);
    assertThat(healthyCount).isEqualTo(BUCKET_COUNT);
  }

  /** The controller's nodes have one core each, whose tasks run one after another. */
  private void measureFailover(int slowdown, boolean losesRack) {
    List<CpuMeter> meters =
        cluster.listVoters(GroupIds.CONTROLLER).stream()
            .map(node -> new CpuMeter(node.getProcess()))
            .toList();
    meters.forEach(meter -> meter.slowdown = slowdown);
    int leaderId = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().getId();
    List<SimulatedNode> failedNodes =
        cluster.getNodes().stream()
            .filter(
                node ->
                    losesRack
                        ? (node.getId() - leaderId) % RACK_COUNT == 0
                        : node.getId() == leaderId)
            .toList();
    long startNanos = simulation.getNanoTime();
    failedNodes.forEach(node -> node.cutPower(/* keepsWitness= */ true));
    cluster.pollUntil("an election", () -> cluster.findLeader(GroupIds.CONTROLLER).isPresent());
    double electionSeconds = getSecondsSince(startNanos);
    cluster.pollUntil(
        "all nodes have reported", () -> countLiveNodes() == NODE_COUNT - failedNodes.size());
    System.out.printf(
        "Loss of %d nodes, CPU slowed %d times: elected after %.1f s, all reported after %.1f s; CPU %d ms%n",
        failedNodes.size(),
        slowdown,
        electionSeconds,
        getSecondsSince(startNanos),
        meters.stream().mapToLong(meter -> meter.totalNanos).max().orElseThrow() / 1_000_000);

    meters.forEach(meter -> meter.slowdown = 0);
    failedNodes.forEach(SimulatedNode::start);
    admin.waitForStatus(
        "the nodes have returned",
        status -> status.countBuckets(BucketHealth.HEALTHY) == BUCKET_COUNT);
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(3000, 5000)));
  }

  private long countLiveNodes() {
    return cluster
        .findLeader(GroupIds.CONTROLLER)
        .flatMap(node -> node.getNode().findController())
        .flatMap(Controller::findStatus)
        .map(status -> status.nodes().stream().filter(node -> node.live()).count())
        .orElse(0L);
  }

  /** Three random keys per bucket reach 95% of the buckets. */
  private void writeAllBuckets(Table table) {
    admin.insertRows(table, 3 * BUCKET_COUNT);
  }

  private double getSecondsSince(long startNanos) {
    return (simulation.getNanoTime() - startNanos) / 1e9;
  }
}
