package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.audit.AuditRpcs;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changelog files are damaged, lost or collected while the hot logs may still have their changes.
 */
class DamagedChangelogScenarioTest {
  private Scenario scenario;
  private TableInfo table;
  private Map<String, byte[]> objects;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void auditReportsFilesBelowNewestBaseAndCausesTheirRepair(boolean deletes) {
    startScenario(Map.of("history.base-interval", "1s"));
    waitUntilIdle();
    List<String> expectedChanges = listChanges();
    Set<String> damaged = damageChangelogFiles(deletes);

    AuditRpcs.ViewReport history = runAudit().getLast();
    assertThat(history.status()).isEqualTo(AuditRpcs.Status.UNAVAILABLE);
    assertThat(damaged).anyMatch(history.error()::contains);

    waitUntilReplaced(damaged);
    assertThat(listChanges()).isEqualTo(expectedChanges);
    assertThat(runAudit()).allMatch(view -> view.status() == AuditRpcs.Status.EQUAL);
    scenario.verify();
  }

  @Test
  void clientReadCausesRepair() {
    startScenario(Map.of());
    waitUntilIdle();
    Set<String> damaged = damageChangelogFiles(/* deletes= */ true);
    scenario.workload.addReader(scenario.client, /* prefersHistory= */ true);

    waitUntilReplaced(damaged);
    scenario.verify();
  }

  @Test
  void compactionCausesRepair() {
    startScenario(Map.of("history.compaction-interval", "20s"));
    waitUntilIdle();
    List<String> expectedChanges = listChanges();

    waitUntilReplaced(damageChangelogFiles(/* deletes= */ true));
    assertThat(listChanges()).isEqualTo(expectedChanges);
    scenario.verify();
  }

  @Test
  void auditCausesRepairOfOlderBase() {
    startScenario(Map.of("history.base-interval", "1s", "history.base-min-changes", "1"));
    scenario.runMillis(4000);
    waitUntilIdle();
    RangeIndex index = new BlobChecker(scenario.cluster, table).getReader().openIndex(table);
    List<Base> bases =
        index
            .getStore()
            .readBasePage(index.getHead(), 0)
            .getBases(GroupIds.getBucket(scenario.groupId));
    assertThat(bases).hasSizeGreaterThan(1);
    String location = index.getStore().getLocation(bases.getFirst().files().getFirst().name());
    objects.remove(location);

    assertThat(runAudit()).allMatch(view -> view.status() == AuditRpcs.Status.EQUAL);
    waitUntilReplaced(Set.of(location));
  }

  @Test
  void auditContinuesAfterItsFilesAreCollected() {
    startScenario(
        Map.of(
            "wal.retained-size",
            "0",
            "history.compaction-interval",
            "25s",
            "history.plan-lifetime",
            "2s"));
    SimulatedNode auditor = scenario.awaitLeader();
    scenario.cluster.pollUntil(
        "the hot logs are cut",
        () ->
            auditor.listBuckets().stream()
                .allMatch(bucket -> bucket.getChangelog().getHotStartOffset() > 0));
    waitUntilIdle();
    Set<String> plannedFiles = listChangelogFiles();
    var isPaused = new AtomicBoolean();
    scenario
        .cluster
        .getBlobs()
        .setFaultInjector(
            (_, location) -> {
              if (plannedFiles.contains(location) && !isPaused.getAndSet(true)) {
                scenario.simulation.schedule(Duration.ZERO, auditor.getProcess()::pause);
              }
              return false;
            });

    CompletableFuture<AuditRpcs.BucketReport> audit = startAudit(auditor);
    scenario.cluster.pollUntil(
        "the files are collected", () -> Collections.disjoint(objects.keySet(), plannedFiles));
    assertThat(audit).isNotDone();
    auditor.getProcess().resume();

    assertThat(scenario.await(audit).views())
        .allMatch(view -> view.status() == AuditRpcs.Status.EQUAL);
  }

  @Test
  void lostManifestIsWrittenAgain() {
    startScenario(Map.of());
    waitUntilIdle();
    RangeIndex index = new BlobChecker(scenario.cluster, table).getReader().openIndex(table);
    objects.remove(
        index.getStore().getLocation(index.getHead().segments().getLast().manifest().name()));

    assertThat(auditAllBuckets()).isNotEmpty();
    scenario.runMillis(30_000);
    new BlobChecker(scenario.cluster, table).checkHistory();
  }

