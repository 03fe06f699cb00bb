package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.admin.ErasureStatus;
import io.lodestar.core.rpc.Empty;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.cluster.AuditChecker;
import io.lodestar.testkit.simulation.cluster.AuditTimeout;
import io.lodestar.testkit.simulation.cluster.ErasureLoad;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One simulation in which a table with a retention is erased under random faults. It shares its
 * WALs and index files with the table of the usual workload, whose promises are checked too.
 */
final class ErasureRun {
  static final long FIRST_SEED = 80_000_000;
  static final long END_SEED = 90_000_000;

  private static final long FIRST_TRANSACTION_SEED = 81_000_000;

  private static final Logger logger = LoggerFactory.getLogger(ErasureRun.class);
  private static final Duration ERASURE_TIME = Duration.ofSeconds(24);
  private static final RandomLoad.Shape SHAPE =
      new RandomLoad.Shape(2, 16, 300, Duration.ofMillis(300));

  private ErasureRun() {}

  static RandomRun.Summary run(long seed) {
    var simulation = new Simulation(seed);
    SplittableRandom random = simulation.getRandom();
    Map<String, String> settings = RandomRun.drawSettings(random);
    settings.put("history.plan-lifetime", "2s");
    settings.put("tiering.interval", RandomRun.pick(random, "700ms", "1500ms"));
    settings.put("wal.compression", RandomRun.pick(random, "true", "false"));
    settings.put("index.memory", RandomRun.pick(random, "512KiB", "8MiB"));
    settings.put("index.peer-copy-rows", RandomRun.pick(random, "0", "1000000"));
    settings.put("audit.interval", "4s");
    Set<FaultKind> kinds = RandomRun.drawFaultKinds(random);
    // The deadlines are in true time.
    kinds.remove(FaultKind.CLOCK_JUMP);
    kinds.add(
        RandomRun.pick(random, FaultKind.CRASH_DURING_DISK_TASK, FaultKind.CLUSTER_POWER_LOSS));
    // With 70 s, the ordinary bases are too far apart.
    Duration retention = Duration.ofSeconds(RandomRun.pick(random, 1, 1, 4, 10, 70));
    logger.info("Seed {}: retention {}, {}, {}", seed, retention, settings, kinds);

    var cluster = new SimulatedCluster(simulation, RandomRun.pick(random, 3, 4, 4, 5), settings);
    var audits = new AuditChecker(cluster);
    Workload workload = Workload.createOnHealthyCluster(cluster, random.nextInt(1, 4), 3);
    var people =
        new ErasureLoad(
            cluster,
            random.nextInt(1, 5),
            Map.of(
                "retention",
                retention.toSeconds() + "s",
                "erasure-time",
                ERASURE_TIME.toSeconds() + "s"));
    try {
      people.insertRows(RandomRun.pick(random, 40, 40, 700));
      // No random draw decides this, so the earlier seeds keep their schedules.
      boolean hasTransactions = seed >= FIRST_TRANSACTION_SEED && seed % 2 == 1;
      if (hasTransactions) {
        people.enableTransactions();
      }
      people.startWrites(Duration.ofMillis(RandomRun.pick(random, 50, 300, 2000)));
      people.deleteOldestRows();
      simulation.runFor(retention.minusSeconds(1));
      if (random.nextInt(3) == 0) {
        simulation.runFor(Duration.ofSeconds(random.nextInt(15)));
        people.dropPhoneColumn();
      }
      var load = new RandomLoad(simulation, workload, SHAPE);
      var faults =
          new FaultSchedule(
              cluster, workload, kinds, Duration.ofMillis(RandomRun.pick(random, 800, 2000, 4000)));
      CompletableFuture<?> statusCheck = CompletableFuture.completedFuture(Empty.INSTANCE);
      for (int step = random.nextInt(5, 13); step > 0; step--) {
        if (statusCheck.isDone()) {
          statusCheck.join();
          statusCheck = people.submitStatusCheck();
        }
        simulation.runFor(Duration.ofSeconds(3));
        people.checkNothingExpiredEarly();
      }
      faults.stop();
      load.stop();
      // After a declared loss, the runbook has an operator resolve the transactions in doubt.
      BooleanSupplier isResolved =
          () ->
              !hasTransactions
                  || cluster.getNodes().stream().noneMatch(SimulatedNode::isRemoved)
                  || TransactionRun.resolveDoubts(workload);
      people.stopWrites(
          () -> {
            boolean unused = isResolved.getAsBoolean();
          });
      workload.verify();
      cluster.pollUntil("no transaction is in doubt", isResolved);
      simulation.await("the status arrives", SimulatedCluster.TIMEOUT, statusCheck);

      // Changes that a fault has kept from history start their retention only now.
      for (int step = 0; step < 4; step++) {
        simulation.runFor(retention.plus(ERASURE_TIME).dividedBy(4));
        people.checkStatus();
        people.checkNothingExpiredEarly();
      }
      people.checkErasedBefore(
          simulation.getTrueTimeMicros(),
          "the retention and the erasure time have passed without a fault");
      ErasureStatus status = people.checkStatus();
      if (!status.meetsDeadline()) {
        throw new PromiseViolation("erasure: the final status is %s", status);
      }
      people.checkLiveValuesAreFound();
      people.checkRows();
      audits.verifyAndStop(AuditTimeout.computeTimeout(cluster, workload.getTable(), 1 << 20));
      return RandomRun.Summary.of(simulation, workload.getHistory(), faults);
    } catch (RuntimeException | AssertionError e) {
      logger.info("Replicas at the failure:{}", cluster.describeReplicas());
      throw e;
    }
  }
}
