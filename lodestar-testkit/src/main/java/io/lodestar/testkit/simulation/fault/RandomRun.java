package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ClientHistory;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One simulation in which the seed chooses the cluster, its settings, the load and the faults. Each
 * run uses a few kinds of fault, so that rare combinations get many chances.
 */
public final class RandomRun {
  private static final Logger logger = LoggerFactory.getLogger(RandomRun.class);

  /** What the survivor of a lost majority may have missed, besides writes. */
  private static final Set<FaultKind> CHANGES_BEFORE_LOSS =
      Set.of(FaultKind.NEW_COLUMN, FaultKind.NEW_TABLE, FaultKind.BLOB_ERRORS);

  /** What a run exercised. {@code fingerprint} is the same in every run of one seed. */
  public record Summary(
      long appliedWriteCount,
      long unknownWriteCount,
      long lookupCount,
      long scanCount,
      long faultCount,
      long simulatedMillis,
      long fingerprint) {
    Summary add(Summary other) {
      return new Summary(
          appliedWriteCount + other.appliedWriteCount,
          unknownWriteCount + other.unknownWriteCount,
          lookupCount + other.lookupCount,
          scanCount + other.scanCount,
          faultCount + other.faultCount,
          simulatedMillis + other.simulatedMillis,
          fingerprint ^ other.fingerprint);
    }
  }

  private RandomRun() {}

