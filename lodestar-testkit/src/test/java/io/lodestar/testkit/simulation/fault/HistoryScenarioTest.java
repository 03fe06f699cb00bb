package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.lodestar.client.Lodestar;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.catalog.LagCheck;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits, outages, compaction and restore under load. {@code -Dseed=N} varies the schedules. */
class HistoryScenarioTest {
  private static final long SEED = Long.getLong("seed", 1);
  static final Map<String, String> SETTINGS =
      Map.of(
          "wal.retained-size", "0",
          "tiering.interval", "500ms",
          "history.compaction-interval", "2s",
          "history.base-interval", "3s",
          "history.plan-lifetime", "2s");

  /** A blob request of the controller's leader, and so a step of a commit. */
  enum CommitStep {
    BEFORE_ACCEPTANCE(Operation.WRITE_RESPONSE, ".*/changelog/.*"),
    WRITING_METADATA(Operation.WRITE, ".*\\.index"),
    BEFORE_PUBLICATION(Operation.WRITE_RESPONSE, ".*\\.head"),
    BEFORE_MARKER(Operation.WRITE, ".*/commits/.*"),
    AFTER_MARKER(Operation.WRITE_RESPONSE, ".*/commits/.*"),
    COLLECTING(Operation.DELETE, ".*");

    private final Operation operation;
    private final String locationPattern;

    CommitStep(Operation operation, String locationPattern) {
      this.operation = operation;
      this.locationPattern = locationPattern;
    }
  }

  private Scenario scenario;

  @Test
  void lagCheckDistinguishesStalledTieringFromIdleBuckets() {
    scenario = new Scenario(SEED);
    scenario.stopLoad();
    scenario.runMillis(8000);
    scenario.cluster.getBlobs().setFaultInjector((operation, _) -> operation == Operation.WRITE);
    scenario.measureWrite();
    scenario.runMillis(295_000);
    scenario.await(verifyLag());

    scenario.runMillis(10_000);
    assertThatThrownBy(() -> scenario.await(verifyLag()))
        .hasMessageContaining("has untiered changes");
  }

  @ParameterizedTest
  @EnumSource
  void controllerLeaderDiesAtCommitStep(CommitStep step) {
    startScenario(3, Map.of());
    // The later kills fall within the replication of the step's controller entry.
    for (long delayMicros : new long[] {0, 300, 1500}) {
      List<SimulatedNode> killed = new ArrayList<>();
      setFault(
          (operation, location) -> {
            if (operation != step.operation || !location.matches(step.locationPattern)) {
              return false;
            }
            setFault(MemoryFileIO.FaultInjector.NONE);
            SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
            scenario.simulation.schedule(
                Duration.ofNanos(delayMicros * 1000),
                () -> {
                  leader.cutPower(true);
                  killed.add(leader);
                });
            return delayMicros == 0;
          });
      scenario.cluster.pollUntil("the leader is killed " + step, () -> !killed.isEmpty());
      awaitCommits(3);
      assertMarkersAreConsecutive();
      killed.getFirst().start();
      scenario.cluster.awaitHealthy();
    }
    verifyScenario();
  }

  @Test
  void formerLeaderOffersChangesThatItsSuccessorTiered() {
    // A long lifetime keeps the fence from refusing the file first.
    startScenario(3, Map.of("history.plan-lifetime", "1h", "history.compaction-interval", "1h"));
    List<SimulatedProcess> paused = new ArrayList<>();
    List<String> staleFiles = new ArrayList<>();
    setFault(
        (operation, location) -> {
          if (paused.isEmpty()
              && operation == Operation.WRITE_RESPONSE
              && location.contains("/changelog/")) {
            staleFiles.add(location.substring(location.indexOf("changelog/")));
            paused.add(scenario.simulation.getCurrentProcess());
            paused.getFirst().pause();
          }
          return false;
        });
    scenario.cluster.pollUntil("a node is paused after its upload", () -> !paused.isEmpty());
    scenario.runMillis(5000);
    paused.getFirst().resume();
    awaitCommits(10);
    verifyScenario();

    RangeIndex index = openReader().openIndex(scenario.workload.getTable());
    assertThat(index.getHead().segments())
        .flatMap(segment -> index.getStore().readIndex(segment).getFileNames())
        .doesNotContainAnyElementsOf(staleFiles);
  }

