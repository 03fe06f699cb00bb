package io.lodestar.bench.run;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.bench.check.CheckState;
import io.lodestar.bench.check.ReplicaChecker;
import io.lodestar.bench.check.TableChecker;
import io.lodestar.bench.check.Violations;
import io.lodestar.bench.check.WriteLedger;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.load.ProcessAssignment;
import io.lodestar.bench.load.ProgressWaiter;
import io.lodestar.bench.load.RunClock;
import io.lodestar.bench.load.Sample;
import io.lodestar.bench.load.Worker;
import io.lodestar.bench.report.Measurements;
import io.lodestar.bench.report.Report;
import io.lodestar.bench.report.RunRecord;
import io.lodestar.bench.report.RunRecord.Phase;
import io.lodestar.bench.report.RunRecord.Step;
import io.lodestar.bench.store.BucketOffsets;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Start;
import io.lodestar.bench.workload.WorkloadFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Leads the workers through one run: preload, warm-up, measurement and final checks. */
public final class Coordinator {
  private static final Duration PHASE_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PHASE_PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** Leaves the workers time to connect their readers before the first request is due. */
  private static final Duration LOAD_START_DELAY = Duration.ofSeconds(1);

  private final JsonNode workloadTree;
  private final Workload workload;
  private final StoreAdapter adapter;
  private final Servers servers;
  private final long seed;
  private final Consumer<String> progress;
  private final WorkerGroup workers;
  private final RunClock clock = new RunClock(System.nanoTime());
  private final LoadObserver observer;
  private final List<Step> steps = new ArrayList<>();
  private final List<Phase> phases = new ArrayList<>();
  private final String tableNameSuffix;
  private final List<TableModel> tables;
  private final boolean checked;
  private final boolean readsChanges;
  private double preloadRowsPerSecond;
  private List<Worker.Results> results = List.of();

  /** Those of the latest comparison, which covers the whole run until then. */
  private Violations violations = new Violations();

  private int comparedReplicaCount;

  /** The coordinator closes {@code workers}. {@code progress} receives lines from any thread. */
  public Coordinator(
      WorkloadFile file,
      StoreAdapter adapter,
      Servers servers,
      List<Worker> workers,
      long seed,
      Consumer<String> progress) {
    workloadTree = file.toTree();
    workload = file.toWorkload();
    checkArgument(
        servers.isDedicated() || workload.faults().isEmpty(),
        "a workload with faults needs a cluster of its own, not given servers");
    this.adapter = adapter;
    this.servers = servers;
    this.seed = seed;
    this.progress = progress;
    this.workers = new WorkerGroup(workers, progress);
    observer = new LoadObserver(workload, servers, this.workers, clock, progress);
    tableNameSuffix = servers.isDedicated() ? "" : "_" + Long.toHexString(seed);
    tables = TableModel.createModels(workload, tableNameSuffix);
    checked = workload.checks().enabled() && adapter.hasVersions();
    readsChanges = checked || !workload.readers().isEmpty();
  }

  /** Runs the workload. A failure after the tables were created ends up in the report. */
  public Report runWorkload() throws InterruptedException {
    Workload.Clients options = workload.clients();
    try (StoreClient client =
        adapter.connectClient(
            servers.getAddresses(), options.maxRowsPerRequest(), options.options())) {
      Report report;
      try (workers) {
        beginPhase("table_creation");
        tables.forEach(table -> client.createTable(table.getDefinition()));
        report =
            runPhases(
                client,
                tables.stream().map(table -> client.openTable(table.getDefinition())).toList());
      }
      // The tables of an incorrect run stay, for inspection.
      if (!servers.isDedicated() && report.isCorrect() && !workload.checks().keepTables()) {
        tables.forEach(table -> client.dropTable(table.getDefinition()));
      }
      return report;
    }
  }

  private Report runPhases(StoreClient client, List<StoreTable> stores)
      throws InterruptedException {
    beginPhase("connection");
    workers.prepareWorkers(
        clock,
        (index, originNanos) ->
            new ProcessAssignment(
                workloadTree.toString(),
                servers.getAddresses(),
                tableNameSuffix,
                seed,
                index,
                workers.getWorkerCount(),
                originNanos,
                index == 0 && servers.isPinned()));
    FaultSchedule faults = new FaultSchedule(servers, clock, progress);
    String failure = null;
    boolean hasSteps = !workload.steps().rates().isEmpty();
    try (faults) {
      preloadTables(stores);
      runLoad(client, stores, faults);
      compareViews(stores, observer.getIntervals().getLast(), /* isLast= */ !hasSteps);
    } catch (RuntimeException e) {
      failure = describeFailure(e);
    }
    failure = collectResults(stores, failure);
    if (hasSteps && failure == null && violations.getSummary().countViolations() == 0) {
      try {
        runSteps(stores);
        compareViews(stores, steps.getLast().measurements(), /* isLast= */ true);
      } catch (RuntimeException e) {
        failure = "after the measurement, in the rate steps: " + describeFailure(e);
      }
      failure = collectResults(stores, failure);
    }
    beginPhase("end");
    return new Report(
        new RunRecord(
            workload,
            workloadTree,
            seed,
            workers.getWorkerCount(),
            servers.getCoreCount(),
            checked,
            comparedReplicaCount,
            preloadRowsPerSecond,
            observer.getIntervals(),
            observer.getWindows(),
            observer.getTimeline(),
            faults.getCompletedFaults(),
            steps,
            phases,
            mergeTimelines(results, Worker.Results::maxRequestMicros),
            mergeTimelines(results, Worker.Results::maxDeliveryMicros),
            violations.getSummary(),
            workers.getErrors(),
            failure));
  }

