package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.cluster.VersionChecker.NEW_RELEASE;
import static io.lodestar.testkit.simulation.cluster.VersionChecker.NEW_VERSION;
import static io.lodestar.testkit.simulation.cluster.VersionChecker.OLD_RELEASE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.core.admin.ClusterVersion;
import io.lodestar.core.admin.MinClientVersionOption;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.UpgradeRpcs;
import io.lodestar.core.admin.UpgradeStatus.State;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.version.Release;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.VersionChecker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rolling upgrades under the load of clients of the old release. */
class UpgradeScenarioTest {
  private static final int OLD_VERSION = OLD_RELEASE.maxVersion();
  private static final Release LATER_RELEASE = new Release("later", NEW_VERSION, NEW_VERSION + 1);

  private static final MemoryDisk.FaultInjector FAILING_VERSION_WRITES =
      (operation, path) -> {
        if (path.toString()
                .matches("/data/(cluster-version-" + NEW_VERSION + "|metadata(?!-version).*)")
            && operation != MemoryDisk.Operation.READ) {
          throw new IOException("No space left on device: " + path);
        }
      };

  private final Scenario scenario =
      new Scenario(
          1,
          3,
          Map.of(
              "controller.snapshot-entries", "3",
              "index.memory", "512KiB",
              "wal.retained-size", "0",
              "history.compaction-interval", "3s",
              "history.base-interval", "4s"));
  private final SimulatedCluster cluster = scenario.cluster;
  private final VersionChecker checker = new VersionChecker(cluster);

  @Test
  void rollsBackAfterFlushSnapshotAndHistoryCommitAndThenFinalizes() {
    rollNodes(NEW_RELEASE);
    assertThat(scenario.fetchStatus().upgrade().state()).isEqualTo(State.READY);
    // A log is cut only below a flush and a history commit, or below a snapshot.
    for (long groupId : List.of(scenario.groupId, GroupIds.CONTROLLER)) {
      for (SimulatedNode node : cluster.getNodes()) {
        var replica = node.findReplica(groupId).orElseThrow();
        long lastIndex = replica.getLastIndex();
        cluster.pollUntil("the log is cut", () -> replica.getLogStartIndex() > lastIndex);
      }
    }

    rollNodes(OLD_RELEASE);
    assertThat(scenario.fetchStatus().upgrade().state()).isEqualTo(State.CURRENT);
    assertThat(checker.wasActivated()).isFalse();
    rollNodes(NEW_RELEASE);
    scenario.await(finalizeUpgrade());

    assertVersionOnAllNodes(NEW_VERSION);
    assertThat(scenario.fetchStatus().upgrade().state()).isEqualTo(State.CURRENT);
    assertThat(checker.getMixedFrameCount()).isPositive();
    scenario.verify();
  }

  @Test
  void rollsBackAllNodesAtOnce() {
    rollNodes(NEW_RELEASE);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(node -> startNode(node, OLD_RELEASE));

    scenario.verify();
    assertVersionOnAllNodes(OLD_VERSION);
  }

  @Test
  void refusesFinalizationWhileOldNodeLeadsController() {
    SimulatedNode old = cluster.getNode(1);
    cluster.getNodes().stream().skip(1).forEach(node -> restartNode(node, NEW_RELEASE));
    cluster.pollUntil(
        "the old node leads the controller",
        () -> {
          var leader = cluster.findLeader(GroupIds.CONTROLLER);
          leader
              .flatMap(node -> node.findReplica(GroupIds.CONTROLLER))
              .ifPresent(replica -> replica.transferLeadership(old.getId()));
          return leader.filter(old::equals).isPresent();
        });
    scenario.makeLeader(old);

    assertThatThrownBy(() -> scenario.await(finalizeUpgrade()))
        .hasMessageContaining("upgrade node 1 from " + OLD_RELEASE);
    var status = scenario.fetchStatus();
    assertThat(status.upgrade().state()).isEqualTo(State.BLOCKED);
    assertThat(status.nodes())
        .map(NodeStatus::release)
        .containsExactly(OLD_RELEASE, NEW_RELEASE, NEW_RELEASE);
    scenario.verify();
  }

  @Test
  void oldWorkerMaintainsHistoryAndBlocksFinalization() {
    SimulatedNode worker = cluster.addWorker();
    cluster.awaitHealthy();
    cluster.getNodes().stream().limit(3).forEach(node -> restartNode(node, NEW_RELEASE));
    List<String> baseNames = listBaseNames();
    cluster.pollUntil(
        "the worker has written a base", () -> !baseNames.containsAll(listBaseNames()));

    assertThatThrownBy(() -> scenario.await(finalizeUpgrade()))
        .hasMessageContaining("upgrade node 4 from");
    restartNode(worker, NEW_RELEASE);
    scenario.await(finalizeUpgrade());
    scenario.verify();
  }

