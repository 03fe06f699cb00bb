package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ErasureStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.cluster.ErasureLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that have left the retention leave every file within the erasure time. */
class ErasureScenarioTest {
  private static final Duration ERASURE_TIME = Duration.ofSeconds(20);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private ErasureLoad load;
  private Duration retention;

  /** With 100 s, bases are too far apart for the erasure time. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void valuesLeaveEveryFileInTime(int retentionSeconds) {
    startCluster(3, retentionSeconds);
    load.insertRows(retentionSeconds == 2 ? 700 : 60);
    load.startWrites(Duration.ofSeconds(1));
    load.deleteOldestRows();

    for (int second = 0; second < retentionSeconds + 60; second += 5) {
      simulation.runFor(Duration.ofSeconds(5));
      load.checkNothingExpiredEarly();
      if (second >= retentionSeconds) {
        checkDeadline();
        assertThat(load.checkStatus()).matches(ErasureStatus::meetsDeadline);
      }
    }

    stopWritesAndVerify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppedColumnLeavesEveryFile(boolean isWriting) {
    startCluster(3, 4);
    load.insertRows(700);
    // The bases and the index runs get the column.
    simulation.runFor(ERASURE_TIME);
    if (isWriting) {
      load.startWrites(Duration.ofMillis(100));
    }

    load.dropPhoneColumn();
    simulation.runFor(retention.plus(ERASURE_TIME).plusMillis(1));

    checkDeadline();
    stopWritesAndVerify();
  }

  @Test
  void nodeThatIsDownHoldsErasureBackUntilItReturns() {
    startCluster(3, 2);
    load.insertRows(60);
    simulation.runFor(ERASURE_TIME);
    cluster.getNode(3).kill();
    load.deleteOldestRows();
    simulation.runFor(ERASURE_TIME.multipliedBy(2));

    ErasureStatus status = load.checkStatus();
    assertThat(status.meetsDeadline()).isFalse();
    assertThat(status.obstacles()).containsExactly("node 3 does not answer");
    assertThatThrownBy(this::checkDeadline).hasMessageContaining("node3:");

    cluster.getNode(3).start();
    stopWritesAndVerify();
  }

  @Test
  void formerReplicasAndCopiesFromPeersAreErased() {
    startCluster(3, 60);
    load.insertRows(1500);
    // The index is flushed twice, so its runs use symbols that have the first employers.
    simulation.runFor(ERASURE_TIME);
    load.insertRows(300);
    load.deleteOldestRows();
    simulation.runFor(retention.minusSeconds(10));

    cluster.addNode();
    SimulatedNode former = cluster.getNode(1);
    drainNode(former);

    cluster.getNode(2).replaceDisk(new MemoryDisk());
    cluster.getNode(2).start();
    simulation.runFor(ERASURE_TIME.plusSeconds(10));

    checkDeadline();
    assertThat(load.checkStatus()).matches(ErasureStatus::meetsDeadline);
    assertThat(load.countValues(former)).isZero();
    load.checkLiveValuesAreFound();
    load.checkRows();
  }

  @Test
  void earlierCopyOfADiskIsErasedAgain() {
    startCluster(3, 2);
    load.insertRows(60);
    simulation.runFor(ERASURE_TIME);
    MemoryDisk backup = cluster.getNode(3).getDisk().copy();
    load.deleteOldestRows();
    stopWritesAndVerify();

    cluster.getNode(3).replaceDisk(backup);
    cluster.getNode(3).start();
    cluster.awaitHealthy();

    assertThat(load.checkStatus().obstacles()).singleElement().asString().startsWith("node 3 ");
    stopWritesAndVerify();
  }

  @Test
  void restoredTableIsListedAndErasedWhenItIsPurged() {
    startCluster(3, 2);
    load.insertRows(60);
    Admin admin = startAdmin();
    await(admin.restoreTableAsync("copy", ErasureLoad.TABLE_NAME, null, 0));
    load.deleteOldestRows();
    simulation.runFor(retention.plus(ERASURE_TIME).plusSeconds(1));

    ErasureStatus status = await(admin.getErasureStatusAsync(ErasureLoad.TABLE_NAME));
    assertThat(status.exclusions())
        .containsExactly("table 'copy', which was restored from this one");
    assertThatThrownBy(this::checkDeadline).isInstanceOf(PromiseViolation.class);

    await(admin.dropAndPurgeTableAsync("copy"));
    stopWritesAndVerify();
  }

  @Test
  void tableThatGetsARetentionLaterIsErased() {
    startCluster(3, 2);
    Admin admin = startAdmin();
    await(admin.setTableOptionsAsync(ErasureLoad.TABLE_NAME, Map.of("retention", "forever")));
    load.insertRows(700);
    load.deleteOldestRows();
    cluster.addNode();
    drainNode(cluster.getNode(1));
    simulation.runFor(ERASURE_TIME.multipliedBy(2));
    assertThatThrownBy(() -> await(admin.getErasureStatusAsync(ErasureLoad.TABLE_NAME)))
        .hasMessageContaining("table 'people' is never erased");
    assertThat(load.countValues(cluster.getNode(1))).isPositive();

    await(
        admin.setTableOptionsAndExpireHistoryAsync(
            ErasureLoad.TABLE_NAME, Map.of("retention", "2s")));

    stopWritesAndVerify();
    assertThat(load.countValues(cluster.getNode(1))).isZero();
  }

  @Test
  void clocksThatJumpAheadExpireNothingEarly() {
    startCluster(3, 100);
    // In a younger cluster, no age is old enough.
    simulation.runFor(retention);
    load.insertRows(60);
    load.deleteOldestRows();
    simulation.runFor(ERASURE_TIME);

    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ofDays(30)));
    for (int second = 20; second < 120; second += 5) {
      simulation.runFor(Duration.ofSeconds(5));
      load.checkNothingExpiredEarly();
    }

    simulation.runFor(Duration.ofSeconds(1));
    checkDeadline();
    load.checkRows();
  }

  @Test
  void indexFileThatAnotherTableSharesIsRewritten() {
    startCluster(3, 2);
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    Table other =
        await(
            client.createTableAsync(
                TableSpec.of("other", Schema.parse("id INT", "id")).withBucketCount(1)));
    await(other.writeAsync(Write.upsert(Row.of("id", 1))));
    load.insertRows(60);
    simulation.runFor(ERASURE_TIME);

    load.deleteOldestRows();

    stopWritesAndVerify();
    assertThat(await(other.lookupRowAsync(Row.of("id", 1)))).isPresent();
  }

  @Test
  void rebuiltIndexProvesNothingUntilItsNextSweep() {
    startCluster(3, 2);
    load.insertRows(60);
    stopWritesAndVerify();

    cluster
        .getNode(3)
        .getNode()
        .getShards()
        .getFirst()
        .getLoop()
        .execute(cluster.getNode(3).listBuckets().getFirst()::discardIndex);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(load.checkStatus().obstacles()).singleElement().asString().startsWith("node 3 ");
    stopWritesAndVerify();
  }

  @Test
  void idleTableIsNotRewritten() {
    startCluster(3, 2);
    load.insertRows(60);
    load.deleteOldestRows();
    stopWritesAndVerify();
    SimulatedNode node = cluster.getNode(1);
    List<Path> files = listRunFiles(node);

    node.kill();
    node.start();
    simulation.runFor(ERASURE_TIME.multipliedBy(2));

    assertThat(listRunFiles(node)).isNotEmpty().isEqualTo(files);
    assertThat(load.checkStatus()).matches(ErasureStatus::meetsDeadline);
  }

  @Test
  void tooShortErasureTimeIsRefused() {
    startCluster(3, 2);

    assertThatThrownBy(
            () ->
                await(
                    startAdmin()
                        .setTableOptionsAsync(
                            ErasureLoad.TABLE_NAME, Map.of("erasure-time", "19s"))))
        .hasMessageContaining(
            "'erasure-time' is '19s'; expected at least 10 times history.plan-lifetime, which is 2s");
    assertThatThrownBy(
            () ->
                await(
                    startAdmin()
                        .setTableOptionsAsync(ErasureLoad.TABLE_NAME, Map.of("retention", "6h"))))
        .hasMessageContaining(
            "'erasure-time' is '20s'; expected at least 1/1000 of the retention '6h'");
  }

  private static List<Path> listRunFiles(SimulatedNode node) {
    return node.getDisk().listAllFiles().stream()
        .filter(file -> file.toString().endsWith(".run"))
        .toList();
  }

  private void drainNode(SimulatedNode node) {
    cluster.awaitHealthy();
    var request =
        new AdminRpcs.DrainNode(new UUID(0, 1), node.getId(), /* cancel= */ false, Long.MAX_VALUE);
    await(
        getContext(cluster.startClient(SimulatedCluster.TIMEOUT).client())
            .callMutation(AdminRpcs.DRAIN_NODE, _ -> request));
    cluster.pollUntil(node + " has no replica", () -> node.listBuckets().isEmpty());
  }

  private Admin startAdmin() {
    return cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a call completes", SimulatedCluster.TIMEOUT, future);
  }

  private void startCluster(int nodeCount, int retentionSeconds) {
    retention = Duration.ofSeconds(retentionSeconds);
    simulation = new Simulation(1);
    cluster =
        new SimulatedCluster(
            simulation,
            nodeCount,
            Map.of(
                "history.plan-lifetime",
                "2s",
                "wal.compression",
                "true",
                "repair.delay",
                "10m",
                "index.peer-copy-rows",
                "0"));
    load =
        new ErasureLoad(
            cluster,
            3,
            Map.of(
                "retention",
                retentionSeconds + "s",
                "erasure-time",
                ERASURE_TIME.toSeconds() + "s"));
  }

  private void stopWritesAndVerify() {
    load.stopWrites();
    simulation.runFor(retention.plus(ERASURE_TIME).plusMillis(1));
    checkDeadline();
    assertThat(load.checkStatus()).matches(ErasureStatus::meetsDeadline);
    load.checkLiveValuesAreFound();
    load.checkRows();
  }

  private void checkDeadline() {
    load.checkErasedBefore(
        simulation.getTrueTimeMicros()
            - TimeUnit.MICROSECONDS.convert(retention.plus(ERASURE_TIME)),
        "the retention and the erasure time have passed");
  }
}