  /** Compares the workers' results unless the run has failed, and returns the first failure. */
  private @Nullable String collectResults(List<StoreTable> stores, @Nullable String failure)
      throws InterruptedException {
    try {
      List<Worker.Results> complete = workers.getResults();
      List<Worker.Results> partial = workers.getLostResults();
      results = Stream.concat(complete.stream(), partial.stream()).toList();
      violations = new Violations();
      results.forEach(result -> violations.addSummary(result.violations()));
      partial.forEach(_ -> violations.addUncheckedResult());
      if (checked && failure == null) {
        compareProcesses(stores, complete, partial);
      }
      return failure;
    } catch (RuntimeException e) {
      return Objects.requireNonNullElse(failure, describeFailure(e));
    }
  }

  private void beginPhase(String name) {
    beginPhase(name, clock.getNanos());
  }

  private void beginPhase(String name, long startNanos) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(startNanos - clock.getNanos());
    phases.add(new Phase(name, System.currentTimeMillis() + delayMillis));
  }

  private void preloadTables(List<StoreTable> stores) throws InterruptedException {
    beginPhase("preload");
    progress.accept("preloading %,d rows".formatted(workload.getKeyCount()));
    long startNanos = clock.getNanos();
    Measurements preload = new Measurements();
    workers.startPhase(Worker::startPreload);
    waitForPhase(
        samples -> {
          preload.addSamples(samples, 0);
          checkState(
              preload.getFailureCount() == 0, "a preload request failed: %s", workers.getErrors());
        },
        () -> "preloaded %,d rows".formatted(preload.getWriteCount()));
    preloadRowsPerSecond = workload.getKeyCount() * 1e9 / (clock.getNanos() - startNanos);
    progress.accept("preloaded at %,.0f rows/s".formatted(preloadRowsPerSecond));
    beginPhase("catch_up");
    waitForReaders(stores, _ -> {});
    long[][] endOffsets = fetchEndOffsets(stores);
    workers.startPhase(worker -> worker.markPreloadEnd(endOffsets));
    if (workload.readers().stream().anyMatch(r -> r.count() > 0 && r.start() == Start.HISTORY)) {
      progress.accept("waiting until most of the preload is in cold history");
      checkState(
          ProgressWaiter.waitUntilZero(
              () -> countUntieredExcess(stores), workload.checks().timeout()),
          "the preloaded rows do not reach cold history");
    }
  }

  /** Returns how many more changes must be tiered until each table has half of them in history. */
  private static long countUntieredExcess(List<StoreTable> stores) {
    Uninterruptibles.sleepUninterruptibly(PHASE_POLL_INTERVAL);
    long excess = 0;
    for (StoreTable store : stores) {
      List<BucketOffsets> buckets = store.getBucketOffsets();
      excess +=
          Math.max(0, buckets.stream().mapToLong(b -> b.endOffset() / 2 - b.tieredOffset()).sum());
    }
    return excess;
  }

  private void runLoad(StoreClient client, List<StoreTable> stores, FaultSchedule faults)
      throws InterruptedException {
    workers.takeCheckpoints(_ -> true);
    long startNanos = clock.getNanos() + LOAD_START_DELAY.toNanos();
    long zeroNanos = startNanos + workload.warmup().toNanos();
    progress.accept(
        "warming up for %d s, then measuring for %d s"
            .formatted(workload.warmup().toSeconds(), workload.duration().toSeconds()));
    beginPhase("warmup", startNanos);
    beginPhase("measurement", zeroNanos);
    workers.startPhase(worker -> worker.startLoad(startNanos));
    faults.scheduleFaults(workload.faults(), zeroNanos);
    try (HistoryLagMonitor historyLag = new HistoryLagMonitor(stores)) {
      if (checked) {
        historyLag.start();
      }
      observer.observeLoad(zeroNanos, historyLag, client::fetchNodeUsages);
    }
    beginPhase("catch_up");
    faults.waitForFaults();
    waitForPhase(observer::addLateResults, () -> "waiting for the last requests");
    waitForReaders(stores, observer::addLateResults);
  }

  private void runSteps(List<StoreTable> stores) throws InterruptedException {
    try (HistoryLagMonitor historyLag = new HistoryLagMonitor(stores)) {
      if (checked) {
        historyLag.start();
      }
      for (long writeRate : workload.steps().rates()) {
        Step step = runStep(stores, writeRate, historyLag);
        steps.add(step);
        progress.accept(
            "the requests ended %.1f s after the step, and the readers %.1f s"
                .formatted(step.requestBacklogSeconds(), step.readerBacklogSeconds()));
        if (step.measurements().getFailureCount() > 0
            || step.readerBacklogSeconds() > workload.steps().maxBacklog().toMillis() / 1e3) {
          return;
        }
      }
    }
  }

  private Step runStep(List<StoreTable> stores, long writeRate, HistoryLagMonitor historyLag)
      throws InterruptedException {
    progress.accept("step of %,d writes/s".formatted(writeRate));
    Workload stepWorkload = workload.createStep(writeRate);
    var stepObserver = new LoadObserver(stepWorkload, servers, workers, clock, progress);
    long startNanos = clock.getNanos() + LOAD_START_DELAY.toNanos();
    long endNanos = startNanos + stepWorkload.duration().toNanos();
    beginPhase("step_" + writeRate, startNanos);
    workers.startPhase(worker -> worker.startStep(startNanos, writeRate));
    // Waiting for the usage of a lost node would count as a backlog.
    stepObserver.observeLoad(startNanos, historyLag, Map::of);
    beginPhase("catch_up", endNanos);
    waitForPhase(stepObserver::addLateResults, () -> "waiting for the last requests");
    double requestBacklogSeconds = (clock.getNanos() - endNanos) / 1e9;
    waitForReaders(stores, stepObserver::addLateResults);
    return new Step(
        writeRate,
        stepObserver.getIntervals().getFirst(),
        requestBacklogSeconds,
        (clock.getNanos() - endNanos) / 1e9);
  }

  /** Requests that fail during the comparison are added to {@code lastPeriod}. */
  private void compareViews(List<StoreTable> stores, Measurements lastPeriod, boolean isLast)
      throws InterruptedException {
    beginPhase("comparison");
    if (checked) {
      progress.accept("comparing lookups, stream and history");
    }
    long[][] endOffsets = fetchEndOffsets(stores);
    workers.startPhase(worker -> worker.startComparison(endOffsets, isLast));
    waitForPhase(lastPeriod::addFailures, () -> "still comparing");
  }

  private void compareProcesses(
      List<StoreTable> stores, List<Worker.Results> complete, List<Worker.Results> partial)
      throws InterruptedException {
    long[][] endOffsets = fetchEndOffsets(stores);
    comparedReplicaCount = 0;
    for (int i = 0; i < tables.size(); i++) {
      int tableIndex = i;
      Function<Worker.Results, CheckState> getState = result -> result.tables().get(tableIndex);
      List<CheckState> states = complete.stream().map(getState).toList();
      List<CheckState> lostStates = partial.stream().map(getState).toList();
      var checker = new TableChecker(workload, tables.get(i), null, violations);
      checker.compareReaders(states);
      checker.compareReaders(lostStates);
      new WriteLedger(checker, stores.get(i), workload.checks().timeout())
          .reconcileWrites(states, lostStates, endOffsets[i]);
      progress.accept("comparing the replicas of table " + tables.get(i).getSpec().name());
      comparedReplicaCount +=
          new ReplicaChecker(checker, stores.get(i), workload.checks())
              .compareReplicas(endOffsets[i]);
    }
    Violations.Summary summary = violations.getSummary();
    progress.accept(
        "the comparison found %d violations, and left %d results unchecked"
            .formatted(summary.countViolations(), summary.uncheckedCount()));
  }

  private void waitForReaders(List<StoreTable> stores, Consumer<List<Sample>> onSamples)
      throws InterruptedException {
    long[][] endOffsets = fetchEndOffsets(stores);
    workers.startPhase(worker -> worker.startCatchUp(endOffsets));
    waitForPhase(onSamples, () -> "waiting for the readers");
  }

  private long[][] fetchEndOffsets(List<StoreTable> stores) {
    return readsChanges
        ? stores.stream().map(StoreTable::getEndOffsets).toArray(long[][]::new)
        : new long[0][];
  }

  private void waitForPhase(Consumer<List<Sample>> onSamples, Supplier<String> status)
      throws InterruptedException {
    long printNanos = clock.getNanos() + PHASE_PROGRESS_INTERVAL.toNanos();
    List<Sample> samples;
    do {
      Thread.sleep(PHASE_POLL_INTERVAL);
      servers.checkHealth();
      samples = workers.takeSamples();
      onSamples.accept(samples);
      if (clock.getNanos() >= printNanos) {
        progress.accept(status.get());
        printNanos += PHASE_PROGRESS_INTERVAL.toNanos();
      }
    } while (samples.stream().anyMatch(Sample::busy));
  }

  private static long[] mergeTimelines(
      List<Worker.Results> results, Function<Worker.Results, long[]> timeline) {
    long[] merged = new long[results.isEmpty() ? 0 : timeline.apply(results.getFirst()).length];
    for (Worker.Results result : results) {
      Arrays.setAll(merged, step -> Math.max(merged[step], timeline.apply(result)[step]));
    }
    return merged;
  }

  private static String describeFailure(RuntimeException error) {
    return error instanceof IllegalStateException
        ? String.valueOf(error.getMessage())
        : Throwables.getStackTraceAsString(error);
  }
}
