package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.cluster.VersionChecker.NEW_RELEASE;
import static io.lodestar.testkit.simulation.cluster.VersionChecker.NEW_VERSION;
import static io.lodestar.testkit.simulation.cluster.VersionChecker.OLD_RELEASE;

import io.lodestar.core.admin.UpgradeRpcs;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.version.Release;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.VersionChecker;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One simulation of a rolling upgrade under faults, for the seeds from {@link #FIRST_SEED} to
 * before {@link #END_SEED}. Nodes move between two releases at random, also during and after a
 * finalization, while clients of the old release run. Seeds that end in 0 or 5 roll back instead.
 */
final class UpgradeRun {
  static final long FIRST_SEED = 70_000_000;
  static final long END_SEED = 80_000_000;

  private static final Logger logger = LoggerFactory.getLogger(UpgradeRun.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Workload workload;
  private final VersionChecker checker;
  private final boolean finalizes;
  private boolean wasFinalizationRequested;
  private boolean isStopped;

  private UpgradeRun(SimulatedCluster cluster, boolean finalizes) {
    this.cluster = cluster;
    this.finalizes = finalizes;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    checker = new VersionChecker(cluster);
    workload = Workload.createOnHealthyCluster(cluster, random.nextInt(1, 4), 3);
  }

  static RandomRun.Summary run(long seed) {
    var simulation = new Simulation(seed);
    SplittableRandom random = simulation.getRandom();
    simulation
        .getNetwork()
        .setLatency(Duration.ofNanos(RandomRun.pick(random, 100_000, 1_000_000, 10_000_000)));
    Map<String, String> settings = RandomRun.drawSettings(random);
    settings.put("controller.complete-nodes", "3");
    int nodeCount = RandomRun.pick(random, 3, 3, 4, 5);
    logger.info("Seed {}: {} nodes, {}", seed, nodeCount, settings);
    var cluster = new SimulatedCluster(simulation, nodeCount, settings);
    try {
      return new UpgradeRun(cluster, /* finalizes= */ seed % 5 != 0).runWithFaults();
    } catch (RuntimeException | AssertionError e) {
      logger.info("Replicas at the failure:{}", cluster.describeReplicas());
      throw e;
    }
  }

  private RandomRun.Summary runWithFaults() {
    Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    for (int remaining = RandomRun.pick(random, 1, 2, 3, 8, 30); remaining > 0; remaining--) {
      kinds.add(RandomRun.pick(random, FaultKind.values()));
    }
    logger.info("Faults: {}", kinds);
    var load = new RandomLoad(simulation, workload, RandomLoad.Shape.DEFAULT);
    // Faults alone could keep the old nodes down until all are upgraded.
    switchRelease(listMembers().getFirst(), NEW_RELEASE);
    cluster.pollUntil("the releases are mixed", () -> checker.getMixedFrameCount() > 0);
    var faults =
        new FaultSchedule(
            cluster, workload, kinds, Duration.ofMillis(RandomRun.pick(random, 800, 2000, 4000)));
    scheduleStep();
    simulation.runFor(Duration.ofSeconds(random.nextInt(10, 25)));
    isStopped = true;
    logger.info("The new version was activated during the faults: {}", checker.wasActivated());
    faults.stop();

    Release finalRelease = finalizes ? NEW_RELEASE : OLD_RELEASE;
    cluster.setRelease(finalRelease);
    listMembers().forEach(node -> switchRelease(node, finalRelease));
    if (finalizes) {
      cluster.pollUntil(
          "the upgrade is finalized",
          () ->
              workload.await(
                  "the call has ended", finalizeUpgrade().handle((_, failure) -> failure == null)));
    }
    load.stop();
    workload.verify();
    checkFinalVersion(finalRelease.maxVersion());
    return RandomRun.Summary.of(simulation, workload.getHistory(), faults);
  }

  private void scheduleStep() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(100, 1500)),
        () -> {
          if (!isStopped) {
            runStep();
            scheduleStep();
          }
        });
  }

  /** Mostly advances the upgrade. The operator does not wait for a healthy cluster. */
  private void runStep() {
    for (SimulatedNode node : listMembers()) {
      if (node.findVersionRefusal().isPresent()) {
        if (!wasFinalizationRequested || node.getProcess().getRelease().equals(NEW_RELEASE)) {
          simulation.fail(node + " has exited: " + node.findVersionRefusal().orElseThrow(), null);
        }
        switchRelease(node, NEW_RELEASE);
      }
    }
    cluster.setRelease(RandomRun.pick(random, OLD_RELEASE, NEW_RELEASE));
    List<SimulatedNode> oldNodes =
        listMembers().stream().filter(node -> node.getRelease().equals(OLD_RELEASE)).toList();
    int choice = random.nextInt(10);
    if (choice < 2) {
      rollBackRandomNode();
    } else if (finalizes && (oldNodes.isEmpty() || choice == 2)) {
      var _ = finalizeUpgrade();
      if (random.nextBoolean()) {
        simulation.schedule(
            Duration.ofNanos(random.nextLong(1L << random.nextInt(20, 29))),
            this::rollBackRandomNode);
      }
    } else if (!oldNodes.isEmpty()) {
      switchRelease(oldNodes.get(random.nextInt(oldNodes.size())), NEW_RELEASE);
    }
  }

  private void rollBackRandomNode() {
    if (!isStopped) {
      List<SimulatedNode> members = listMembers();
      switchRelease(members.get(random.nextInt(members.size())), OLD_RELEASE);
    }
  }

  private void switchRelease(SimulatedNode node, Release release) {
    node.setRelease(release);
    if (node.getProcess().getRelease().equals(release)) {
      return;
    }
    logger.info("Restarting {} with {}", node, release);
    if (isStopped || random.nextBoolean()) {
      node.kill();
      node.start();
    } else {
      node.stopGracefully();
      cluster.runWhen(() -> !node.isRunning(), node::start);
    }
  }

  private CompletableFuture<Empty> finalizeUpgrade() {
    logger.info("Requesting the finalization");
    wasFinalizationRequested = true;
    return getContext(workload.getAdminClient())
        .callMutation(
            UpgradeRpcs.FINALIZE_UPGRADE, _ -> new UpgradeRpcs.FinalizeUpgrade(NEW_VERSION));
  }

  private void checkFinalVersion(int expectedVersion) {
    for (SimulatedNode node : listMembers()) {
      int version = node.findMetadata().orElseThrow().clusterVersion().active();
      if (version != expectedVersion) {
        throw new AssertionError(
            "%s is at cluster version %d; expected %d".formatted(node, version, expectedVersion));
      }
    }
  }

  private List<SimulatedNode> listMembers() {
    return cluster.getNodes().stream().filter(node -> !node.isRemoved()).toList();
  }
}
