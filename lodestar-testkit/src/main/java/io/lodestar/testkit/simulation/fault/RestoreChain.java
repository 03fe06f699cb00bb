package io.lodestar.testkit.simulation.fault;

import io.lodestar.client.Admin;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Head;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the workload's table during the faults of a run, then that copy, and so on. Each copy is
 * purged as soon as its successor exists, while that may still borrow its files.
 */
final class RestoreChain {
  /** Makes compaction, new bases and collection happen while a restore borrows files. */
  static final Map<String, String> SETTINGS =
      Map.of(
          "history.compaction-interval", "2s",
          "history.base-interval", "3s",
          "history.plan-lifetime", "2s");

  private static final Logger logger = LoggerFactory.getLogger(RestoreChain.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final TableInfo original;
  private final Admin admin;

  /** The newest copy, which is never dropped before it has a successor. */
  private @Nullable TableInfo copy;

  private int callCount;
  private boolean calling;
  private boolean stopped;

  RestoreChain(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    original = workload.getTable();
    admin = cluster.startClient(Duration.ofSeconds(10)).client().getAdmin();
    simulation.schedule(Duration.ofSeconds(5), this::startRestore);
  }

  void stop() {
    stopped = true;
  }

  /** Checks that every restore completes, and that the newest copy has the original's changes. */
  void verify() {
    cluster.pollUntil("the last restore returns", () -> !calling);
    Admin verifier = cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
    long deadlineNanos = simulation.getNanoTime() + SimulatedCluster.TIMEOUT.toNanos();
    while (true) {
      List<IncompleteRestore> restores =
          simulation.await(
              "the restores are listed",
              SimulatedCluster.TIMEOUT,
              verifier.listIncompleteRestoresAsync());
      if (restores.isEmpty()) {
        break;
      }
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new AssertionError("restores stay incomplete: " + restores);
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
    if (copy != null) {
      verifyCopy(copy);
    }
  }

  private void verifyCopy(TableInfo table) {
    var checker = new BlobChecker(cluster, table);
    checker.checkHistory();
    Head head = checker.getHead();
    long[] endOffsets = head.tiered().offsets();
    if (head.countBorrowedBytes() > 0
        || !checker
            .listChanges(endOffsets)
            .equals(new BlobChecker(cluster, original).listChanges(endOffsets))) {
      throw new PromiseViolation(
          "P4: table '%s' does not own the changes of table '%s'", table.name(), original.name());
    }
  }

  private void startRestore() {
    if (stopped) {
      return;
    }
    calling = true;
    TableInfo previous = copy;
    TableInfo source = previous == null || random.nextBoolean() ? original : previous;
    admin
        .restoreTableAsync("copy" + ++callCount, source.name(), null, 0)
        .thenCompose(
            table -> {
              copy = table;
              return previous == null
                  ? CompletableFuture.completedFuture(table)
                  : admin.dropAndPurgeTableAsync(previous.name());
            })
        .whenComplete(
            (_, failure) -> {
              logger.info(
                  "Restore {} of '{}' ends: {}",
                  callCount,
                  source.name(),
                  Objects.toString(failure, "done"));
              calling = false;
              simulation.schedule(Duration.ofMillis(random.nextInt(1000)), this::startRestore);
            });
  }
}