  @Test
  void responsesOfUploadsAndCommitsAreLost() {
    startScenario(3, Map.of());
    RandomGenerator random = scenario.simulation.getRandom().split();
    setFault((operation, _) -> operation == Operation.WRITE_RESPONSE && random.nextInt(8) == 0);
    for (int round = 0; round < 60; round++) {
      scenario.runMillis(random.nextInt(400));
      scenario
          .cluster
          .findLeader(GroupIds.CONTROLLER)
          .ifPresent(leader -> scenario.network.resetConnections(leader.getHostName(), 0.3));
    }
    awaitCommits(3);
    verifyScenario();
  }

  @Test
  void blobOutageRefusesWritesAndLosesNothing() {
    startScenario(3, Map.of("wal.max-size", "512KiB"));
    setFault((_, _) -> true);
    var large =
        new io.lodestar.testkit.simulation.check.Operation(
            Kind.UPSERT, Scenario.KEY, 1, "x".repeat(10_000));
    int appliedCount = -1;
    CompletableFuture<WriteRecord> write;
    do {
      assertThat(++appliedCount).isLessThan(100);
      write = scenario.client.write(large);
      scenario.runMillis(200);
    } while (write.isDone());
    scenario.runMillis(10_000);
    assertThat(appliedCount).isPositive();
    assertThat(write).isNotDone();
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(1);

    setFault(MemoryFileIO.FaultInjector.NONE);
    assertThat(scenario.await(write).outcome()).isEqualTo(WriteRecord.Outcome.APPLIED);
    verifyScenario();
  }

  @Test
  void coldReadsSurviveFailedRequests() {
    startScenario(3, Map.of());
    awaitCommits(10);
    var failureCount = new AtomicInteger();
    RandomGenerator random = scenario.simulation.getRandom().split();
    setFault(
        (operation, location) ->
            operation == Operation.READ
                && location.endsWith(".parquet")
                && random.nextInt(10) == 0
                && failureCount.incrementAndGet() > 0);
    for (int round = 0; round < 10; round++) {
      scenario.workload.addReader(scenario.client, true);
      scenario.runMillis(500);
    }
    assertThat(failureCount).hasPositiveValue();
    verifyScenario();
  }

  /** A short pause delays the commit. After a long one the task has moved to another node. */
  @ParameterizedTest
  @ValueSource(longs = {900, 15_000})
  void compactionPausesBeforeItsCommit(long pauseMillis) {
    startScenario(4, Map.of("history.file-size", "16KiB"));
    SimulatedProcess paused = pauseCompaction(scenario.cluster, () -> true);
    for (long elapsed = 0; elapsed < pauseMillis; elapsed += 300) {
      scenario.workload.scanRandomHistory();
      scenario.runMillis(300);
    }
    paused.resume();
    for (int round = 0; round < 30; round++) {
      scenario.workload.scanRandomHistory();
      scenario.runMillis(300);
    }
    assertThat(openReader().openIndex(scenario.workload.getTable()).getHead().segments())
        .anyMatch(Segment::compacted);
    assertThat(scenario.workload.getHistory().countScans()).isGreaterThan(10);
    verifyScenario();
  }