  /** Runs {@code seed}, and throws {@link AssertionError} if a promise or liveness is violated. */
  public static Summary run(long seed) {
    var simulation = new Simulation(seed);
    SplittableRandom random = simulation.getRandom();
    simulation
        .getNetwork()
        .setLatency(Duration.ofNanos(pick(random, 100_000, 1_000_000, 10_000_000)));
    int nodeCount = pick(random, 3, 3, 4, 4, 5);
    int replicaCount = nodeCount == 5 && random.nextInt(3) == 0 ? 5 : 3;
    Map<String, String> settings = drawSettings(random);
    Set<FaultKind> kinds = drawFaultKinds(random);
    // No random draw decides this, so the other seeds keep their schedules.
    boolean missesCreation = seed % 100 >= 95 && replicaCount == 3 && nodeCount > 3;
    boolean losesMajority = missesCreation || (replicaCount == 3 && random.nextInt(10) == 0);
    if (losesMajority) {
      // A move in progress could leave a group with no survivor.
      settings.put("repair.delay", "10m");
      settings.put("balance.enabled", "false");
    }
    var shape =
        new RandomLoad.Shape(
            random.nextInt(2, 5),
            pick(random, 1, 4, 16, 200),
            pick(random, 10, 300, 3000),
            Duration.ofMillis(pick(random, 20, 60, 200)));
    logger.info(
        "Seed {}: {} nodes, {} replicas, {}, {}, {}",
        seed,
        nodeCount,
        replicaCount,
        settings,
        shape,
        kinds);

    var cluster = new SimulatedCluster(simulation, nodeCount, settings);
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Workload workload =
        missesCreation
            ? createTableWithoutLaggingNode(cluster, nodes)
            : Workload.createOnHealthyCluster(cluster, random.nextInt(1, 5), replicaCount);
    FaultSchedule faults;
    try {
      if (losesMajority) {
        if (!missesCreation) {
          Collections.shuffle(nodes, random);
        }
        loseMajority(cluster, workload, shape, nodes);
      }
      var load = new RandomLoad(simulation, workload, shape);
      faults =
          new FaultSchedule(
              cluster, workload, kinds, Duration.ofMillis(pick(random, 300, 800, 2000)));
      simulation.runFor(Duration.ofSeconds(random.nextInt(5, 20)));
      faults.stop();
      simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
      load.stop();
      workload.verify();
    } catch (RuntimeException | AssertionError e) {
      logger.info("Replicas at the failure:{}", cluster.describeReplicas());
      throw e;
    }

    ClientHistory history = workload.getHistory();
    return new Summary(
        history.countWrites(WriteRecord.Outcome.APPLIED),
        history.countWrites(WriteRecord.Outcome.UNKNOWN),
        history.countLookups(),
        history.countScans(),
        faults.getFaultCount(),
        TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime()),
        simulation.getFingerprint());
  }

  /** Shuffles {@code nodes}, and cuts off the third just before it would learn of the table. */
  private static Workload createTableWithoutLaggingNode(
      SimulatedCluster cluster, List<SimulatedNode> nodes) {
    SplittableRandom random = cluster.getSimulation().getRandom();
    SimulatedNode controllerLeader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    do {
      Collections.shuffle(nodes, random);
    } while (nodes.get(2).equals(controllerLeader));
    cluster.runAtNextControllerEntry(() -> cluster.partitionFromNodes(nodes.get(2)));
    var workload = new Workload(cluster, random.nextInt(1, 5), 3);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    return workload;
  }

  /**
   * Destroys the first two {@code nodes} under load while the third lags, declares them lost, and
   * replaces them. Writes may be lost, but published history must stay, and the three views must
   * agree afterwards.
   */
  private static void loseMajority(
      SimulatedCluster cluster,
      Workload workload,
      RandomLoad.Shape shape,
      List<SimulatedNode> nodes) {
    Simulation simulation = cluster.getSimulation();
    SplittableRandom random = simulation.getRandom();
    List<SimulatedNode> victims = nodes.subList(0, 2);
    SimulatedNode laggingNode = nodes.get(2);
    var load = new RandomLoad(simulation, workload, shape);
    var changes = new FaultSchedule(cluster, workload, CHANGES_BEFORE_LOSS, Duration.ofSeconds(2));
    simulation.runFor(Duration.ofMillis(random.nextInt(4000)));
    cluster.partitionFromNodes(laggingNode);
    simulation.runFor(Duration.ofMillis(random.nextInt(7000)));

    logger.info("Destroying {} while {} lags", victims, laggingNode);
    victims.forEach(SimulatedNode::destroy);
    simulation.getNetwork().resetConnections(laggingNode.getHostName(), 1);
    load.stop();
    changes.stop();
    workload.discardClients();
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    for (SimulatedNode victim : victims) {
      var request = new AdminRpcs.RemoveNode(victim.getId(), true);
      workload.await(
          victim + " is declared lost",
          workload.getAdminClient().getContext().callMutation(AdminRpcs.REMOVE_NODE, _ -> request));
    }
    victims.forEach(_ -> cluster.addNode());
    cluster.pollUntil("every group has three replicas again", () -> cluster.isFullyReplicated(3));
    workload.restartAdminClient();
  }

  private static Map<String, String> drawSettings(RandomGenerator random) {
    Map<String, String> settings = new TreeMap<>();
    settings.put("shards", pick(random, "1", "1", "2"));
    settings.put("index.memory", "512KiB");
    settings.put("wal.retained-size", pick(random, "0", "0", "128KiB", "1GiB"));
    settings.put("wal.max-size", pick(random, "1MiB", "1GiB", "1GiB"));
    settings.put("tiering.interval", pick(random, "700ms", "2s", "4s"));
    settings.put("repair.delay", pick(random, "1s", "3s", "10m"));
    settings.put("balance.leader-delay", pick(random, "500ms", "10s"));
    settings.put("controller.snapshot-entries", pick(random, "3", "1000"));
    settings.put("session.timeout", pick(random, "2s", "10m", "10m"));
    settings.put("lease", pick(random, "off", "off", "off", "use"));
    if (random.nextInt(3) == 0) {
      settings.put("history.compaction-interval", "3s");
      settings.put("history.base-interval", "4s");
      settings.put("history.plan-lifetime", "2s");
    }
    // A small file has small pages, which a simulated load fills.
    settings.put("tiering.size", pick(random, "4KiB", "32KiB", "256MiB"));
    settings.put("tiering.buffer-size", pick(random, "0", "8KiB", "2MiB", "2MiB"));
    return settings;
  }

  private static Set<FaultKind> drawFaultKinds(RandomGenerator random) {
    Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    for (int remaining = pick(random, 2, 3, 5, 8, 30); remaining > 0; remaining--) {
      kinds.add(pick(random, FaultKind.values()));
    }
    return kinds;
  }

  @SafeVarargs
  private static <T> T pick(RandomGenerator random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
