package io.lodestar.testkit.simulation.fault;

import io.lodestar.client.LeadershipProof;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ClientHistory;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.AuditChecker;
import io.lodestar.testkit.simulation.cluster.AuditTimeout;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** What a run exercised. {@code fingerprint} is the same in every run of one seed. */
  public record Summary(
      long appliedWriteCount,
      long unknownWriteCount,
      long lookupCount,
      long scanCount,
      long faultCount,
      long simulatedMillis,
      long fingerprint) {
    static Summary of(Simulation simulation, ClientHistory history, FaultSchedule faults) {
      return new Summary(
          history.countWrites(WriteRecord.Outcome.APPLIED),
          history.countWrites(WriteRecord.Outcome.UNKNOWN),
          history.countLookups(),
          history.countScans(),
          faults.getFaultCount(),
          TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime()),
          simulation.getFingerprint());
    }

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
    if (seed >= TransactionRun.FIRST_SEED && seed < TransactionRun.END_SEED) {
      return TransactionRun.run(seed);
    }
    if (seed >= UpgradeRun.FIRST_SEED && seed < UpgradeRun.END_SEED) {
      return UpgradeRun.run(seed);
    }
    if (seed >= ErasureRun.FIRST_SEED && seed < ErasureRun.END_SEED) {
      return ErasureRun.run(seed);
    }
    var simulation = new Simulation(seed);
    SplittableRandom random = simulation.getRandom();
    simulation
        .getNetwork()
        .setLatency(Duration.ofNanos(pick(random, 100_000, 1_000_000, 10_000_000)));
    int nodeCount = pick(random, 3, 3, 4, 4, 5);
    int replicaCount = nodeCount == 5 && random.nextInt(3) == 0 ? 5 : 3;
    Map<String, String> settings = drawSettings(random);
    Set<FaultKind> kinds = drawFaultKinds(random);
    // No random draw decides these, so the other seeds keep their schedules.
    boolean movesDuringLoss = seed % 100 >= 72 && seed % 100 <= 79 && replicaCount == 3;
    boolean missesCreation =
        (seed % 100 >= 95 || (movesDuringLoss && seed % 100 >= 76))
            && replicaCount == 3
            && nodeCount > 3;
    boolean hasFaultsDuringLoss = seed % 100 >= 87 && seed % 100 <= 97 && replicaCount == 3;
    boolean restoresCopies = seed % 100 >= 32 && seed % 100 <= 39;
    boolean reusesName = seed % 100 >= 40 && seed % 100 <= 47;
    boolean shiftsClocks = seed % 100 >= 48 && seed % 100 <= 55;
    boolean repeatsKeys = seed % 100 >= 56 && seed % 100 <= 63 && replicaCount == 3;
    boolean snapshotsOnFullDisks = seed >= 100 && seed % 100 >= 84 && seed % 100 <= 86;
    boolean fillsDisks = (seed % 100 >= 80 && seed % 100 <= 83) || snapshotsOnFullDisks;
    boolean blocksMerges = seed >= 100 && seed % 100 >= 29 && seed % 100 <= 31;
    boolean stallsConnections = seed >= 100 && seed % 100 >= 18 && seed % 100 <= 23;
    boolean pausesClients = seed >= 100 && seed % 100 >= 26 && seed % 100 <= 28;
    boolean sendsBursts = seed >= 20_000_000 && seed % 3 == 0;
    boolean cutsLinks = seed % 100 >= 64 && seed % 100 <= 71;
    boolean replacesVoters = seed >= 100 && seed % 100 >= 4 && seed % 100 <= 11;
    boolean losesMajority =
        !movesDuringLoss
            && !replacesVoters
            && !cutsLinks
            && !fillsDisks
            && !blocksMerges
            && !repeatsKeys
            && (missesCreation
                || hasFaultsDuringLoss
                || (replicaCount == 3 && random.nextInt(10) == 0));
    boolean auditsOften = seed % 3 != 0;
    long auditBytesPerSecond = seed % 3 == 1 ? 256 << 10 : 64 << 20;
    if (auditsOften) {
      settings.put("audit.interval", AuditChecker.INTERVAL);
      settings.put("audit.rate", (auditBytesPerSecond >> 10) + "KiB");
    }
    if (seed % 4 != 0) {
      settings.put("index.peer-copy-rows", "0");
    }
    if (seed >= 100 && seed / 100 % 3 != 0) {
      settings.put("controller.complete-nodes", losesMajority || movesDuringLoss ? "4" : "3");
    }
    if (restoresCopies) {
      settings.putAll(RestoreChain.SETTINGS);
    }
    if (repeatsKeys) {
      settings.putAll(RepeatedKeys.SETTINGS);
    }
    if (replacesVoters) {
      settings.putAll(UnindexedVoters.SETTINGS);
    }
    if (fillsDisks) {
      settings.putAll(FullDisks.SETTINGS);
      settings.put("controller.snapshot-entries", snapshotsOnFullDisks ? "3" : "1000");
      settings.put("index.memory", pick(random, "512KiB", "64MiB"));
    }
    if (blocksMerges) {
      settings.putAll(FullDisks.SETTINGS);
      settings.put("wal.retained-size", "0");
    }
    if (shiftsClocks) {
      kinds.remove(FaultKind.CLOCK_JUMP);
      kinds.add(FaultKind.LEADERSHIP_TRANSFER);
    }
    if (stallsConnections) {
      kinds.add(FaultKind.STALLED_CONNECTION);
      kinds.add(FaultKind.DEAD_CONNECTION);
    }
    settings.put("network.threads", Long.toString(seed / 7 % 3));
    if (seed >= 35_000_000 && seed / 3 % 2 == 0) {
      kinds.add(FaultKind.LOOP_PAUSE);
    }
    settings.put("wal.compression", Boolean.toString(seed >= 35_000_000 && seed / 5 % 2 == 0));
    boolean addsLookups = seed >= ThreeHopLookups.FIRST_SEED && seed < ThreeHopLookups.END_SEED;
    if (addsLookups) {
      kinds.addAll(ThreeHopLookups.FAULT_KINDS);
    }
    if (pausesClients) {
      kinds.add(FaultKind.CLIENT_PAUSE);
    }
    if (losesMajority) {
      // A move in progress could leave a group with no survivor.
      settings.put("repair.delay", "10m");
      settings.put("balance.enabled", "false");
    }
    boolean hasRacks = seed >= 30_000_000 && seed % 7 < 4;
    if (hasRacks) {
      // A rack for each node leaves the placement as free as none does.
      settings.put("rack", "a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p");
    }
    var shape =
        replacesVoters
            ? UnindexedVoters.SHAPE
            : new RandomLoad.Shape(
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
    if (hasRacks) {
      cluster.setClientRacks(List.of("a", "b", "c", ""));
    }
    if (!addsLookups && seed / 11 % 4 == 0) {
      cluster.setLeadershipProof(LeadershipProof.READ_INDEX);
    }
    var audits = new AuditChecker(cluster);
    var loss = new MajorityLoss(cluster, hasFaultsDuringLoss);
    Workload workload;
    if (missesCreation) {
      workload = loss.createTableWithoutLaggingNode();
    } else {
      workload =
          new Workload(cluster, Workload.drawSchema(random), random.nextInt(1, 5), replicaCount);
      cluster.awaitHealthy();
    }
    FaultSchedule faults;
    try {
      if (losesMajority) {
        if (seed % 100 >= 90 && seed % 100 <= 93) {
          ClockFaults.freezeTimestamps(cluster, workload);
        }
        loss.run(workload, shape);
      } else if (movesDuringLoss) {
        new LossDuringMoves(cluster).run(workload, shape, loss.findLaggingNode());
      } else if (repeatsKeys) {
        new RepeatedKeys(cluster, workload, shape).run();
      } else if (fillsDisks) {
        new FullDisks(cluster, snapshotsOnFullDisks).run(workload);
      } else if (blocksMerges) {
        SmallDisks.run(cluster, workload);
      } else if (replacesVoters) {
        UnindexedVoters.replaceNodes(cluster, workload);
      } else if (cutsLinks) {
        new CutLinks(cluster, workload).run(shape);
      }
      var load = new RandomLoad(simulation, workload, shape);
      Optional<Bursts> bursts =
          sendsBursts ? Optional.of(new Bursts(simulation, workload)) : Optional.empty();
      Optional<ThreeHopLookups> lookups =
          addsLookups
              ? Optional.of(new ThreeHopLookups(simulation, workload, shape))
              : Optional.empty();
      Optional<ClockFaults> clocks =
          shiftsClocks ? Optional.of(new ClockFaults(cluster, workload, kinds)) : Optional.empty();
      faults =
          new FaultSchedule(
              cluster, workload, kinds, Duration.ofMillis(pick(random, 300, 800, 2000)));
      Optional<NameReuse> nameReuse =
          reusesName ? Optional.of(new NameReuse(cluster)) : Optional.empty();
      Optional<RestoreChain> restores =
          restoresCopies ? Optional.of(new RestoreChain(cluster, workload)) : Optional.empty();
      simulation.runFor(
          Duration.ofSeconds(random.nextInt(5, 20) + (reusesName || restoresCopies ? 15 : 0)));
      restores.ifPresent(RestoreChain::stop);
      nameReuse.ifPresent(NameReuse::stop);
      faults.stop();
      simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
      load.stop();
      bursts.ifPresent(Bursts::stop);
      lookups.ifPresent(ThreeHopLookups::stop);
      clocks.ifPresent(ClockFaults::stopAndVerify);
      workload.verify();
      if (nameReuse.isPresent()) {
        faults.cancelDrainsIfNodesAreTooFew();
        nameReuse.get().verify();
      }
      if (restores.isPresent()) {
        faults.cancelDrainsIfNodesAreTooFew();
        restores.get().verify();
      }
      if (auditsOften) {
        audits.verifyAndStop(
            AuditTimeout.computeTimeout(cluster, workload.getTable(), auditBytesPerSecond));
      }
    } catch (RuntimeException | AssertionError e) {
      logger.info("Replicas at the failure:{}", cluster.describeReplicas());
      throw e;
    }

    return Summary.of(simulation, workload.getHistory(), faults);
  }

  static Map<String, String> drawSettings(RandomGenerator random) {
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
    // Recorded seeds keep their schedules only with the same draws.
    random.nextInt(4);
    if (random.nextInt(3) == 0) {
      settings.put("history.compaction-interval", "3s");
      settings.put("history.base-interval", "4s");
      settings.put("history.plan-lifetime", "2s");
    }
    // A small file has small pages, which a simulated load fills.
    settings.put("tiering.size", pick(random, "4KiB", "32KiB", "256MiB"));
    settings.put("memory.budget", pick(random, "0", "96KiB", "24MiB", "24MiB"));
    return settings;
  }

  static Set<FaultKind> drawFaultKinds(RandomGenerator random) {
    Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    // Later kinds are chosen by the seed's last digits, so that recorded seeds keep their
    // schedules.
    FaultKind[] choices =
        EnumSet.range(FaultKind.KILL, FaultKind.NEW_TABLE).toArray(FaultKind[]::new);
    for (int remaining = pick(random, 2, 3, 5, 8, 30); remaining > 0; remaining--) {
      kinds.add(pick(random, choices));
    }
    return kinds;
  }

  @SafeVarargs
  static <T> T pick(RandomGenerator random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
