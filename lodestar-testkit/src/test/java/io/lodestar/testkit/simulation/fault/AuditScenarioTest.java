package io.lodestar.testkit.simulation.fault;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.audit.AuditStatus;
import io.lodestar.server.audit.ContinuousAuditor;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.node.Node;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.cluster.AuditChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The continuous audit. {@link RandomRun} checks that faults raise no false alarm. */
class AuditScenarioTest {
  private static final Path AUDIT_FILE = Path.of("/data/shard-0/audit");

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void indexThatAloneDiffersIsRebuilt(boolean deletesRow, boolean isLeader) {
    var scenario = new Scenario(1, 3, Map.of("audit.interval", "2s"));
    new AuditChecker(scenario.cluster).verifyAndStop();
    SimulatedNode altered = isLeader ? scenario.awaitLeader() : scenario.listFollowers().getFirst();
    int bucket = alterRow(scenario, altered, deletesRow);
    scenario.cluster.pollUntil(
        "the difference is found", () -> getReplica(altered, bucket).isDifferent());
    assertThat(listReplicas(scenario)).filteredOn(AuditStatus.Replica::isDifferent).hasSize(1);

    scenario.cluster.pollUntil(
        "the replica agrees again", () -> !getReplica(altered, bucket).isDifferent());

    scenario.makeLeader(altered);
    assertThat(scenario.readStock(scenario.client)).isZero();
    new AuditChecker(scenario.cluster).verifyAndStop();
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void differenceIsOnlyReportedUnlessAllPeersAgree(boolean isPeerDown) {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "2s"));
    SimulatedNode altered = scenario.listFollowers().getFirst();
    SimulatedNode peer = scenario.listFollowers().getLast();
    int bucket = alterRow(scenario, altered, /* deletesRow= */ false);
    if (isPeerDown) {
      peer.kill();
    } else {
      var unused = alterRow(scenario, peer, /* deletesRow= */ false);
    }
    scenario.cluster.pollUntil(
        "the difference is found", () -> getReplica(altered, bucket).isDifferent());
    long agreementMicros = getReplica(altered, bucket).agreementMicros();

    scenario.runMillis(30_000);

