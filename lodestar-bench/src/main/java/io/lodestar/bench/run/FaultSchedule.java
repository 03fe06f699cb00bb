package io.lodestar.bench.run;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.load.RunClock;
import io.lodestar.bench.report.RunRecord;
import io.lodestar.bench.report.RunRecord.InjectedFault;
import io.lodestar.bench.workload.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Injects and undoes a workload's faults on time, each on a thread of its own. */
final class FaultSchedule implements AutoCloseable {
  /** The node is chosen this much earlier, so that the choice does not delay the fault. */
  private static final Duration NODE_CHOICE_TIME = Duration.ofMillis(500);

  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration REBUILD_POLL_INTERVAL = Duration.ofMillis(100);

  private final Servers servers;
  private final RunClock clock;
  private final Consumer<String> progress;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<InjectedFault>> results = new ArrayList<>();

  FaultSchedule(Servers servers, RunClock clock, Consumer<String> progress) {
    this.servers = servers;
    this.clock = clock;
    this.progress = progress;
  }

  /** Schedules the faults relative to {@code zeroNanos}, the end of the warm-up. */
  void scheduleFaults(List<Fault> faults, long zeroNanos) {
    faults.forEach(fault -> results.add(executor.submit(() -> runFault(fault, zeroNanos))));
  }

  private InjectedFault runFault(Fault fault, long zeroNanos) throws InterruptedException {
    clock.sleepUntil(zeroNanos + fault.at().minus(NODE_CHOICE_TIME).toNanos());
    int node = chooseNode(fault);
    clock.sleepUntil(zeroNanos + fault.at().toNanos());
    long startNanos = clock.getNanos();
    Runnable undo = servers.beginFault(fault.action(), node);
    String name =
        fault.action().name().toLowerCase(Locale.ROOT) + (node == 0 ? "" : " on node " + node);
    progress.accept("fault: " + name);
    clock.sleepUntil(startNanos + fault.duration().toNanos());
    long undoNanos = clock.getNanos();
    undo.run();
    progress.accept("fault undone: " + name);
    return new InjectedFault(
        fault,
        node,
        (startNanos - zeroNanos) / 1e9,
        (undoNanos - zeroNanos) / 1e9,
        fault.action() == Fault.Action.WIPE_DISK ? measureRebuild(node) : null);
  }

  private RunRecord.IndexRebuild measureRebuild(int node) throws InterruptedException {
    long startNanos = clock.getNanos();
    OptionalLong byteCount = servers.fetchReadyIndexBytes(node);
    while (byteCount.isEmpty()) {
      checkState(
          clock.getNanos() - startNanos < REBUILD_TIMEOUT.toNanos(),
          "node %s has not rebuilt its indexes within %s s",
          node,
          REBUILD_TIMEOUT.toSeconds());
      Thread.sleep(REBUILD_POLL_INTERVAL);
      byteCount = servers.fetchReadyIndexBytes(node);
    }
    return new RunRecord.IndexRebuild(byteCount.getAsLong(), (clock.getNanos() - startNanos) / 1e9);
  }

  private int chooseNode(Fault fault) {
    if (fault.action() == Fault.Action.STOP_BLOB_STORE
        || fault.action() == Fault.Action.PAUSE_READERS) {
      return 0;
    }
    return fault.node() == 0 ? servers.findBusiestNode() : fault.node();
  }

  /** Waits until every fault has been undone. */
  void waitForFaults() throws InterruptedException {
    for (Future<InjectedFault> result : results) {
      try {
        result.get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(
            "a fault could not be injected or undone: " + e.getCause(), e);
      }
    }
  }

  List<InjectedFault> getCompletedFaults() {
    return results.stream()
        .filter(result -> result.state() == Future.State.SUCCESS)
        .map(Future::resultNow)
        .toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
