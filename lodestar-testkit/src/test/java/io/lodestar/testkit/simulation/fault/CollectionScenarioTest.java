package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.UnconfirmedExpiryException;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Collection and expiry while the controller's leader or the table's retention changes. */
class CollectionScenarioTest {
  @Test
  void oneElectionPerPlanLifetimeDoesNotStopCollection() {
    var scenario = new Scenario(1, 3, Map.of("history.plan-lifetime", "10s"));
    scenario.stopLoad();
    String firstMarker = scenario.workload.getTable().uuid() + "/" + ObjectNames.getMarkerName(1);
    Set<String> locations = scenario.cluster.getBlobs().getObjects().keySet();
    assertThat(locations).anyMatch(location -> location.endsWith(firstMarker));

    for (int count = 0; count < 3; count++) {
      scenario.runMillis(7000);
      SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
      leader.kill();
      leader.start();
    }

    assertThat(locations).noneMatch(location -> location.endsWith(firstMarker));
    scenario.verify();
  }

  @Test
  void electionAfterEachBaseUploadDoesNotStopBases() {
    var scenario =
        new Scenario(
            1, 3, Map.of("history.base-interval", "5s", "history.compaction-interval", "1s"));
    scenario.stopLoad();
    SimulatedCluster cluster = scenario.cluster;
    Runnable restartLeader =
        () ->
            cluster
                .findLeader(GroupIds.CONTROLLER)
                .ifPresent(
                    leader -> {
                      leader.kill();
                      leader.start();
                    });
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == MemoryFileIO.Operation.WRITE && location.contains("/bases/")) {
                scenario.simulation.schedule(Duration.ZERO, restartLeader);
              }
              return false;
            });
    BooleanSupplier hasBase =
        () ->
            !new BlobChecker(cluster, scenario.workload.getTable()).getHead().basePages().isEmpty();

    scenario.runMillis(60_000);
    boolean hadBaseDuringElections = hasBase.getAsBoolean();
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.runMillis(20_000);

    assertThat(hasBase.getAsBoolean()).as("a base is committed without elections").isTrue();
    assertThat(hadBaseDuringElections).as("a base is committed despite the elections").isTrue();
  }

  @Test
  void shorterRetentionNeedsConfirmationThroughNodeThatIsCutOff() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    String name = scenario.workload.getTable().name();
    Admin admin = scenario.workload.getAdminClient().getAdmin();
    // Without bases, nothing expires.
    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.contains("/bases/"));
    scenario.await(admin.setTableOptionsAndExpireHistoryAsync(name, Map.of("retention", "1s")));
    scenario.runMillis(1000);
    SimulatedNode staleNode = scenario.cluster.getNode(3);
    Lodestar client = scenario.cluster.startClient(SimulatedCluster.TIMEOUT, staleNode).client();
    scenario.cluster.partitionFromNodes(staleNode);
    scenario.runMillis(5000);
    scenario.await(admin.setTableOptionsAsync(name, Map.of("retention", "forever")));
    // The other nodes answer the request for the table's definition late.
    for (SimulatedNode node : scenario.cluster.getNodes().subList(0, 2)) {
      node.getHost()
          .setFrameDelay(
              frame ->
                  new String(frame, StandardCharsets.ISO_8859_1).contains("unconfirmed")
                      ? 8_000_000_000L
                      : 0);
    }

    assertThatThrownBy(
            () ->
                scenario.await(
                    client.getAdmin().setTableOptionsAsync(name, Map.of("retention", "2s"))))
        .hasCauseInstanceOf(UnconfirmedExpiryException.class);
  }

  @Test
  void retentionThatIsExtendedDuringCommitExpiresNothing() {
    var scenario =
        new Scenario(
            1, 3, Map.of("history.base-interval", "1s", "history.compaction-interval", "1s"));
    scenario.stopLoad();
    scenario.runMillis(15_000);
    TableInfo table = scenario.workload.getTable();
    Admin admin = scenario.workload.getAdminClient().getAdmin();
    var extension = new CompletableFuture<Empty>();
    scenario
        .cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == MemoryFileIO.Operation.WRITE && location.endsWith(".bases")) {
                scenario.simulation.schedule(
                    Duration.ZERO, () -> extension.complete(Empty.INSTANCE));
              }
              return false;
            });
    // Late votes on the store's generation hold the commit between its upload and its publication.
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.getHost()
          .setFrameDelay(
              frame ->
                  new String(frame, StandardCharsets.ISO_8859_1).contains("hasSuccessor")
                      ? 200_000_000
                      : 0);
    }
    CompletableFuture<?> extended =
        extension.thenCompose(
            _ -> admin.setTableOptionsAsync(table.name(), Map.of("retention", "forever")));
    scenario.await(
        admin.setTableOptionsAndExpireHistoryAsync(table.name(), Map.of("retention", "1s")));
    scenario.await(extended);
    scenario.runMillis(3000);

    assertThat(new BlobChecker(scenario.cluster, table).getHead().earliestOffsets())
        .containsOnly(0);
  }
}
