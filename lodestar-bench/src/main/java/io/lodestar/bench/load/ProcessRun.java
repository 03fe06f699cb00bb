package io.lodestar.bench.load;

import io.lodestar.bench.check.CheckState;
import io.lodestar.bench.check.HistoryChecker;
import io.lodestar.bench.check.TableChecker;
import io.lodestar.bench.check.Violations;
import io.lodestar.bench.generator.KeyChooser;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;

/** This process's part of one run. Each phase method blocks until the phase has ended. */
final class ProcessRun implements AutoCloseable {
  private final Assignment assignment;
  private final StoreAdapter adapter;
  private final Workload workload;
  private final ProcessPlan plan;
  private final RunContext context;
  private final Violations violations = new Violations();
  private final List<StoreClient> connections = new CopyOnWriteArrayList<>();
  private final ClientGroup clients;
  private final ReaderSet readers;
  private final BackgroundChecks checks;
  private final boolean verifies;

  /** False if nothing needs the verifier during the load, which it then must not disturb. */
  private final boolean verifiesLive;

  ProcessRun(Assignment assignment, StoreAdapter adapter, WorkerThreads threads) {
    this.assignment = assignment;
    this.adapter = adapter;
    workload = WorkloadFile.parseText(assignment.workloadText()).toWorkload();
    boolean checksEnabled = workload.checks().enabled() && adapter.hasVersions();
    plan =
        ProcessPlan.createPlan(
            workload, checksEnabled, assignment.processIndex(), assignment.processCount());
    verifies = checksEnabled && plan.verifies();
    verifiesLive =
        verifies
            && (plan.verifierIsReader()
                || workload.lookups().isEnabled()
                || workload.tables().stream().anyMatch(table -> !table.historyQueries().isEmpty()));
    List<RunContext.Table> tables = new ArrayList<>();
    for (TableModel model : TableModel.createModels(workload, assignment.tableNameSuffix())) {
      var keys =
          new KeyChooser(
              model.getSpec(),
              assignment.seed(),
              plan.clientProcessIndex(),
              plan.clientProcessCount());
      var checker = new TableChecker(workload, model, verifies, violations);
      tables.add(
          new RunContext.Table(
              tables.size(),
              model,
              keys,
              checker,
              new HistoryChecker(checker, workload.checks().maxScannedBuckets())));
    }
    context =
        new RunContext(
            workload,
            tables,
            checksEnabled,
            new RunClock(assignment.originNanos()),
            new Metrics(workload.warmup().plus(workload.duration())),
            threads);
    var random =
        new SplittableRandom(HashCommon.mix(assignment.seed() + assignment.processIndex()));
    List<LoadClient> loadClients = new ArrayList<>();
    for (int i = 0; i < plan.clientCount(); i++) {
      loadClients.add(new LoadClient(context, connectClient(), random.split()));
    }
    clients = new ClientGroup(context, loadClients);
    readers = new ReaderSet(context, this::connectClient);
    StoreClient checkClient = connectClient();
    List<StoreTable> stores =
        tables.stream().map(table -> checkClient.openTable(table.model().getDefinition())).toList();
    checks = new BackgroundChecks(context, stores, readers);
  }

  private StoreClient connectClient() {
    StoreClient client =
        adapter.connectClient(
            assignment.servers(),
            workload.clients().maxRowsPerRequest(),
            workload.clients().options());
    connections.add(client);
    return client;
  }

  void preloadTables() throws InterruptedException {
    if (verifiesLive) {
      startVerifier();
    }
    clients.preloadTables();
  }

  private void startVerifier() {
    int index = assignment.processIndex();
    readers.startVerifier(
        plan.verifierIsReader() ? ProcessPlan.getReaderName(index) : "verifier-" + index,
        plan.verifierIsReader());
  }

  void waitForReaders(long[][] endOffsets) throws InterruptedException {
    readers.waitForLiveReaders(endOffsets);
  }

  void runLoad(long startNanos) throws InterruptedException {
    long measurementStartNanos = startNanos + workload.warmup().toNanos();
    long endNanos = measurementStartNanos + workload.duration().toNanos();
    context.metrics().startTimeline(startNanos);
    if (!plan.readers().isEmpty()) {
      long[][] latestOffsets = checks.fetchEndOffsets();
      plan.readers().forEach(reader -> readers.startReader(reader, latestOffsets, startNanos));
    }
    if (verifiesLive) {
      checks.startResolver(endNanos);
      if (assignment.processIndex() == 0) {
        checks.startHistoryQueries(measurementStartNanos, endNanos);
      }
    }
    clients.sendLoad(startNanos, endNanos);
    context.clock().sleepUntil(endNanos);
    readers.stopReplayers();
    checks.waitForThreads();
  }

  void runFinalChecks(long[][] endOffsets) throws InterruptedException {
    if (verifies) {
      if (!verifiesLive) {
        startVerifier();
      }
      readers.waitForVerifier(endOffsets);
      clients.sendFinalLookups();
      checks.resolvePendingResults(true);
      context.tables().forEach(table -> table.checker().checkReturnedVersionsExist());
    }
    readers.stopAll(endOffsets);
    if (verifies && assignment.processIndex() == 0 && workload.checks().finalScan()) {
      checks.checkAllRows();
    }
  }

  Metrics getMetrics() {
    return context.metrics();
  }

  /** Without checks, readers still compute digests, so that decoding costs the same. */
  Violations.Summary getViolations() {
    return (context.checksEnabled() ? violations : new Violations()).getSummary();
  }

  List<CheckState> exportCheckStates() {
    return context.tables().stream().map(table -> table.checker().exportState()).toList();
  }

  @Override
  public void close() {
    connections.parallelStream().forEach(StoreClient::close);
  }
}