  @ParameterizedTest
  @ValueSource(strings = {".head", ".index", ".bases", ".manifest.avro"})
  void auditReportsLostMetadataThatIsCached(String suffix) {
    startScenario(Map.of("history.base-interval", "1s", "history.base-min-changes", "1"));
    waitUntilIdle();
    scenario.runMillis(10_000);
    assertThat(runAudit()).allMatch(view -> view.status() == AuditRpcs.Status.EQUAL);
    objects.keySet().removeIf(location -> location.endsWith(suffix));

    AuditRpcs.ViewReport history =
        scenario.await(startAudit(scenario.awaitLeader(), table.getGroupId(0))).views().getLast();
    assertThat(history.status()).isEqualTo(AuditRpcs.Status.UNAVAILABLE);
    assertThat(history.error()).contains(suffix);
  }

  @Test
  void auditReportsLostNewestMarker() {
    startScenario(Map.of());
    waitUntilIdle();
    scenario.workload.writeToEveryBucket();
    scenario.runMillis(5000);
    scenario
        .cluster
        .getBlobs()
        .setFaultInjector((operation, _) -> operation == MemoryFileIO.Operation.WRITE);
    objects.keySet().removeIf(location -> location.contains("/commits/"));

    assertThat(runAudit().getLast().error()).contains("commits");
  }

  @Test
  void auditReportsDamagedManifest() {
    startScenario(Map.of());
    waitUntilIdle();
    objects.replaceAll(
        (location, bytes) -> location.endsWith(".manifest.avro") ? new byte[bytes.length] : bytes);

    assertThat(
            scenario
                .await(startAudit(scenario.awaitLeader(), table.getGroupId(0)))
                .views()
                .getLast()
                .status())
        .isEqualTo(AuditRpcs.Status.UNAVAILABLE);
  }

  @Test
  void auditReportsDamagedBucketColumn() {
    startScenario(Map.of());
    waitUntilIdle();
    int bucketColumnPosition = 10;
    listChangelogFiles().forEach(location -> objects.get(location)[bucketColumnPosition] ^= 1);

    assertThat(runAudit().getLast().status()).isEqualTo(AuditRpcs.Status.UNAVAILABLE);
  }

