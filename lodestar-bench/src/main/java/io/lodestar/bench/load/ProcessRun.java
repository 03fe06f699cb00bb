package io.lodestar.bench.load;

import static java.util.Objects.requireNonNull;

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

/** This process's part of one run. Each phase method blocks until the phase has ended. */
final class ProcessRun implements AutoCloseable {
  /** The senders' share of the cores, with and without readers in the workload. */
  private static final double SENDER_CORE_SHARE = 0.5;

  private static final double SENDER_CORE_SHARE_ALONE = 0.75;

  // A receiver thread only reads the sockets of several readers, which decode on their own threads.
  private static final int CORES_PER_RECEIVER = 5;
  private static final int MIN_RECEIVER_COUNT = 3;

  /** Planning a read of history takes long enough to delay a live reader on the same thread. */
  private static final int HISTORY_THREAD_COUNT = 2;

  private final ProcessAssignment assignment;

  private final Workload workload;
  private final ProcessPlan plan;
  private final RunContext context;
  private final Violations violations = new Violations();
  private final ClientThreads senderThreads;
  private final ClientThreads readerThreads;
  private final ClientThreads historyThreads;
  private final ClientGroup clients;
  private final ReaderSet readers;
  private final BackgroundChecks checks;
  private final boolean verifies;

  /** False if nothing needs the verifier during the load, which it then must not disturb. */
  private final boolean verifiesLive;

  ProcessRun(ProcessAssignment assignment, StoreAdapter adapter, WorkerThreads threads) {
    this.assignment = assignment;

    workload = WorkloadFile.parseText(assignment.workloadText()).toWorkload();
    boolean checksEnabled = workload.checks().enabled() && adapter.hasVersions();
    plan =
        ProcessPlan.createPlan(
            workload, checksEnabled, assignment.processIndex(), assignment.processCount());
    verifies = plan.verifiedBuckets() != null;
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
      var checker = new TableChecker(workload, model, plan.verifiedBuckets(), violations);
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
    senderThreads =
        startClientThreads("sender", countSenderThreads(threads.getCoreCount()), adapter);
    readerThreads =
        startClientThreads(
            "receiver",
            Math.min(
                plan.readers().size() + 1,
                Math.max(MIN_RECEIVER_COUNT, threads.getCoreCount() / CORES_PER_RECEIVER)),
            adapter);
    historyThreads = startClientThreads("history", HISTORY_THREAD_COUNT, adapter);
    if (workload.clients().realTime()) {
      senderThreads.runOnEach(ThreadPriority::assignRealTimeToCurrentThread);
    }
    if (assignment.hasExclusiveCores() && workload.clients().pinned()) {
      threads.setExclusiveCores(senderThreads.reserveCores());
      readerThreads.runOnEach(() -> threads.lowerPriority(ThreadPriority.LIVE_READER));
      historyThreads.runOnEach(() -> threads.lowerPriority(ThreadPriority.HISTORY_READER));
    }

    clients = new ClientGroup(context, senderThreads, plan.clientCount(), random);
    readers = new ReaderSet(context, readerThreads, historyThreads);
    StoreClient checkClient = historyThreads.connectClient();
    List<StoreTable> stores =
        tables.stream().map(table -> checkClient.openTable(table.model().getDefinition())).toList();
    checks = new BackgroundChecks(context, stores, readers);
  }

  private int countSenderThreads(int coreCount) {
    int configuredCount = workload.clients().threads();
    double share = workload.readers().isEmpty() ? SENDER_CORE_SHARE_ALONE : SENDER_CORE_SHARE;
    return Math.min(
        plan.clientCount(),
        configuredCount > 0 ? configuredCount : (int) Math.ceil(coreCount * share));
  }

  private ClientThreads startClientThreads(String name, int threadCount, StoreAdapter adapter) {
    return new ClientThreads(name, threadCount, adapter, assignment.servers(), workload.clients());
  }

  void preloadTables() throws InterruptedException {
    if (verifiesLive) {
      startVerifier();
    }
    clients.preloadTables();
  }

  private void startVerifier() {
    readers.startVerifier(
        plan.verifierName(), requireNonNull(plan.verifiedBuckets()), plan.verifierIsReader());
  }

  void waitForReaders(long[][] endOffsets) throws InterruptedException {
    readers.waitForLiveReaders(endOffsets);
  }

  void markPreloadEnd(long[][] endOffsets) {
    readers.markPreloadEnd(endOffsets);
  }

  void runLoad(long startNanos) throws InterruptedException {
    context.metrics().startTimelines(startNanos);
    plan.readers().forEach(reader -> readers.startReader(reader, startNanos));
    sendLoad(workload, startNanos);
    if (workload.steps().rates().isEmpty()) {
      readers.stopReplayers();
    }
    checks.waitForThreads();
  }

  /** A step ends with its last request. Its background checks may continue. */
  void runStep(long startNanos, long writeRate) throws InterruptedException {
    checks.waitForResolver();
    sendLoad(workload.createStep(writeRate), startNanos);
  }

  private void sendLoad(Workload load, long startNanos) throws InterruptedException {
    long measurementStartNanos = startNanos + load.warmup().toNanos();
    long endNanos = measurementStartNanos + load.duration().toNanos();
    if (verifiesLive) {
      checks.startResolver(endNanos);
      if (plan.checksHistory(assignment.processIndex())) {
        checks.startHistoryQueries(measurementStartNanos, endNanos);
      }
    }
    clients.sendLoad(load, startNanos, endNanos);
    context.clock().sleepUntil(endNanos);
  }

  void compareViews(long[][] endOffsets, boolean isLast) throws InterruptedException {
    if (isLast) {
      readers.stopReplayers();
    }
    checks.waitForThreads();
    if (verifies) {
      if (!readers.hasVerifier()) {
        startVerifier();
      }
      readers.waitForVerifier(endOffsets);
      clients.sendFinalLookups();
      checks.resolvePendingResults(true);
      context.tables().forEach(table -> table.checker().checkReturnedVersionsExist());
    }
    if (isLast) {
      readers.stopAll(endOffsets);
    }
    if (plan.checksHistory(assignment.processIndex()) && workload.checks().finalScan()) {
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
    senderThreads.close();
    readerThreads.close();
    historyThreads.close();
  }
}
