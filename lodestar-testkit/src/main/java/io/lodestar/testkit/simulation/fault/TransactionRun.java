package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.Admin;
import io.lodestar.client.internal.transaction.TransactionAdmin;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.shard.Shard;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.TransactionLoad;
import io.lodestar.testkit.simulation.cluster.Workload;
import io.lodestar.testkit.transaction.StockRow;
import io.lodestar.testkit.transaction.TransactionChecker;
import io.lodestar.testkit.transaction.TransactionEvent;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionEvent.StockCut;
import io.lodestar.testkit.transaction.TransactionEvent.TransactionAttempt;
import io.lodestar.testkit.transaction.TransactionOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One simulation of transactions under faults, for the seeds from {@link #FIRST_SEED} to before
 * {@link #END_SEED}. It checks P7 and P8, that stock plus orders is conserved, and that every
 * prepare ends without its client.
 */
final class TransactionRun {
  static final long FIRST_SEED = 40_000_000;
  static final long END_SEED = 50_000_000;

  private static final Logger logger = LoggerFactory.getLogger(TransactionRun.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Workload workload;
  private final TransactionLoad load;
  private final PublishedCutRecorder publishedCuts;
  private boolean areFaultsStopped;

  private TransactionRun(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    RecordingClient unused = workload.addClient(SimulatedCluster.TIMEOUT);
    var shape =
        new TransactionLoad.Shape(
            random.nextInt(1, 6),
            RandomRun.pick(random, 3, 12, 200),
            Duration.ofMillis(RandomRun.pick(random, 5, 20, 20, 60)));
    logger.info("Transactions: {}", shape);
    load = new TransactionLoad(cluster, shape);
    publishedCuts = new PublishedCutRecorder(cluster);
  }

  static RandomRun.Summary run(long seed) {
    var simulation = new Simulation(seed);
    SplittableRandom random = simulation.getRandom();
    simulation
        .getNetwork()
        .setLatency(Duration.ofNanos(RandomRun.pick(random, 100_000, 1_000_000, 10_000_000)));
    Map<String, String> settings = RandomRun.drawSettings(random);
    boolean losesMajority = seed % 10 == 9;
    boolean fillsWal = seed % 10 == 8;
    settings.put("controller.complete-nodes", losesMajority ? "4" : "3");
    if (losesMajority) {
      settings.put("repair.delay", "10m");
      settings.put("balance.enabled", "false");
    } else if (fillsWal) {
      settings.put("wal.max-size", "1MiB");
    }
    int nodeCount = RandomRun.pick(random, 3, 3, 4, 5);
    logger.info("Seed {}: {} nodes, {}", seed, nodeCount, settings);
    var cluster = new SimulatedCluster(simulation, nodeCount, settings);
    try {
      var run = new TransactionRun(cluster);
      return losesMajority ? run.runWithDeclaredLoss() : run.runWithFaults(fillsWal);
    } catch (RuntimeException | AssertionError e) {
      logger.info("Replicas at the failure:{}", cluster.describeReplicas());
      throw e;
    }
  }

  private RandomRun.Summary runWithFaults(boolean fillsWal) {
    Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    for (int remaining = RandomRun.pick(random, 2, 3, 5, 8, 30); remaining > 0; remaining--) {
      kinds.add(RandomRun.pick(random, FaultKind.values()));
    }
    logger.info("Faults: {}", kinds);
    if (fillsWal) {
      fillWal();
    }
    var faults =
        new FaultSchedule(
            cluster, workload, kinds, Duration.ofMillis(RandomRun.pick(random, 300, 800, 2000)));
    if (random.nextBoolean()) {
      simulation.getNetwork().setFrameFilter(TransactionMessageFilter.createRandom(random.split()));
    }
    scheduleTransactionFault();
    if (random.nextInt(4) == 0) {
      publishedCuts.scheduleLiveRestore(Duration.ofMillis(random.nextInt(3000)));
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(3000, 10_000)));
    areFaultsStopped = true;
    simulation.getNetwork().setFrameFilter(SimulatedNetwork.FrameFilter.NONE);
    faults.stop();
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
    load.stop(/* killsClients= */ random.nextBoolean());
    load.awaitCalls();
    awaitResolution();
    publishedCuts.awaitLiveRestore();
    load.submitFinalRequests();
    awaitResolution();
    load.readChanges();
    publishedCuts.awaitFinalCut(load.getEvents());
    load.getEvents().addAll(publishedCuts.listCuts());
    TransactionChecker.Findings findings = TransactionChecker.checkEvents(load.getEvents());
    checkViolations(findings.violations());
    checkConservation();
    return summarizeRun(findings.statistics(), faults.getFaultCount());
  }

  /** Only tiering frees the WAL, so prepares meet a full one, and so do their resolutions. */
  private void fillWal() {
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    var filler =
        new RandomLoad(
            simulation, workload, new RandomLoad.Shape(3, 4, 12_000, Duration.ofMillis(30)));
    simulation.runUntil(
        "a WAL is full",
        SimulatedCluster.TIMEOUT,
        () -> streamShards().anyMatch(Shard::refusesWrites));
    simulation.schedule(Duration.ofSeconds(2), filler::stop);
  }

  /**
   * Transactions may be lost or incomplete, but none may apply twice, keep its rows or be missing
   * from the plan.
   */
  private RandomRun.Summary runWithDeclaredLoss() {
    var loss = new MajorityLoss(cluster, random.nextBoolean());
    List<LossPlan> plans =
        loss.run(workload, new RandomLoad.Shape(2, 4, 10, Duration.ofMillis(200)));
    load.stop(/* killsClients= */ true);
    cluster.pollUntil(
        "the transactions in doubt are resolved",
        () -> resolveDoubts(workload) && findUnfinishedBucket().isEmpty());
    load.readChanges();
    publishedCuts.awaitFinalCut(load.getEvents());
    LossPlanChecker.checkRanges(load.getEvents(), plans, loss.getDestructionNanos());
    List<TransactionEvent> events = new ArrayList<>();
    for (TransactionEvent event : load.getEvents()) {
      if (event instanceof TransactionAttempt attempt) {
        events.add(
            new TransactionAttempt(
                attempt.client(),
                attempt.startNanos(),
                attempt.endNanos(),
                attempt.transactionId(),
                attempt.operations(),
                TransactionOutcome.UNKNOWN));
      } else if (event instanceof StockChange) {
        events.add(event);
      }
    }
    TransactionChecker.Findings findings = TransactionChecker.checkEvents(events);
    checkViolations(
        findings.violations().stream()
            .filter(violation -> !violation.startsWith("only some operations applied"))
            .toList());
    return summarizeRun(findings.statistics(), 1);
  }

  /** Follows the runbook, and returns whether nothing was left to resolve. */
  static boolean resolveDoubts(Workload workload) {
    var admin = new TransactionAdmin(getContext(workload.getAdminClient()));
    try {
      List<String> remainingIds =
          workload.await("the proven outcomes apply", admin.resolveTransactions());
      for (String id : remainingIds) {
        logger.info("Aborting transaction {}", id);
        workload.await(
            "a transaction is aborted", admin.resolveTransaction(id, /* isCommit= */ false));
      }
      return remainingIds.isEmpty();
    } catch (CompletionException e) {
      logger.info("The resolution is repeated after {}", e.toString());
      return false;
    }
  }

  /** Adds the faults that {@link FaultSchedule} aims at the workload's table only. */
  private void scheduleTransactionFault() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(1500)),
        () -> {
          if (!areFaultsStopped) {
            injectTransactionFault();
            scheduleTransactionFault();
          }
        });
  }

  private void injectTransactionFault() {
    Admin admin = workload.getAdminClient().getAdmin();
    List<Bucket> leaders = streamBuckets().filter(Bucket::isLeader).toList();
    int choice = random.nextInt(16);
    if (choice == 0) {
      logger.info("Dropping a table");
      admin.dropTableAsync(TransactionLoad.TABLE_NAMES.getLast());
    } else if (choice < 7) {
      admin.alterColumnsAsync(
          TransactionLoad.TABLE_NAMES.get(random.nextInt(2)), drawSchemaChange());
    } else if (choice < 9) {
      load.killClient();
    } else if (!leaders.isEmpty()) {
      Bucket leader = leaders.get(random.nextInt(leaders.size()));
      leader.getReplica().transferLeadership(1 + random.nextInt(cluster.getNodes().size()));
    }
  }

  /** The controller refuses a change that does not fit the current columns. */
  private SchemaChange drawSchemaChange() {
    return RandomRun.pick(
        random,
        new SchemaChange.AddColumn(Column.parse("extra INT")),
        new SchemaChange.AddColumn(Column.parse("extra INT")),
        new SchemaChange.WidenColumn("extra", DataType.BIGINT),
        new SchemaChange.DropColumn("extra"));
  }

  private void awaitResolution() {
    cluster.awaitHealthy();
    try {
      cluster.pollUntil(
          "every prepare is resolved, and every request has released its credit",
          () ->
              (!hasLostNode() || resolveDoubts(workload))
                  && findUnfinishedBucket().isEmpty()
                  && cluster.countRequestBytes() == 0);
    } catch (AssertionError e) {
      throw new AssertionError(
          "unfinished: %s; credit: %d bytes, of which shards hold %d"
              .formatted(
                  findUnfinishedBucket(),
                  cluster.countRequestBytes(),
                  streamShards().mapToLong(Shard::getRequestBytes).sum()),
          e);
    }
  }

  /** If its peers have rebooted too, no bucket can prove that it has all of its decisions. */
  private boolean hasLostNode() {
    return cluster.getNodes().stream().anyMatch(SimulatedNode::isRemoved);
  }

  private Optional<Bucket> findUnfinishedBucket() {
    return streamBuckets().filter(TransactionRun::hasUnfinishedTransaction).findFirst();
  }

  /** The transaction of a killed client may still be retried, with nothing in any log. */
  private static boolean hasUnfinishedTransaction(Bucket bucket) {
    LeaderTransactions leader = bucket.findTransactions();
    return bucket.getTransactionTable().hasUnfinishedAttempts()
        || (leader != null && leader.getInspector().summarizeTransactions().coordinatedCount() > 0);
  }

  private Stream<Shard> streamShards() {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .flatMap(node -> node.getNode().getShards().stream());
  }

  private Stream<Bucket> streamBuckets() {
    return cluster.getNodes().stream().flatMap(node -> node.listBuckets().stream());
  }

  private void checkConservation() {
    List<StockChange> changes =
        load.getEvents().stream()
            .filter(StockChange.class::isInstance)
            .map(StockChange.class::cast)
            .filter(change -> change.key().id() >= TransactionLoad.FIRST_BASKET_ID)
            .toList();
    checkUnitCount(changes, "at the end");
    for (TransactionEvent event : load.getEvents()) {
      if (event instanceof StockCut cut && cut.endOffsets().size() > 1) {
        List<StockChange> included =
            changes.stream().filter(change -> isInCut(change, cut)).toList();
        // A published cut can precede the transaction that adds the units.
        if (!included.isEmpty() || cut.startNanos() != PublishedCutRecorder.NO_START_NANOS) {
          checkUnitCount(included, "at " + cut);
        }
      }
    }
  }

  static boolean isInCut(StockChange change, StockCut cut) {
    return change.offset()
        < requireNonNull(cut.endOffsets().get(change.key().tableIndex()))
            .getOrDefault(change.bucket(), 0L);
  }

  private static void checkUnitCount(List<StockChange> changes, String position) {
    long unitCount =
        changes.stream()
            .mapToLong(change -> getStock(change.after()) - getStock(change.before()))
            .sum();
    long expectedCount = TransactionLoad.SKU_COUNT * TransactionLoad.UNITS_PER_SKU;
    if (unitCount != expectedCount) {
      throw new AssertionError(
          "stock plus orders is %d %s; expected %d".formatted(unitCount, position, expectedCount));
    }
  }

  private static long getStock(@Nullable StockRow row) {
    return row == null ? 0 : row.stock();
  }

  private static void checkViolations(List<String> violations) {
    if (!violations.isEmpty()) {
      throw new AssertionError(violations.size() + " violations, first: " + violations.getFirst());
    }
  }

  private RandomRun.Summary summarizeRun(Map<String, Long> statistics, long faultCount) {
    logger.info("Transactions: {}", statistics);
    return new RandomRun.Summary(
        statistics.getOrDefault("transaction applied", 0L),
        statistics.getOrDefault("transaction unknown", 0L),
        statistics.getOrDefault("lookups", 0L),
        statistics.getOrDefault("cuts", 0L),
        faultCount,
        TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime()),
        simulation.getFingerprint());
  }
}
