package io.lodestar.testkit.simulation.fault;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.RestoreOptions;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.TransactionLoad;
import io.lodestar.testkit.transaction.TransactionChecker;
import io.lodestar.testkit.transaction.TransactionEvent;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionEvent.StockCut;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns history's cuts, and restores at them, into events for {@link TransactionChecker}. */
final class PublishedCutRecorder {
  /** A published cut promises no particular write. */
  static final long NO_START_NANOS = Long.MIN_VALUE;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Admin admin;
  private final List<TableInfo> tables = new ArrayList<>();
  private final long startMicros;
  private @Nullable CompletableFuture<List<TableInfo>> liveRestore;
  private long liveRestoreNanos;

  PublishedCutRecorder(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    admin = client.getAdmin();
    for (String name :
        TransactionLoad.TABLE_NAMES.subList(0, TransactionLoad.CHECKED_TABLE_COUNT)) {
      tables.add(await(client.openTableAsync(name)).getInfo());
    }
    startMicros = simulation.getTrueTimeMicros();
  }

  /** Starts a restore of the running tables after {@code delay}. Faults may make it fail. */
  void scheduleLiveRestore(Duration delay) {
    simulation.schedule(
        delay,
        () -> {
          liveRestoreNanos = simulation.getNanoTime();
          liveRestore = startRestore("_live", null);
        });
  }

  /** Waits for the restore, whose tables the cluster's health includes. */
  void awaitLiveRestore() {
    if (liveRestore != null) {
      simulation.runUntil("the restore ends", Duration.ofMinutes(7), liveRestore::isDone);
    }
  }

  /** Waits until the newest cut has all of {@code events}' changes. */
  void awaitFinalCut(List<TransactionEvent> events) {
    List<StockChange> changes =
        events.stream().filter(StockChange.class::isInstance).map(StockChange.class::cast).toList();
    cluster.pollUntil(
        "history has published a cut with every change",
        () -> {
          StockCut cut = toEvent(openLog().readLatestCut());
          return changes.stream().allMatch(change -> TransactionRun.isInCut(change, cut));
        });
  }

  /** Returns all published cuts, the live restore, and possibly one as of a random time. */
  List<StockCut> listCuts() {
    List<StockCut> cuts = new ArrayList<>();
    CutLog log = openLog();
    log.listIds().forEach(id -> cuts.add(toEvent(log.findCut(id).orElseThrow())));
    if (liveRestore != null && !liveRestore.isCompletedExceptionally()) {
      cuts.add(toEvent(liveRestoreNanos, liveRestore.join()));
    }
    if (simulation.getRandom().nextInt(4) == 0) {
      long micros = simulation.getRandom().nextLong(startMicros, simulation.getTrueTimeMicros());
      try {
        cuts.add(
            toEvent(NO_START_NANOS, await(startRestore("_past", Timestamps.toInstant(micros)))));
      } catch (CompletionException e) {
        // Wrong clocks make times unreliable.
        if (!e.toString().contains("clocks")) {
          throw e;
        }
      }
    }
    return cuts;
  }

  private CompletableFuture<List<TableInfo>> startRestore(String suffix, @Nullable Instant asOf) {
    Map<String, String> sources = new LinkedHashMap<>();
    tables.forEach(table -> sources.put(table.name() + suffix, table.name()));
    // The faults may have left nodes draining, and those take no new replica.
    int replicaCount =
        asOf == null ? 0 : Math.min(tables.getFirst().replicaCount(), countActiveNodes());
    return admin.restoreTablesAsync(
        sources,
        new RestoreOptions(
            asOf, replicaCount, /* tieredOnly= */ false, /* skipsOldHistory= */ false));
  }

  private int countActiveNodes() {
    return (int)
        getMetadata().getMembers().stream()
            .filter(node -> node.state() == NodeState.ACTIVE)
            .count();
  }

  private ClusterMetadata getMetadata() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.findMetadata().stream())
        .max(Comparator.comparingLong(ClusterMetadata::version))
        .orElseThrow();
  }

  private CutLog openLog() {
    UUID clusterId = getMetadata().clusterId();
    return new CutLog(
        new BlobChecker(cluster, tables.getFirst()).getReader().getStore(), clusterId);
  }

  private StockCut toEvent(PublishedCut cut) {
    return createEvent(NO_START_NANOS, tables, head -> requireNonNull(cut.findEndOffsets(head)));
  }

  private StockCut toEvent(long startNanos, List<TableInfo> copies) {
    return createEvent(startNanos, copies, head -> head.tiered().offsets());
  }

  private StockCut createEvent(
      long startNanos, List<TableInfo> eventTables, Function<Head, long[]> getOffsets) {
    HistoryReader reader = new BlobChecker(cluster, tables.getFirst()).getReader();
    Map<Integer, Map<Integer, Long>> endOffsets = new TreeMap<>();
    for (TableInfo table : eventTables) {
      Head head = reader.openIndex(table).getHead();
      long[] offsets = getOffsets.apply(head);
      if (!head.tiered().contains(offsets)) {
        throw new PromiseViolation("P8: a published cut of '%s' is not tiered", table.name());
      }
      Map<Integer, Long> offsetsByBucket = new TreeMap<>();
      Arrays.stream(offsets).forEach(offset -> offsetsByBucket.put(offsetsByBucket.size(), offset));
      endOffsets.put(endOffsets.size(), offsetsByBucket);
    }
    return new StockCut(startNanos, endOffsets);
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a call for the cuts completes", SimulatedCluster.TIMEOUT, future);
  }
}