  /** Expiry must not drop the segments that the compaction is about to replace. */
  @Test
  void expirySkipsTheSegmentsOfRunningCompaction() {
    var simulation = new Simulation(SEED);
    var cluster = new SimulatedCluster(simulation, 4, SETTINGS);
    var workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    TableInfo table = workload.getTable();
    workload.await("the retention is set", setShortRetention(workload));
    writePeriodically(simulation, workload.addClient(SimulatedCluster.TIMEOUT));
    Supplier<Head> head =
        () -> new BlobChecker(cluster, table).getReader().openIndex(table).getHead();
    SimulatedProcess controller =
        cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().getProcess();

    for (int round = 0; round < 5; round++) {
      SimulatedProcess paused =
          pauseCompaction(cluster, () -> !controller.equals(simulation.getCurrentProcess()));
      long offset = head.get().earliestOffsets()[0];
      Compaction compaction = head.get().compactions().getFirst();
      // After a longer pause the task would move to another node.
      simulation.runFor(Duration.ofMillis(1800));

      assertThat(head.get().segments()).containsSequence(compaction.segments());
      paused.resume();
      cluster.pollUntil("changes expire", () -> head.get().earliestOffsets()[0] > offset);
      cluster.pollUntil(
          "the compaction ends", () -> !head.get().compactions().contains(compaction));
    }
  }

  @Test
  void compactionKeepsItsFinishedFilesThroughElection() {
    startScenario(3, Map.of("history.file-size", "4KiB", "history.plan-lifetime", "1h"));
    TableInfo table = scenario.workload.getTable();
    List<String> results = new ArrayList<>();
    List<SimulatedNode> killed = new ArrayList<>();
    setFault(
        (operation, location) -> {
          if (operation == Operation.WRITE_RESPONSE
              && location.endsWith(".result")
              && killed.isEmpty()) {
            results.add(location.substring(location.indexOf("metadata/")));
            killed.add(scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow());
            scenario.simulation.schedule(Duration.ZERO, () -> killed.getFirst().cutPower(true));
          }
          return false;
        });
    scenario.cluster.pollUntil("the leader is killed after a task", () -> !killed.isEmpty());
    RangeIndex before = openReader().openIndex(table);
    Compaction compaction = before.getHead().compactions().getFirst();
    MaintenanceTask.Result finished =
        before.getStore().readDocument(results.getFirst(), MaintenanceTask.Result.class);
    scenario.cluster.pollUntil(
        "the compaction ends",
        () -> !openReader().openIndex(table).getHead().compactions().contains(compaction));

    RangeIndex after = openReader().openIndex(table);
    assertThat(after.getStore().readIndex(after.getHead().segments().getFirst()).getFileNames())
        .hasSizeGreaterThan(1)
        .contains(finished.files().getFirst().name());
    killed.getFirst().start();
    verifyScenario();
  }

  @Test
  void tableIsRestoredAfterEveryNodeIsLost() {
    startScenario(3, Map.of());
    awaitCommits(20);
    verifyScenario();
    TableInfo original = scenario.workload.getTable();

    var simulation = new Simulation(SEED + 1);
    var cluster = new SimulatedCluster(simulation, 3, SETTINGS);
    cluster.getBlobs().getObjects().putAll(scenario.cluster.getBlobs().getObjects());
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    TableInfo restored =
        simulation.await(
            "the table is restored",
            SimulatedCluster.TIMEOUT,
            client
                .getAdmin()
                .restoreTableAsync(
                    original.name(),
                    original.name(),
                    new RestoreOptions(
                        null, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false)));
    Table table =
        simulation.await(
            "it opens", SimulatedCluster.TIMEOUT, client.openTableAsync(original.name()));

    assertThat(restored.uuid()).isNotEqualTo(original.uuid());
    for (ItemChange change : scenario.workload.getHistory().findLastChanges().values()) {
      Row key = Row.of("shop", change.key().shop()).withValue("item", change.key().item());
      Optional<StoredRow> row =
          simulation.await("a lookup ends", SimulatedCluster.TIMEOUT, table.lookupRowAsync(key));
      assertThat(row.map(stored -> List.of(stored.version(), stored.row().getValue("write_id"))))
          .isEqualTo(
              Optional.ofNullable(change.after())
                  .map(item -> List.of(change.offset(), item.writeId())));
    }
  }