    assertThat(getReplica(altered, bucket).isDifferent()).isTrue();
    assertThat(getReplica(altered, bucket).agreementMicros()).isEqualTo(agreementMicros);
    assertThat(getReplica(altered, bucket).ageMicros()).isGreaterThan(30_000_000);
  }

  @Test
  void restartKeepsResultsAndRepeatsNoFinishedStep() {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "30s"));
    SimulatedNode node = scenario.listFollowers().getFirst();
    int bucket = alterRow(scenario, node, /* deletesRow= */ false);
    scenario.cluster.pollUntil(
        "the difference is found", () -> getReplica(node, bucket).isDifferent());
    scenario.runMillis(11_000);
    List<Long> agreementTimes = listAgreementTimes(node);
    assertThat(agreementTimes).filteredOn(micros -> micros > 0).hasSize(2);

    node.cutPower(false);
    node.start();
    scenario.cluster.awaitHealthy();
    assertThat(getReplica(node, bucket).isDifferent()).isTrue();
    assertThat(listAgreementTimes(node)).isEqualTo(agreementTimes);

    // The altered row was never flushed.
    scenario.cluster.pollUntil(
        "the replica agrees again", () -> !getReplica(node, bucket).isDifferent());
  }

  @Test
  void auditsContinueAfterUnexpectedFailure() {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "2s"));
    Node node = scenario.listFollowers().getFirst().getNode();
    NodeContext context = node.findContext().orElseThrow();
    Shard shard = node.getShards().getFirst();
    var hasFailed = new AtomicBoolean();
    var failingContext =
        new NodeContext(
            context.self(),
            context.config(),
            context.environment(),
            context.memory(),
            context.diskScheduler(),
            context.controlLoop(),
            context.clock(),
            () -> {
              checkState(hasFailed.getAndSet(true), "injected failure");
              return context.metadata().get();
            },
            context.rpcServer(),
            context.rpcClient(),
            context.controller(),
            context.quotas());
    var history =
        new ColdHistory(
            node.findHistory().orElseThrow().getReader(), shard.getLoop(), shard.getLoop());
    var auditor = new ContinuousAuditor(failingContext, shard, history, new MemoryDisk());
    shard.getLoop().execute(auditor::start);
    scenario.cluster.pollUntil("a step fails", hasFailed::get);
    long failureMicros = scenario.simulation.getTrueTimeMicros();

    scenario.runMillis(30_000);

    assertThat(auditor.getStatus().replicas())
        .isNotEmpty()
        .allMatch(replica -> replica.agreementMicros() > failureMicros);
  }

  @Test
  void indexChecksumWaitsForTieringAcrossRestart() {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "10s"));
    SimulatedNode node = scenario.listFollowers().getFirst();
    node.kill();
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(each -> each.mountBlobs(new MemoryFileIO()));
    scenario.workload.writeToEveryBucket();
    node.start();
    scenario.runMillis(40_000);
    List<Long> oldTimes = listAgreementTimes(node);
    assertThat(getHashedBytes(node)).isPositive();
    assertThat(AuditChecker.listReplicas(node)).allMatch(replica -> replica.failureCount() == 0);

    long restartMicros = scenario.simulation.getTrueTimeMicros();
    node.cutPower(false);
    node.start();
    nodes.forEach(each -> each.mountBlobs(scenario.cluster.getBlobs()));
    scenario.cluster.awaitHealthy();
    scenario.simulation.runUntil(
        "a replica agrees",
        SimulatedCluster.TIMEOUT,
        () -> !listAgreementTimes(node).equals(oldTimes));
    assertThat(listAgreementTimes(node)).allMatch(micros -> micros < restartMicros);
  }

  @Test
  void replicasShareOneReadOfHistoryWithinTheRate() {
    Scenario scenario =
        createIdleScenario(
            Map.of("audit.interval", "60s", "audit.rate", "4KiB", "history.base-interval", "1s"));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    assertThat(listReplicas(scenario)).allMatch(replica -> replica.agreementMicros() == 0);
    // Restarts stagger the nodes, as the length of a round does in a large table.
    for (SimulatedNode node : nodes) {
      node.kill();
      node.start();
      scenario.runMillis(15_000);
    }
    scenario.cluster.pollUntil("the first node starts", () -> getHashedBytes(nodes.getFirst()) > 0);
    long startNanos = scenario.simulation.getNanoTime();
    waitUntilAll(scenario, nodes.getFirst(), replica -> replica.agreementMicros() > 0);
    double seconds = (scenario.simulation.getNanoTime() - startNanos) / 1e9;
    waitUntilAll(scenario, nodes.getLast(), replica -> replica.agreementMicros() > 0);

    long indexBytes = getHashedBytes(nodes.getLast());
    assertThat(getHashedBytes(nodes.get(1))).isEqualTo(indexBytes);
    assertThat(getHashedBytes(nodes.getFirst())).isEqualTo(2 * indexBytes);
    assertThat(seconds).isGreaterThan(1).isGreaterThan(indexBytes / 4096.0);
  }

  @Test
  void indexSnapshotDoesNotWaitForTheRateOfThePreviousComparison() {
    var scenario = new Scenario(1, 3, Map.of("audit.interval", "1s", "audit.rate", "4KiB"));
    scenario.stopLoad();
    IntStream.range(0, 500)
        .mapToObj(_ -> scenario.client.write(Scenario.addStock(1)))
        .toList()
        .forEach(scenario::await);
    scenario.runMillis(60_000);

    // At this rate, reading that bucket's history takes over 20 s, and any index under 2 s.
    for (int round = 0; round < 6; round++) {
      assertThat(collectAgreementAges(scenario)).allMatch(micros -> micros < 5_000_000);
    }
  }

  /** Waits until every replica has agreed again, and returns the ages of all new agreements. */
  private static List<Long> collectAgreementAges(Scenario scenario) {
    List<AuditStatus.Replica> previous = new ArrayList<>(listReplicas(scenario));
    Set<Integer> agreedIndexes = new HashSet<>();
    List<Long> ageMicros = new ArrayList<>();
    scenario.cluster.pollUntil(
        "every replica agrees again",
        () -> {
          List<AuditStatus.Replica> current = listReplicas(scenario);
          for (int index = 0; index < current.size(); index++) {
            AuditStatus.Replica replica = current.get(index);
            if (previous.set(index, replica).agreementMicros() != replica.agreementMicros()) {
              agreedIndexes.add(index);
              ageMicros.add(replica.ageMicros());
            }
          }
          return agreedIndexes.size() == previous.size();
        });
    return ageMicros;
  }

  @Test
  void unreadableHistoryIsFailureAndNoDifference() {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "2s"));
    Map<String, byte[]> objects = scenario.cluster.getBlobs().getObjects();
    Runnable flipBits =
        () ->
            objects.forEach(
                (location, bytes) -> {
                  if (location.endsWith(".parquet")) {
                    bytes[bytes.length - 10] ^= 1;
                  }
                });
    var checker = new AuditChecker(scenario.cluster);
    scenario.await(scenario.client.write(Scenario.addStock(1)));
    scenario.runMillis(3000);
    // The files would otherwise be repaired from the WAL.
    scenario
        .cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) ->
                operation == MemoryFileIO.Operation.WRITE && location.endsWith(".parquet"));
    flipBits.run();
    scenario.cluster.pollUntil(
        "a bucket fails repeatedly",
        () -> listReplicas(scenario).stream().anyMatch(replica -> replica.failureCount() >= 3));
    flipBits.run();
    scenario.cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    checker.verifyAndStop();
    assertThat(listReplicas(scenario)).allMatch(replica -> replica.failureCount() == 0);
  }

  @Test
  void agreementFromWrongClockDoesNotStarveItsReplica() {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "1s", "audit.rate", "2KiB"));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    long futureMicros = scenario.simulation.getTrueTimeMicros() + TimeUnit.DAYS.toMicros(1);
    nodes.forEach(node -> node.getHost().setClockOffset(Duration.ofDays(2)));
    waitUntilAll(scenario, nodes.getFirst(), replica -> replica.agreementMicros() > futureMicros);

    nodes.forEach(node -> node.getHost().setClockOffset(Duration.ZERO));
    waitUntilAll(scenario, nodes.getFirst(), replica -> replica.agreementMicros() < futureMicros);
  }

  @Test
  void damagedProgressIsDiscarded() throws IOException {
    Scenario scenario = createIdleScenario(Map.of("audit.interval", "2s"));
    SimulatedNode node = scenario.cluster.getNode(1);
    node.kill();
    byte[] bytes = node.getDisk().readFile(AUDIT_FILE);
    bytes[bytes.length / 2] ^= 1;
    node.getDisk().writeFileAtomically(AUDIT_FILE, bytes);
    node.start();
    scenario.cluster.pollUntil("the node has started", () -> !listAgreementTimes(node).isEmpty());
    assertThat(listAgreementTimes(node)).containsOnly(0L);
    new AuditChecker(scenario.cluster).verifyAndStop();
  }

  @Test
  void disabledAuditReadsNothing() {
    Scenario scenario =
        createIdleScenario(Map.of("audit.interval", "1s", "audit.enabled", "false"));
    assertThat(scenario.cluster.getNodes()).allMatch(node -> getHashedBytes(node) == 0);
  }

  private static Scenario createIdleScenario(Map<String, String> settings) {
    var scenario = new Scenario(1, 3, settings);
    scenario.stopLoad();
    IntStream.range(0, 100)
        .mapToObj(shop -> scenario.client.write(Scenario.setStock(new ItemKey(2000 + shop, 0), 1)))
        .toList()
        .forEach(scenario::await);
    scenario.runMillis(8000);
    return scenario;
  }

  /** Deletes or replaces the row of {@link Scenario#KEY} in one index, and returns its bucket. */
  private static int alterRow(Scenario scenario, SimulatedNode node, boolean deletesRow) {
    Bucket bucket =
        node.listBuckets().stream()
            .filter(each -> each.getGroupId() == scenario.groupId)
            .findFirst()
            .orElseThrow();
    Schema schema = bucket.getTable().schema();
    RowBuilder row =
        new RowBuilder(schema)
            .set("shop", Scenario.KEY.shop())
            .set("item", Scenario.KEY.item())
            .set("write_id", 0L)
            .set("stock", 7L);
    byte[] key = row.toKey();
    byte[] value = row.toValue();
    long hash = schema.hashBucketKey(key, 0, key.length);
    BucketIndex index = bucket.getReadyIndex();
    if (deletesRow) {
      index.delete(key, 0, key.length, hash);
    } else {
      index.put(key, 0, key.length, hash, value, 0, value.length, 0);
    }
    return bucket.getBucket();
  }

  private static void waitUntilAll(
      Scenario scenario, SimulatedNode node, Predicate<AuditStatus.Replica> condition) {
    scenario.cluster.pollUntil(
        "the replicas of " + node + " are audited",
        () -> AuditChecker.listReplicas(node).stream().allMatch(condition));
  }

  private static AuditStatus.Replica getReplica(SimulatedNode node, int bucket) {
    return AuditChecker.listReplicas(node).stream()
        .filter(replica -> replica.bucket() == bucket)
        .findFirst()
        .orElseThrow();
  }

  private static List<AuditStatus.Replica> listReplicas(Scenario scenario) {
    return scenario.cluster.getNodes().stream()
        .flatMap(node -> AuditChecker.listReplicas(node).stream())
        .toList();
  }

  private static List<Long> listAgreementTimes(SimulatedNode node) {
    return AuditChecker.listReplicas(node).stream()
        .map(AuditStatus.Replica::agreementMicros)
        .toList();
  }

  private static long getHashedBytes(SimulatedNode node) {
    return node.getNode().getAuditors().getFirst().getStatus().hashedBytes();
  }
}