  @Test
  void refusesFinalizationWhileUpgradedMemberIsDown() {
    rollNodes(NEW_RELEASE);
    SimulatedNode node = cluster.getNode(3);
    node.kill();

    assertThatThrownBy(() -> scenario.await(finalizeUpgrade()))
        .hasMessageContaining("start or remove node 3, which is down");
    // A new leader knows the release from the metadata alone.
    restartNodes(List.of(cluster.getNode(1), cluster.getNode(2)));
    cluster.pollUntil(
        "the controller has a leader", () -> scenario.fetchStatus().controllerLeaderId() != 0);
    assertThat(scenario.fetchStatus().nodes().getLast().release()).isEqualTo(NEW_RELEASE);
    startNode(node, OLD_RELEASE);
    scenario.verify();
  }

  @Test
  void rollbackThatRacesWithFinalizationDelaysNewFormats() {
    rollNodes(NEW_RELEASE);
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    SimulatedNode node = cluster.getNode(leader.getId() % 3 + 1);
    var call = finalizeUpgrade();
    scenario.simulation.runUntil(
        "the leader has applied the first step",
        SimulatedCluster.TIMEOUT,
        () ->
            leader
                    .getNode()
                    .findController()
                    .orElseThrow()
                    .findAppliedMetadata()
                    .orElseThrow()
                    .clusterVersion()
                    .required()
                == NEW_VERSION);
    assertThat(getVersion(node).required()).isEqualTo(OLD_VERSION);
    node.kill();
    startNode(node, OLD_RELEASE);

    assertThat(awaitRefusal(node)).contains(OLD_RELEASE + " is too old for this cluster");
    scenario.runMillis(5000);
    assertThat(checker.wasActivated()).isFalse();
    assertThat(scenario.fetchStatus().upgrade().state()).isEqualTo(State.FINALIZING);
    assertThat(scenario.fetchStatus().upgrade().message()).contains("node " + node.getId());
    leader.kill();
    leader.start();
    startNode(node, NEW_RELEASE);
    scenario.await(call);
    scenario.verify();
    assertVersionOnAllNodes(NEW_VERSION);
  }

  @Test
  void oldReleaseExitsAfterFinalizationWithAnyDisk() {
    SimulatedNode node = cluster.getNode(2);
    MemoryDisk backup = node.getDisk().copy();
    rollNodes(NEW_RELEASE);
    scenario.await(finalizeUpgrade());
    node.cutPower(/* keepsWitness= */ true);
    scenario.network.isolate(node.getHostName());
    startNode(node, OLD_RELEASE);
    assertThat(awaitRefusal(node)).contains("cannot be rolled back");
    scenario.network.heal();

    // The peers' entries would then arrive before the node has stored the newest metadata.
    node.getHost().setIoLatency(Duration.ofMillis(500));
    for (MemoryDisk disk : List.of(new MemoryDisk(), backup)) {
      node.replaceDisk(disk);
      node.start();
      assertThat(awaitRefusal(node)).contains(OLD_RELEASE + " is too old for this cluster");
    }
    node.getHost().resetIoLatency();
    startNode(node, NEW_RELEASE);
    scenario.verify();
    assertVersionOnAllNodes(NEW_VERSION);
  }

  @Test
  void oldDiskThatConnectsDuringFinalizationGetsNoNewFormats() {
    rollNodes(NEW_RELEASE);
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    SimulatedNode restored = cluster.getNode(leader.getId() % 3 + 1);
    SimulatedNode late = cluster.getNode(restored.getId() % 3 + 1);
    MemoryDisk backup = restored.getDisk().copy();
    late.setDiskFault(FAILING_VERSION_WRITES);
    var call = finalizeUpgrade();
    cluster.pollUntil(
        "the finalization waits only for the late node",
        () ->
            scenario.fetchStatus().upgrade().message().contains("waits for node " + late.getId()));

    // Both nodes now offer the old version, so they connect. The controller keeps the last report.
    restored.kill();
    restored.replaceDisk(backup);
    restored.setDiskFault(FAILING_VERSION_WRITES);
    restored.start();
    scenario.runMillis(500);
    late.setDiskFault(MemoryDisk.FaultInjector.NONE);
    cluster.pollUntil("the version is active", () -> getVersion(late).active() == NEW_VERSION);
    scenario.runMillis(2000);
    assertThat(getVersion(restored).required()).isEqualTo(OLD_VERSION);
    restored.kill();
    restored.setDiskFault(MemoryDisk.FaultInjector.NONE);
    scenario.network.isolate(restored.getHostName());
    startNode(restored, OLD_RELEASE);
    scenario.runMillis(500);
    scenario.network.heal();

    assertThat(awaitRefusal(restored)).contains(OLD_RELEASE + " is too old for this cluster");
    startNode(restored, NEW_RELEASE);
    scenario.await(call);
    scenario.verify();
  }

  @Test
  void finalizationDelaysWritesLessThanAFailover() {
    rollNodes(NEW_RELEASE);
    var call = finalizeUpgrade();
    long endNanos = scenario.simulation.getNanoTime() + Duration.ofSeconds(3).toNanos();

    while (scenario.simulation.getNanoTime() < endNanos) {
      assertThat(scenario.workload.writeToEveryBucket(scenario.client))
          .isLessThan(Duration.ofMillis(500));
    }

    assertThat(call).isCompleted();
    scenario.verify();
  }