  @Test
  void unrepairableFileDegradesTheStatus() {
    startScenario(Map.of("wal.retained-size", "256KiB"));
    Set<String> oldestFiles = listChangelogFiles();
    waitUntilHotLogsAreCut();
    waitUntilIdle();
    Map<String, byte[]> backup = Maps.toMap(oldestFiles, objects::get);
    objects.keySet().removeAll(oldestFiles);
    startAudit(scenario.awaitLeader());
    scenario.runMillis(30_000);

    assertThat(listChangelogFiles()).containsAnyElementsOf(oldestFiles);
    verifyDegradedUntilRestored(backup);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/bases/.*", "\\.bases"})
  void unrepairableBaseDegradesTheStatus(String suffixPattern) {
    startScenario(Map.of("history.base-interval", "1s", "history.plan-lifetime", "2s"));
    Admin admin = scenario.workload.getAdminClient().getAdmin();
    waitUntilIdle();
    scenario.await(
        admin.setTableOptionsAndExpireHistoryAsync(table.name(), Map.of("retention", "1s")));
    scenario.runMillis(30_000);
    Map<String, byte[]> backup =
        Map.copyOf(
            Maps.filterKeys(
                objects, location -> location.matches(".*(" + suffixPattern + "|\\.avro)")));
    objects.keySet().removeAll(backup.keySet());
    restartNodes();
    startAudit(scenario.awaitLeader());
    scenario.runMillis(30_000);

    verifyDegradedUntilRestored(backup);
  }

  @Test
  void repairOfBasePageKeepsBasesThatCannotBeRecomputed() {
    startScenario(Map.of("wal.retained-size", "256KiB", "history.base-interval", "1s"));
    Set<String> oldestFiles = listChangelogFiles();
    waitUntilHotLogsAreCut();
    waitUntilIdle();
    RangeIndex before = new BlobChecker(scenario.cluster, table).getReader().openIndex(table);
    int bucket = GroupIds.getBucket(scenario.groupId);
    Base newest = before.findBase(bucket, Long.MAX_VALUE);
    objects.keySet().removeAll(oldestFiles);
    objects.keySet().removeIf(location -> location.endsWith(".bases"));
    restartNodes();
    startAudit(scenario.awaitLeader());
    scenario.runMillis(30_000);

    RangeIndex after = new BlobChecker(scenario.cluster, table).getReader().openIndex(table);
    assertThat(after.findBase(bucket, Long.MAX_VALUE))
        .usingRecursiveComparison()
        .ignoringFields("clusterAgeMicros")
        .isEqualTo(newest);
  }

  @Test
  void longTieringIntervalKeepsTheLagBound() {
    startScenario(Map.of("tiering.interval", "3600s"));
    waitUntilIdle();
    scenario.workload.writeToEveryBucket();
    Set<String> oldFiles = Set.copyOf(objects.keySet());
    scenario.runMillis(300_000);

    assertThat(Sets.difference(objects.keySet(), oldFiles))
        .as("the files after five minutes")
        .anyMatch(location -> location.contains("/changelog/") && location.endsWith(".parquet"));
  }

  @Test
  void unrepairableFileCausesRepairOfLaterFiles() {
    startScenario(Map.of("wal.retained-size", "256KiB"));
    Set<String> oldestFiles = listChangelogFiles();
    waitUntilHotLogsAreCut();
    waitUntilIdle();
    Set<String> oldFiles = listChangelogFiles();
    scenario.workload.writeToEveryBucket();
    scenario.runMillis(5000);
    Set<String> recentFiles = Set.copyOf(Sets.difference(listChangelogFiles(), oldFiles));
    assertThat(recentFiles).isNotEmpty();
    objects.keySet().removeAll(recentFiles);
    objects.keySet().removeAll(oldestFiles);
    startAudit(scenario.awaitLeader());

    waitUntilReplaced(recentFiles);
    assertThat(listChangelogFiles()).containsAnyElementsOf(oldestFiles);
  }

  @Test
  void collectionCausesRepairOfCompactedFile() {
    startScenario(Map.of("history.compaction-interval", "30s", "history.plan-lifetime", "5s"));
    waitUntilIdle();
    List<String> expectedChanges = listChanges();

    waitUntilReplaced(deleteCompactedFiles());
    assertThat(listChanges()).isEqualTo(expectedChanges);
  }

  @Test
  void compactedFileIsRepairedFromItsInputs() {
    startScenario(
        Map.of(
            "history.compaction-interval",
            "30s",
            "history.plan-lifetime",
            "5s",
            "wal.retained-size",
            "0"));
    waitUntilHotLogsAreCut();
    waitUntilIdle();
    List<String> expectedChanges = listChanges();
    Set<String> lostFiles = deleteCompactedFiles();
    scenario.runMillis(30_000);

    assertThat(Sets.intersection(listChangelogFiles(), lostFiles))
        .as("lost files in the head")
        .isEmpty();
    assertThat(listChanges()).isEqualTo(expectedChanges);
  }

  @ParameterizedTest
  @CsvSource({
    "head,false,true",
    "head,true,false",
    "index,false,false",
    "index,true,true",
    "bases,false,true",
    "bases,true,false",
    "index|manifest.avro,true,true",
    "snapshot.avro|metadata.json,false,false",
    "manifest.avro,true,false",
    "commits/\\d+,true,false"
  })
  void metadataIsRepaired(String suffixPattern, boolean clearsCaches, boolean deletes) {
    startScenario(Map.of("history.base-interval", "1s"));
    waitUntilIdle();
    verifyRepair(location -> location.matches(".*(" + suffixPattern + ")"), clearsCaches, deletes);
  }

  @ParameterizedTest
  @ValueSource(strings = {".head", ".index", ".bases"})
  void cachedMetadataIsRepairedUnderNewNames(String suffix) {
    startScenario(Map.of("history.base-interval", "1s", "history.compaction-interval", "1h"));
    waitUntilIdle();
    scenario.runMillis(10_000);
    scenario.cluster.getNodes().forEach(node -> scenario.await(startAudit(node)));
    Set<String> locations =
        Set.copyOf(Sets.filter(listReachableLocations(), location -> location.endsWith(suffix)));
    damageObjects(locations, /* deletes= */ false);
    startAudit(scenario.awaitLeader());
    scenario.runMillis(10_000);

    assertThat(listReachableLocations()).doesNotContainAnyElementsOf(locations);
  }

  @Test
  void rangeIndexesAreRepairedWithoutHotLogs() {
    startScenario(Map.of("wal.retained-size", "0"));
    waitUntilHotLogsAreCut();
    waitUntilIdle();
    verifyRepair(
        location -> location.endsWith(".index"), /* clearsCaches= */ true, /* deletes= */ true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void recentUploadsAreRepairedAfterPowerLoss(int lossDivisor) {
    startScenario(Map.of("history.base-interval", "1s", "history.compaction-interval", "2s"));
    Set<String> durableLocations = Set.copyOf(objects.keySet());
    scenario.runMillis(2000);
    waitUntilIdle();
    verifyRepair(
        location ->
            location.contains("/tables/")
                && !durableLocations.contains(location)
                && location.hashCode() % lossDivisor == 0,
        /* clearsCaches= */ true,
        /* deletes= */ true);
  }

  @ParameterizedTest
  @ValueSource(strings = {".bases", ".index", ".head"})
  void metadataIsRepairedAfterExpiry(String suffix) {
    var cluster =
        new SimulatedCluster(
            new Simulation(1),
            3,
            Map.of("history.base-interval", "1s", "history.plan-lifetime", "1h"));
    Simulation simulation = cluster.getSimulation();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    Table ids =
        simulation.await(
            "the table exists",
            SimulatedCluster.TIMEOUT,
            client.createTableAsync(
                TableSpec.of("ids", Schema.parse("id INT", "id"))
                    .withBucketCount(2)
                    .withOptions(Map.of("retention", "20s"))));
    for (int id = 0; id < 40; id++) {
      simulation.await(
          "the write ends",
          SimulatedCluster.TIMEOUT,
          ids.writeAsync(Write.upsert(Row.of("id", id))));
      simulation.runFor(Duration.ofSeconds(1));
    }
    HistoryReader reader = new BlobChecker(cluster, ids.getInfo()).getReader();
    RangeIndex index = reader.openIndex(ids.getInfo());
    assertThat(index.getHead().earliestOffsets()).doesNotContain(0);
    cluster.getNodes().forEach(SimulatedNode::kill);
    index
        .getStore()
        .forEachReachable(
            reader.findMarker(ids.getInfo().uuid()).head(),
            name -> {
              if (name.endsWith(suffix)) {
                cluster.getBlobs().getObjects().remove(index.getStore().getLocation(name));
              }
            });
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(90));

    Head head = new BlobChecker(cluster, ids.getInfo()).getHead();
    assertThat(Arrays.stream(head.earliestOffsets()).sum()).as("expired changes").isEqualTo(40);
    assertThat(head.baseSummaries().stream().mapToLong(BaseSummary::rowCount).sum()).isEqualTo(40);
  }

  private void verifyDegradedUntilRestored(Map<String, byte[]> backup) {
    assertThat(scenario.fetchStatus().health()).isEqualTo(ClusterHealth.DEGRADED);
    restartNodes();
    assertThat(scenario.fetchStatus().problems())
        .extracting(problem -> problem.kind().name(), HealthProblem::tables)
        .containsExactly(tuple("HISTORY_DAMAGED", List.of(table.name())));

    objects.putAll(backup);
    scenario.runMillis(30_000);
    assertThat(scenario.fetchStatus().problems()).isEmpty();
  }

  private void restartNodes() {
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runMillis(15_000);
  }

  private void verifyRepair(Predicate<String> isLost, boolean clearsCaches, boolean deletes) {
    List<String> expectedChanges = listChanges();
    Set<String> locations = Set.copyOf(Sets.filter(objects.keySet(), isLost::test));
    assertThat(locations).isNotEmpty();
    damageObjects(locations, deletes);
    if (clearsCaches) {
      scenario.cluster.getNodes().forEach(SimulatedNode::kill);
      scenario.cluster.getNodes().forEach(SimulatedNode::start);
    }
    // The first audits find the metadata, and the next the files that it names.
    for (int round = 0; round < 2; round++) {
      scenario.runMillis(15_000);
      for (int bucket = 0; bucket < table.bucketCount(); bucket++) {
        startAudit(scenario.awaitLeader(), table.getGroupId(bucket));
        scenario.runMillis(1000);
      }
    }
    scenario.runMillis(15_000);

    assertThat(auditAllBuckets()).allMatch(view -> view.status() == AuditRpcs.Status.EQUAL);
    assertThat(listChanges()).isEqualTo(expectedChanges);
    scenario.workload.writeToEveryBucket();
    scenario.verify();
  }

  private List<AuditRpcs.ViewReport> auditAllBuckets() {
    return IntStream.range(0, table.bucketCount())
        .boxed()
        .flatMap(
            bucket ->
                scenario
                    .await(startAudit(scenario.awaitLeader(), table.getGroupId(bucket)))
                    .views()
                    .stream())
        .toList();
  }

  /** Waits for the next compaction, and returns the locations of its outputs. */
  private Set<String> deleteCompactedFiles() {
    Set<String> inputs = listChangelogFiles();
    scenario.cluster.pollUntil(
        "a compaction is committed", () -> !listChangelogFiles().containsAll(inputs));
    Set<String> outputs = Set.copyOf(Sets.difference(listChangelogFiles(), inputs));
    assertThat(objects.keySet().removeAll(outputs)).isTrue();
    return outputs;
  }

  private void waitUntilHotLogsAreCut() {
    scenario.cluster.pollUntil(
        "the hot logs of all nodes are cut",
        () ->
            scenario.cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .allMatch(bucket -> bucket.getChangelog().getHotStartOffset() > 0));
  }

  private void startScenario(Map<String, String> settings) {
    scenario = new Scenario(Long.getLong("seed", 1), 3, settings);
    table = scenario.workload.getTable();
    objects = scenario.cluster.getBlobs().getObjects();
    scenario.runMillis(2000);
  }

  private void waitUntilIdle() {
    scenario.stopLoad();
    scenario.runMillis(5000);
  }

  private List<AuditRpcs.ViewReport> runAudit() {
    return scenario.await(startAudit(scenario.awaitLeader())).views();
  }

  private CompletableFuture<AuditRpcs.BucketReport> startAudit(SimulatedNode node) {
    return startAudit(node, scenario.groupId);
  }

  private CompletableFuture<AuditRpcs.BucketReport> startAudit(SimulatedNode node, long groupId) {
    ClientContext client = getContext(scenario.workload.getAdminClient());
    NodeInfo info = node.findMetadata().orElseThrow().getNode(node.getId());
    return CompletableFuture.completedFuture(
            new AuditRpcs.AuditRequest(groupId, /* fromNewestBase= */ false))
        .thenComposeAsync(
            request ->
                client
                    .getRpc()
                    .call(
                        info.address(),
                        GroupIds.getShard(groupId, info.shardCount()),
                        AuditRpcs.AUDIT_BUCKET,
                        request,
                        SimulatedCluster.TIMEOUT.toNanos()),
            client.getLoop());
  }

  private Set<String> damageChangelogFiles(boolean deletes) {
    Set<String> locations = listChangelogFiles();
    damageObjects(locations, deletes);
    return locations;
  }

  private void damageObjects(Set<String> locations, boolean deletes) {
    locations.forEach(
        location ->
            objects.compute(location, (_, bytes) -> deletes ? null : new byte[bytes.length]));
  }

  private void waitUntilReplaced(Set<String> locations) {
    scenario.cluster.pollUntil(
        "the files are replaced", () -> Collections.disjoint(listReachableLocations(), locations));
  }

  private Set<String> listChangelogFiles() {
    return Set.copyOf(
        Sets.filter(listReachableLocations(), location -> location.contains("/changelog/")));
  }

  private Set<String> listReachableLocations() {
    HistoryReader reader = new BlobChecker(scenario.cluster, table).getReader();
    TableStore store = reader.getStore().getTable(table.uuid());
    Set<String> locations = new HashSet<>();
    store.forEachReachable(
        reader.findMarker(table.uuid()).head(), name -> locations.add(store.getLocation(name)));
    return locations;
  }

  private List<String> listChanges() {
    var checker = new BlobChecker(scenario.cluster, table);
    return checker.listChanges(checker.getHead().tiered().offsets());
  }
}
