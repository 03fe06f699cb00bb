package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes reboot on backups of their disks, after later changes were tiered. */
class LogBehindHistoryScenarioTest {
  private static final int TIERED_WRITE_COUNT = 5;
  private static final String WARNING = "A log conflicts with history";

  /** The positions before and after the first change that history lacks, and at history's end. */
  private record Divergence(TablePosition common, TablePosition diverged, TablePosition history) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void writeWaitsUntilTheOperatorStartsAnEpochAtTheEndOfHistory(int nodeCount) {
    Scenario scenario = createScenario(nodeCount);
    long historyEndOffset = tierWritesAndRestoreDisks(scenario).getOffset(0);

    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<WriteRecord> write = addClient(scenario).write(Scenario.addStock(1));
    scenario.runMillis(15_000);

    assertThat(write).isNotDone();
    scenario.waitForStatusText(WARNING);
    acceptLoss(scenario);
    scenario.await(write);
    assertContinuesFromHistory(scenario, historyEndOffset);
    assertEpochStart(scenario, historyEndOffset);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 8})
  void writesDuringBlobOutageAreNeitherTieredNorCountedAsTiered(int writeCount) {
    Scenario scenario = createScenario(3);
    TablePosition common = findEnd(scenario);
    TablePosition history = tierWritesAndRestoreDisks(scenario);
    long historyEndOffset = history.getOffset(0);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.confirmRebootedDisks();
    TablePosition diverged = writeDivergedChanges(scenario, writeCount);

    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.runMillis(40_000);

    assertThat(listReplicas(scenario))
        .allSatisfy(
            bucket ->
                assertThat(bucket.getChangelog().getTieredOffset())
                    .isLessThanOrEqualTo(historyEndOffset - TIERED_WRITE_COUNT));
    scenario.waitForStatusText(WARNING);
    acceptLoss(scenario);
    assertContinuesFromHistory(scenario, historyEndOffset);
    assertOnlyDivergedPositionIsRefused(scenario, new Divergence(common, diverged, history));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void forcedConfirmationOfCurrentDisksKeepsUntieredWrites(int nodeCount) {
    Scenario scenario = createScenario(nodeCount);
    waitUntilTiered(scenario);
    scenario.measureWrite();
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.awaitLeader();

    acceptLoss(scenario);

    scenario.verify();
    assertThat(listReplicas(scenario)).allMatch(bucket -> bucket.getEpoch().number() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupsServeNothingDuringBlobOutage(boolean restartsAgain) {
    Scenario scenario = createScenario(3);
    long historyEndOffset = tierWritesAndRestoreDisks(scenario).getOffset(0);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    if (restartsAgain) {
      scenario.awaitLeader();
      scenario.runMillis(1000);
      scenario.cluster.getNodes().forEach(SimulatedNode::kill);
      scenario.cluster.getNodes().forEach(SimulatedNode::start);
    }

    CompletableFuture<WriteRecord> write = addClient(scenario).write(Scenario.addStock(1));
    var lookup = addClient(scenario).lookup(Scenario.KEY);
    scenario.runMillis(20_000);

    assertThat(write).as("the write").isNotDone();
    assertThat(lookup).as("the lookup").isNotDone();
    scenario.waitForStatusText("A majority has rebooted");
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.waitForStatusText(WARNING);
    acceptLoss(scenario);
    assertThat(scenario.await(write).offset()).isGreaterThanOrEqualTo(historyEndOffset);
  }

  @Test
  void rebootedOriginalsServeOnceHistoryIsReadable() {
    Scenario scenario = createScenario(3);
    scenario.measureWrite();
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.cluster.getNodes().forEach(node -> node.cutPower(/* keepsWitness= */ false));
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.waitForStatusText("A majority has rebooted");

    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);

    assertThat(scenario.readStock(scenario.client)).isEqualTo(1);
    scenario.runMillis(5000);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.awaitLeader().kill();
    assertThat(scenario.measureWrite()).as("a later failover").isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void newReplicaOfAConflictingBucketDoesNotServe() {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    // A log without changes has nothing to tier.
    List<MemoryDisk> backups = copyDisks(cluster);
    var scenario = new Scenario(cluster, workload);
    scenario.stopLoad();
    tierWritesAndRestoreDisks(scenario, backups);
    SimulatedNode wiped = cluster.getNodes().getLast();
    wiped.replaceDisk(new MemoryDisk());
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.waitForStatusText(WARNING);
    scenario.makeLeader(wiped);
    scenario.runMillis(5000);

    var lookup = addClient(scenario).lookup(Scenario.KEY);
    CompletableFuture<WriteRecord> write = addClient(scenario).write(Scenario.addStock(0));
    scenario.runMillis(5000);

    assertThat(lookup).as("the lookup on the new leader").isNotDone();
    assertThat(write).isNotDone();
    scenario.waitForStatusText(WARNING);
    acceptLoss(scenario);
    assertThat(scenario.await(write).outcome()).isEqualTo(WriteRecord.Outcome.APPLIED);
    assertThat(scenario.readStock(addClient(scenario))).isEqualTo(TIERED_WRITE_COUNT);
  }

  @Test
  void newReplicaThatLeadsBeforeItsFirstComparisonTakesNoWrite() {
    Scenario scenario = createScenario(3);
    tierWritesAndRestoreDisks(scenario);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::start);
    scenario.waitForStatusText(WARNING);
    List<CompletableFuture<WriteRecord>> writes = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      writes.add(addClient(scenario).write(Scenario.addStock(1)));
      scenario.runMillis(7);
    }
    SimulatedNode wiped = scenario.listFollowers().getLast();
    SimulatedNode leader = scenario.awaitLeader();
    wiped.replaceDisk(new MemoryDisk());
    wiped.start();

    scenario.simulation.runUntil(
        "the new replica leads",
        SimulatedCluster.TIMEOUT,
        () -> {
          if (wiped.hasIndex(scenario.groupId) && !scenario.getReplica(wiped).isRecovering()) {
            scenario.getReplica(leader).transferLeadership(wiped.getId());
          }
          return wiped.listBuckets().stream().anyMatch(Bucket::isLeader);
        });
    assertThat(wiped.listBuckets().getFirst().getHistoryGuard().hasConflict())
        .as("the conflict is known at the election")
        .isFalse();
    scenario.runMillis(3000);

    assertThat(writes).as("the writes").noneMatch(CompletableFuture::isDone);
  }

  @Test
  void positionAfterADiscardedChangeIsRefused() {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeDuringBlobOutage(scenario);
    acceptLoss(scenario);
    scenario.await(addClient(scenario).write(Scenario.addStock(1)));

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void forcedEpochRefusesPositionAfterChangeThatPrecedesHistory(int writeCount) {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeBeforeLastChangeOfHistory(scenario, writeCount);

    acceptLoss(scenario);
    scenario.await(addClient(scenario).write(Scenario.addStock(1)));

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  @Test
  void declaredLossRefusesPositionAfterDivergedChange() {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeDuringBlobOutage(scenario);
    SimulatedNode leader = scenario.awaitLeader();
    leader.destroy();

    scenario.declareLost(leader);
    scenario.await(addClient(scenario).write(Scenario.addStock(1)));

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  @Test
  void restartedSurvivorRefusesPositionAfterDivergedChange() {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeDuringBlobOutage(scenario);
    SimulatedNode survivor = scenario.awaitLeader();
    survivor.kill();

    recoverFromSurvivor(scenario, survivor);

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  @Test
  void restartedSurvivorRefusesPositionAfterChangeThatPrecedesHistory() {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeBeforeLastChangeOfHistory(scenario, 2);
    SimulatedNode survivor = scenario.awaitLeader();
    survivor.kill();

    recoverFromSurvivor(scenario, survivor);

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  @Test
  void onlyReturnedDiskRefusesPositionAfterChangeThatPrecedesHistory() {
    assertOnlyReturnedDiskRefusesPosition(/* keepsWitness= */ false);
  }

  @Test
  void onlyReturnedMachineRefusesPositionAfterChangeThatPrecedesHistory() {
    assertOnlyReturnedDiskRefusesPosition(/* keepsWitness= */ true);
  }

  @Test
  void drainDelaysNoWriteDuringBlobOutageAfterControllerRestart() {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of("tiering.interval", "60s"));
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 1));
    scenario.stopLoad();
    SimulatedNode drained = scenario.awaitLeader();
    cluster.addNode();
    cluster.awaitHealthy();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    SimulatedNode controller = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    controller.kill();
    controller.start();
    scenario.runMillis(10_000);
    scenario.measureWrite();

    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), drained.getId(), false, Long.MAX_VALUE);
    scenario.await(
        getContext(scenario.workload.getAdminClient()).call(AdminRpcs.DRAIN_NODE, drain));
    List<Duration> latencies = new ArrayList<>();
    while (drained.hasIndex(scenario.groupId)) {
      assertThat(latencies).as("the writes before the replica moves").hasSizeLessThan(2000);
      latencies.add(scenario.measureWrite());
      scenario.runMillis(10);
    }

    assertThat(Collections.max(latencies))
        .as("the longest write during the drain")
        .isLessThan(Duration.ofMillis(250));
  }

  @Test
  void uncommittedChangeOfASurvivorRefusesNoPositionOfHistory() {
    Scenario scenario = createScenario(3);
    SimulatedNode survivor = scenario.awaitLeader();
    List<SimulatedNode> others = scenario.listFollowers();
    RecordingClient client = addClient(scenario);
    scenario.await(client.write(Scenario.addStock(1)));
    others.forEach(SimulatedNode::kill);
    long lastIndex = scenario.getReplica(survivor).getLastIndex();
    var unused = client.write(Scenario.addStock(100));
    scenario.runMillis(200);
    assertThat(scenario.getReplica(survivor).getLastIndex()).isGreaterThan(lastIndex);
    survivor.kill();
    scenario.workload.discardClients();
    others.forEach(SimulatedNode::start);
    for (int count = 0; count < TIERED_WRITE_COUNT; count++) {
      scenario.await(addClient(scenario).write(Scenario.addStock(1)));
    }
    waitUntilTiered(scenario);
    TablePosition history = findEnd(scenario);

    recoverFromSurvivor(scenario, survivor);

    assertEpochStart(scenario, history.getOffset(0));
    assertThat(readChange(scenario, history)).isNotNull();
  }

  @Test
  void lateUncommittedChangeOfARunningSurvivorRefusesNoPositionOfHistory() {
    assertPausedSurvivorRefusesNoPosition(/* restarts= */ false);
  }

  @Test
  void lateUncommittedChangeOfAPausedSurvivorRefusesNoPositionOfHistory() {
    assertPausedSurvivorRefusesNoPosition(/* restarts= */ true);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void survivorThatMissedForcedEpochsDoesNotReuseTheirNumbers(int forcedEpochCount) {
    Scenario scenario = createScenario(3);
    SimulatedNode survivor = scenario.cluster.getNodes().getLast();
    MemoryDisk outdatedDisk = survivor.getDisk().copy();
    for (int count = 0; count < forcedEpochCount; count++) {
      tierWritesAndRestoreDisks(scenario);
      scenario.cluster.getNodes().forEach(SimulatedNode::start);
      scenario.waitForStatusText(WARNING);
      acceptLoss(scenario);
      scenario.await(addClient(scenario).write(Scenario.addStock(1)));
      waitUntilTiered(scenario);
    }
    TablePosition tiered = findEnd(scenario);
    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    TablePosition lost = writeDivergedChanges(scenario, 1);
    survivor.cutPower(/* keepsWitness= */ false);
    survivor.replaceDisk(outdatedDisk);

    recoverFromSurvivor(scenario, survivor);
    scenario.await(addClient(scenario).write(Scenario.addStock(1)));

    assertThat(readChange(scenario, lost)).as("the change after a lost one").isNull();
    assertThat(readChange(scenario, tiered)).isNotNull();
  }

  @Test
  void conflictingBucketStreamsNoChangeThatHistoryLacks() {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeDuringBlobOutage(scenario);

    assertThat(readChange(scenario, divergence.common()))
        .as("the change that conflicts with history")
        .isNull();
    var finder = new OffsetFinder(getContext(addClient(scenario).getTable()));
    CompletableFuture<TablePosition> scanEnd = finder.findEndOffsets(List.of(0));
    scenario.runMillis(5000);
    assertThat(scanEnd).as("the end offsets of a scan").isNotDone();
  }

  @Test
  void conflictingTableCanBeDropped() {
    Scenario scenario = createScenario(3);
    divergeDuringBlobOutage(scenario);

    scenario.await(
        scenario
            .workload
            .getAdminClient()
            .getAdmin()
            .dropTableAsync(scenario.workload.getTable().name()));

    assertThat(listReplicas(scenario))
        .allMatch(bucket -> !bucket.isLeader() || bucket.isDropCommitted());
  }

  @Test
  void divergenceSurvivesElectionsDuringTheEpochsStartAndARestart() {
    Scenario scenario = createScenario(3);
    Divergence divergence = divergeDuringBlobOutage(scenario);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    acceptLoss(scenario);
    scenario.runMillis(3000);
    assertThat(listReplicas(scenario)).allMatch(Bucket::isAwaitingEpoch);
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.await(addClient(scenario).write(Scenario.addStock(1)));

    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.await(addClient(scenario).write(Scenario.addStock(1)));

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  private static void assertPausedSurvivorRefusesNoPosition(boolean restarts) {
    Scenario scenario = createScenario(3);
    SimulatedNode survivor = scenario.awaitLeader();
    RecordingClient client = addClient(scenario);
    scenario.await(client.write(Scenario.addStock(1)));
    TablePosition beforePause = findEnd(scenario);
    long lastIndex = scenario.getReplica(survivor).getLastIndex();
    scenario.cluster.partitionFromNodes(survivor);
    survivor.getProcess().pause();
    scenario.await(client.write(Scenario.addStock(100)));
    for (int count = 0; count < TIERED_WRITE_COUNT; count++) {
      scenario.await(client.write(Scenario.addStock(1)));
    }
    scenario.runMillis(3000);
    survivor.getProcess().resume();
    scenario.runMillis(200);
    assertThat(scenario.getReplica(survivor).getLastIndex()).isGreaterThan(lastIndex);
    scenario.workload.discardClients();
    Bucket successor = scenario.awaitLeader().listBuckets().getFirst();
    long historyEndOffset = successor.getEndOffset();
    scenario.cluster.pollUntil(
        "the successor's changes are tiered",
        () -> successor.getChangelog().getTieredOffset() == historyEndOffset);
    TablePosition history = findEnd(scenario);
    if (restarts) {
      survivor.kill();
    }

    recoverFromSurvivor(scenario, survivor);

    assertEpochStart(scenario, historyEndOffset);
    assertThat(readChange(scenario, beforePause)).isNotNull();
    assertThat(readChange(scenario, history)).isNotNull();
  }

  /** With {@code keepsWitness}, the backups run on other machines, and the survivor's stays up. */
  private static void assertOnlyReturnedDiskRefusesPosition(boolean keepsWitness) {
    Scenario scenario = createScenario(3);
    scenario.workload.discardClients();
    SimulatedNode survivor = scenario.awaitLeader();
    SimulatedNode formerMachine = new SimulatedCluster(new Simulation(2), 1, Map.of()).getNode(1);
    formerMachine.shareWitnessDisk(survivor);
    Divergence divergence = restoreDisksThatPrecedeHistory(scenario, 2);
    if (keepsWitness) {
      survivor.shareWitnessDisk(formerMachine);
    }

    recoverFromSurvivor(scenario, survivor);

    assertOnlyDivergedPositionIsRefused(scenario, divergence);
  }

  /** Returns once the conflict is reported. */
  @CanIgnoreReturnValue
  private static Divergence divergeDuringBlobOutage(Scenario scenario) {
    TablePosition common = findEnd(scenario);
    TablePosition history = tierWritesAndRestoreDisks(scenario);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.confirmRebootedDisks();
    TablePosition diverged = writeDivergedChanges(scenario, 1);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.waitForStatusText(WARNING);
    return new Divergence(common, diverged, history);
  }

  /** Returns once the conflict is reported. */
  private static Divergence divergeBeforeLastChangeOfHistory(Scenario scenario, int writeCount) {
    Divergence divergence = restoreDisksThatPrecedeHistory(scenario, writeCount);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.waitForStatusText(WARNING);
    return divergence;
  }

  /** The disks have {@code writeCount} changes that history lacks. The nodes are down. */
  private static Divergence restoreDisksThatPrecedeHistory(Scenario scenario, int writeCount) {
    TablePosition common = findEnd(scenario);
    scenario.workload.discardClients();
    List<MemoryDisk> backups = copyDisks(scenario.cluster);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    TablePosition diverged = writeDivergedChanges(scenario, writeCount);
    List<MemoryDisk> divergedDisks = copyDisks(scenario.cluster);
    restoreDisks(scenario, backups);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    return new Divergence(common, diverged, tierWritesAndRestoreDisks(scenario, divergedDisks));
  }

  /** Returns the position after the first of them. */
  private static TablePosition writeDivergedChanges(Scenario scenario, int writeCount) {
    scenario.await(addClient(scenario).write(Scenario.addStock(100)));
    TablePosition first = findEnd(scenario);
    for (int count = 1; count < writeCount; count++) {
      scenario.await(addClient(scenario).write(Scenario.addStock(100)));
    }
    return first;
  }

  private static TablePosition findEnd(Scenario scenario) {
    return scenario.await(
        new OffsetFinder(getContext(addClient(scenario).getTable())).findEndOffsets(List.of(0)));
  }

  private static void assertOnlyDivergedPositionIsRefused(
      Scenario scenario, Divergence divergence) {
    assertThat(readChange(scenario, divergence.diverged()))
        .as("the change after a discarded one")
        .isNull();
    assertThat(readChange(scenario, divergence.diverged().withTerms(Map.of())))
        .as("the change after a discarded one, at a position without its term")
        .isNull();
    assertThat(readChange(scenario, divergence.common()))
        .as("the change after the last common one")
        .isNotNull();
    assertThat(readChange(scenario, divergence.history()))
        .as("the change after the end of history")
        .isNotNull();
  }

  /**
   * Declares all other nodes lost, starts {@code survivor} if it is down, and waits for a write.
   */
  private static void recoverFromSurvivor(Scenario scenario, SimulatedNode survivor) {
    List<SimulatedNode> victims =
        scenario.cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    victims.forEach(SimulatedNode::destroy);
    scenario.workload.discardClients();
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.network.heal();
    scenario.network.resetConnections(survivor.getHostName(), 1);
    if (!survivor.getProcess().isRunning()) {
      survivor.start();
    }
    victims.forEach(scenario::declareLost);
    scenario.runMillis(15_000);
    assertThat(scenario.await(addClient(scenario).write(Scenario.addStock(1))).outcome())
        .isEqualTo(WriteRecord.Outcome.APPLIED);
  }

  /** Checks where the replicas and history end the valid positions of epoch 0. */
  private static void assertEpochStart(Scenario scenario, long expectedOffset) {
    scenario.runMillis(1000);
    assertThat(listReplicas(scenario))
        .extracting(bucket -> bucket.getEpoch().commonEndOffset())
        .as("the start of the epoch")
        .containsOnly(expectedOffset);
    var table = HistoryRpcs.TableReference.of(scenario.workload.getTable());
    var history =
        scenario.await(
            getContext(scenario.workload.getAdminClient()).call(HistoryRpcs.GET_OFFSETS, table));
    assertThat(history.epochs().getCommonEndOffset(0, 0)).isEqualTo(expectedOffset);
  }

  /** Returns null if the stream is refused or waits. */
  private static @Nullable Change readChange(Scenario scenario, TablePosition position) {
    var options = StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(position));
    var opening = addClient(scenario).getTable().openStreamAsync(options);
    scenario.runMillis(5000);
    if (opening.state() != Future.State.SUCCESS) {
      return null;
    }
    try {
      return opening.join().nextChange(Duration.ZERO);
    } catch (LodestarException e) {
      return null;
    }
  }

  private static List<MemoryDisk> copyDisks(SimulatedCluster cluster) {
    return cluster.getNodes().stream().map(node -> node.getDisk().copy()).toList();
  }

  private static Scenario createScenario(int nodeCount) {
    var cluster = new SimulatedCluster(new Simulation(1), nodeCount, Map.of());
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, nodeCount));
    scenario.stopLoad();
    scenario.runMillis(1000);
    return scenario;
  }

  @CanIgnoreReturnValue
  private static TablePosition tierWritesAndRestoreDisks(Scenario scenario) {
    return tierWritesAndRestoreDisks(scenario, copyDisks(scenario.cluster));
  }

  /** Returns the end of history. The nodes are down. */
  @CanIgnoreReturnValue
  private static TablePosition tierWritesAndRestoreDisks(
      Scenario scenario, List<MemoryDisk> backups) {
    // Readers beyond the end of the backups would fail.
    scenario.workload.discardClients();
    for (int count = 0; count < TIERED_WRITE_COUNT; count++) {
      scenario.await(addClient(scenario).write(Scenario.addStock(1)));
    }
    waitUntilTiered(scenario);
    TablePosition end = findEnd(scenario);
    restoreDisks(scenario, backups);
    return end;
  }

  private static void restoreDisks(Scenario scenario, List<MemoryDisk> backups) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    for (SimulatedNode node : nodes) {
      node.cutPower(/* keepsWitness= */ false);
      node.replaceDisk(backups.get(nodes.indexOf(node)));
      scenario.network.resetConnections(node.getHostName(), 1);
    }
  }

  private static void acceptLoss(Scenario scenario) {
    scenario.cluster.getNodes().forEach(scenario::forceConfirmDisk);
  }

  private static void assertContinuesFromHistory(Scenario scenario, long historyEndOffset) {
    WriteRecord write = scenario.await(addClient(scenario).write(Scenario.addStock(1)));
    assertThat(write.outcome()).isEqualTo(WriteRecord.Outcome.APPLIED);
    assertThat(write.offset()).isGreaterThanOrEqualTo(historyEndOffset);
    waitUntilTiered(scenario);
    for (Bucket bucket : listReplicas(scenario)) {
      assertThat(bucket.getEpoch().number()).isEqualTo(1);
      assertThat(bucket.getEpoch().historyEndOffset()).isEqualTo(historyEndOffset);
    }
    assertThat(scenario.readStock(addClient(scenario)))
        .isEqualTo(TIERED_WRITE_COUNT + write.offset() + 1 - historyEndOffset);
  }

  private static void waitUntilTiered(Scenario scenario) {
    scenario.runMillis(1000);
    scenario.cluster.pollUntil(
        "every change is tiered",
        () ->
            listReplicas(scenario).stream()
                .allMatch(
                    bucket -> bucket.getChangelog().getTieredOffset() == bucket.getEndOffset()));
  }

  private static RecordingClient addClient(Scenario scenario) {
    return scenario.workload.addClient(SimulatedCluster.TIMEOUT);
  }

  private static List<Bucket> listReplicas(Scenario scenario) {
    return scenario.cluster.getNodes().stream()
        .flatMap(node -> node.listBuckets().stream())
        .toList();
  }
}