  @Test
  void refusesNodeAndClientThatSkipRelease() {
    SimulatedNode node = cluster.getNode(2);
    node.kill();
    startNode(node, LATER_RELEASE);
    String expected = LATER_RELEASE + " is too new for this cluster";
    assertThat(awaitRefusal(node)).contains(expected);
    node.replaceDisk(new MemoryDisk());
    node.start();
    assertThat(awaitRefusal(node)).contains(expected);
    startNode(node, OLD_RELEASE);

    assertThatThrownBy(() -> openTable(LATER_RELEASE))
        .hasMessageContainingAll(LATER_RELEASE.toString(), OLD_RELEASE.toString(), "too new");
    scenario.verify();
  }

  @Test
  void minimumClientVersionNeedsFinalizationAndRefusesOldClients() {
    rollNodes(NEW_RELEASE);
    assertThatThrownBy(() -> scenario.await(setMinClientVersion(NEW_VERSION)))
        .hasMessageContainingAll("needs cluster version " + NEW_VERSION, "finalize-upgrade");
    scenario.await(finalizeUpgrade());
    scenario.verify();

    TableInfo table = scenario.await(setMinClientVersion(NEW_VERSION));

    String refusal = "the client's " + OLD_RELEASE + " is too old for it";
    assertThatThrownBy(() -> openTable(OLD_RELEASE)).hasMessageContaining(refusal);
    var context = getContext(scenario.workload.getAdminClient());
    var request = HistoryRpcs.TableReference.of(table);
    assertThatThrownBy(() -> scenario.await(context.call(HistoryRpcs.GET_OFFSETS, request)))
        .hasMessageContaining(refusal);
    assertThat(openTable(NEW_RELEASE).getInfo()).isEqualTo(table);
    assertThatThrownBy(() -> scenario.await(setMinClientVersion(OLD_VERSION)))
        .hasMessageContaining("cannot be lowered");
  }

  @Test
  void controllerHaltsInsteadOfDroppingUnknownField() {
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    var entry = new ByteWriter();
    entry.writeByte(3);
    entry.writeString("metadata");
    entry.writeBytes("{\"delta\": \"\", \"epoch\": 0, \"quota\": 5}".getBytes(UTF_8));
    var _ = leader.findReplica(GroupIds.CONTROLLER).orElseThrow().propose(entry.toByteArray());

    assertThatThrownBy(() -> scenario.runMillis(1000))
        .hasMessageContainingAll("halted", "field 'quota' is unknown to release");
  }

  @Test
  void randomUpgradesUnderFaultsKeepThePromises() {
    LongStream.range(UpgradeRun.FIRST_SEED, UpgradeRun.FIRST_SEED + 12)
        .parallel()
        .forEach(RandomRun::run);
  }

  private void rollNodes(Release release) {
    cluster.getNodes().forEach(node -> restartNode(node, release));
  }

  private void restartNode(SimulatedNode node, Release release) {
    node.stopGracefully();
    cluster.pollUntil(node + " has stopped", () -> !node.isRunning());
    startNode(node, release);
    cluster.awaitHealthy();
    cluster.pollUntil(
        "the metadata has the release",
        () -> release.equals(node.findMetadata().orElseThrow().getMember(node.getId()).release()));
  }

  private static void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
  }

  private static void startNode(SimulatedNode node, Release release) {
    node.setRelease(release);
    node.start();
  }

  private String awaitRefusal(SimulatedNode node) {
    cluster.pollUntil(node + " has exited", () -> node.findVersionRefusal().isPresent());
    return node.findVersionRefusal().orElseThrow();
  }

  private CompletableFuture<Empty> finalizeUpgrade() {
    return getContext(scenario.workload.getAdminClient())
        .callMutation(
            UpgradeRpcs.FINALIZE_UPGRADE, _ -> new UpgradeRpcs.FinalizeUpgrade(NEW_VERSION));
  }

  private CompletableFuture<TableInfo> setMinClientVersion(int version) {
    return scenario
        .workload
        .getAdminClient()
        .getAdmin()
        .setTableOptionsAsync(
            scenario.workload.getTable().name(),
            Map.of(MinClientVersionOption.NAME, Integer.toString(version)));
  }

  private Table openTable(Release release) {
    cluster.setRelease(release);
    Lodestar client = cluster.startClient(Duration.ofSeconds(10)).client();
    return scenario.await(client.openTableAsync(scenario.workload.getTable().name()));
  }

  private List<String> listBaseNames() {
    return cluster.getBlobs().getObjects().keySet().stream()
        .filter(name -> name.contains("/bases/"))
        .toList();
  }

  private static ClusterVersion getVersion(SimulatedNode node) {
    return node.findMetadata().orElseThrow().clusterVersion();
  }

  private void assertVersionOnAllNodes(int version) {
    assertThat(cluster.getNodes())
        .map(UpgradeScenarioTest::getVersion)
        .containsOnly(ClusterVersion.of(version));
  }
}