  /** Pauses the next process that has uploaded a compacted file while it {@code isEligible}. */
  private static SimulatedProcess pauseCompaction(
      SimulatedCluster cluster, BooleanSupplier isEligible) {
    Simulation simulation = cluster.getSimulation();
    List<SimulatedProcess> paused = new ArrayList<>();
    var lastReadNanos = new AtomicLong();
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              // Only a compaction reads changelog files and writes one at the same instant.
              long now = simulation.getNanoTime();
              boolean isChangelog = location.contains("/changelog/");
              if (isChangelog && operation == Operation.READ) {
                lastReadNanos.set(now);
              } else if (isChangelog
                  && operation == Operation.WRITE_RESPONSE
                  && lastReadNanos.get() == now
                  && paused.isEmpty()
                  && isEligible.getAsBoolean()) {
                paused.add(simulation.getCurrentProcess());
                paused.getFirst().pause();
              }
              return false;
            });
    cluster.pollUntil("a compaction is paused", () -> !paused.isEmpty());
    return paused.getFirst();
  }

  private static void writePeriodically(Simulation simulation, RecordingClient client) {
    client.write(Scenario.addStock(1));
    simulation.schedule(Duration.ofMillis(50), () -> writePeriodically(simulation, client));
  }

  private void startScenario(int nodeCount, Map<String, String> overrides) {
    Map<String, String> settings = new TreeMap<>(SETTINGS);
    settings.putAll(overrides);
    scenario = new Scenario(SEED, nodeCount, settings);
    checkBlobsPeriodically();
  }

  private void checkBlobsPeriodically() {
    new BlobChecker(scenario.cluster, scenario.workload.getTable()).checkHistory();
    scenario.simulation.schedule(Duration.ofMillis(200), this::checkBlobsPeriodically);
  }

  private void setFault(MemoryFileIO.FaultInjector fault) {
    scenario.cluster.getBlobs().setFaultInjector(fault);
  }

  private CompletableFuture<Void> verifyLag() {
    return LagCheck.verifyLag(
        getContext(scenario.client.getTable()),
        openReader().openIndex(scenario.workload.getTable()).getHead().tiered(),
        Duration.ofSeconds(30),
        getContext(scenario.client.getTable()).getClient().getLoop().getCurrentTimeMicros());
  }

  private HistoryReader openReader() {
    return new BlobChecker(scenario.cluster, scenario.workload.getTable()).getReader();
  }

  private void awaitCommits(int count) {
    TableInfo table = scenario.workload.getTable();
    long sequence = openReader().openIndex(table).getHead().sequence() + count;
    scenario.cluster.pollUntil(
        "commit " + sequence + " has a marker",
        () -> openReader().openIndex(table).getHead().sequence() >= sequence);
  }

  private void assertMarkersAreConsecutive() {
    TableStore store = openReader().getStore().getTable(scenario.workload.getTable().uuid());
    List<Long> sequences =
        Streams.stream(store.listAll())
            .filter(name -> name.startsWith(ObjectNames.MARKER_DIRECTORY))
            .map(ObjectNames::parseStamp)
            .toList();
    assertThat(sequences).hasSize((int) (sequences.getLast() - sequences.getFirst() + 1));
  }

  private void verifyScenario() {
    setFault(MemoryFileIO.FaultInjector.NONE);
    scenario.verify();
  }

  /** Skips the client's check that no existing history expires. */
  static CompletableFuture<TableInfo> setShortRetention(Workload workload) {
    TableInfo table = workload.getTable();
    return getContext(workload.getAdminClient())
        .callMutation(
            AdminRpcs.SET_TABLE_OPTIONS,
            id ->
                new AdminRpcs.SetTableOptions(
                    id, table.name(), table.uuid(), Long.MAX_VALUE, Map.of("retention", "2s")));
  }
}
