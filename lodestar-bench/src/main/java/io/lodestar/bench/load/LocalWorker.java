package io.lodestar.bench.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.bench.store.StoreAdapter;
import org.jspecify.annotations.Nullable;

/** The worker in this process. It runs each phase on a thread of its own. */
public final class LocalWorker implements Worker {
  private final StoreAdapter adapter;
  private final WorkerThreads threads = new WorkerThreads();
  private @Nullable ProcessRun run;
  private @Nullable Thread phaseThread;

  public LocalWorker(StoreAdapter adapter) {
    this.adapter = adapter;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void prepareRun(ProcessAssignment assignment) {
    checkState(run == null, "the worker already has a run");
    run = new ProcessRun(assignment, adapter, threads);
  }

  @Override
  public void startPreload() {
    phaseThread = threads.startThread("preload", getRun()::preloadTables);
  }

  @Override
  public void startCatchUp(long[][] endOffsets) {
    phaseThread = threads.startThread("catch-up", () -> getRun().waitForReaders(endOffsets));
  }

  @Override
  public void markPreloadEnd(long[][] endOffsets) {
    getRun().markPreloadEnd(endOffsets);
  }

  @Override
  public void startLoad(long startNanos) {
    phaseThread = threads.startThread("load", () -> getRun().runLoad(startNanos));
  }

  @Override
  public void startStep(long startNanos, long writeRate) {
    phaseThread = threads.startThread("step", () -> getRun().runStep(startNanos, writeRate));
  }

  @Override
  public void startComparison(long[][] endOffsets, boolean isLast) {
    phaseThread =
        threads.startThread("comparison", () -> getRun().compareViews(endOffsets, isLast));
  }

  @Override
  public Sample takeSample() {
    // Read first, so that a sample that ends a phase holds all of that phase's measurements.
    boolean busy = phaseThread != null && phaseThread.isAlive();
    Metrics metrics = getRun().getMetrics();
    WorkerThreads.CpuUse cpuUse = threads.measureCpuUse();
    return new Sample(
        busy,
        threads.getFailure(),
        metrics.takeHistograms(),
        metrics.takeStages(),
        metrics.takeCounters(),
        metrics.takeErrors(),
        cpuUse.processRatio(),
        cpuUse.busiestThreadRatio(),
        cpuUse.coreSetRatios(),
        getRun().getViolations().countViolations());
  }

  @Override
  public Results getResults() {
    return new Results(
        getRun().exportCheckStates(),
        getRun().getViolations(),
        getRun().getMetrics().getRequestTimeline().copyLatencies(),
        getRun().getMetrics().getDeliveryTimeline().copyLatencies());
  }

  @Override
  public void close() {
    threads.interruptAll();
    if (run != null) {
      run.close();
    }
  }

  private ProcessRun getRun() {
    return requireNonNull(run, "prepareRun was not called");
  }
}
