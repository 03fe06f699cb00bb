package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.TableSpec;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.config.Settings;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Administration calls whose attempts arrive after later calls have completed. */
class LateCallScenarioTest {
  private static final String NAME = "stock";
  private static final TableSpec SPEC =
      TableSpec.of(NAME, Schema.parse("id BIGINT", "id")).withBucketCount(1);
  private static final Duration DELAY = Duration.ofSeconds(30);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("controller.snapshot-entries", "3"));
  private final Admin admin = cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();

  @Test
  void lateChangesLeaveTheNextTableAlone() {
    await(admin.createTableAsync(SPEC));
    startLateCall(late -> late.addColumnAsync(NAME, Column.parse("note STRING")));
    startLateCall(late -> late.setTableOptionsAsync(NAME, Map.of("retention", "1d")));
    startLateCall(late -> late.dropTableAsync(NAME));
    startLateCall(late -> late.dropAndPurgeTableAsync(NAME));
    startLateCall(
        late ->
            late.restoreTableAsync(
                "copy",
                NAME,
                new RestoreOptions(null, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false)));
    await(admin.dropTableAsync(NAME));
    TableInfo expected = await(admin.createTableAsync(SPEC));

    assertThat(listTablesAfterDelay()).containsExactly(expected);
    assertThat(await(admin.listDroppedTablesAsync())).hasSize(1);
  }

  @Test
  void lateCreationsDoNotUndoLaterDrop() {
    await(admin.createTableAsync(SPEC));
    String source = await(admin.dropTableAsync(NAME)).uuid().toString();
    startLateCall(late -> late.createTableAsync(SPEC));
    startLateCall(late -> late.restoreTableAsync(NAME, source, null, 0));
    await(admin.createTableAsync(SPEC));
    await(admin.dropTableAsync(NAME));

    assertThat(listTablesAfterDelay()).isEmpty();
  }

  @Test
  void creationThatBeginsBeforeTheFirstStartSucceeds() {
    var early = new Simulation(1);
    SimulatedProcess process = early.startProcess("early");
    ClientConfig config =
        ClientConfig.of(cluster.getNode(1).getHostName() + ":" + Settings.DEFAULT_PORT);
    var creation =
        Lodestar.connectToCluster(config, process, process.newEventLoop("client"))
            .getAdmin()
            .createTableAsync(SPEC);

    var _ = new SimulatedCluster(early, 3, Map.of());

    assertThat(early.await("the table is created", SimulatedCluster.TIMEOUT, creation).name())
        .isEqualTo(NAME);
  }

  @Test
  void lateOptionsDoNotReplaceLaterOnes() {
    await(admin.createTableAsync(SPEC));
    startLateCall(late -> late.setTableOptionsAsync(NAME, Map.of("retention", "1d")));
    TableInfo expected = await(admin.setTableOptionsAsync(NAME, Map.of("retention", "90d")));

    assertThat(listTablesAfterDelay()).containsExactly(expected);
  }

  @Test
  void callsThatWaitForAPausedNodeLeaveTheNextTableAlone() {
    await(admin.createTableAsync(SPEC));
    SimulatedNode pausedNode = cluster.getNode(3);
    Admin waitingAdmin = pauseNode(pausedNode);
    var calls =
        List.of(
            waitingAdmin.addColumnAsync(NAME, Column.parse("note STRING")),
            waitingAdmin.setTableOptionsAndExpireHistoryAsync(NAME, Map.of("retention", "1d")),
            waitingAdmin.dropTableAsync(NAME),
            waitingAdmin.dropAndPurgeTableAsync(NAME),
            waitingAdmin.restoreTableAsync("copy", NAME, null, 0));
    await(admin.dropTableAsync(NAME));
    TableInfo expected = await(admin.createTableAsync(SPEC.withReplicaCount(2)));
    pausedNode.getProcess().resume();

    assertThat(listTablesAfterDelay()).containsExactly(expected);
    assertThat(calls)
        .allSatisfy(
            call -> assertThatThrownBy(() -> await(call)).hasMessageContaining("this call began"));
  }

  @Test
  void dropThatWaitsThroughAnElectionLeavesTheNextTableAlone() {
    await(admin.createTableAsync(SPEC));
    var drop = pauseNode(cluster.getNode(3)).dropTableAsync(NAME);
    await(admin.dropTableAsync(NAME));
    TableInfo expected = await(admin.createTableAsync(SPEC.withReplicaCount(2)));
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    SimulatedNode successor = cluster.getNode(3 - leader.getId());
    leader.findReplica(GroupIds.CONTROLLER).orElseThrow().transferLeadership(successor.getId());
    cluster.pollUntil(
        successor + " leads",
        () -> cluster.findLeader(GroupIds.CONTROLLER).filter(successor::equals).isPresent());
    cluster.getNode(3).getProcess().resume();

    assertThat(listTablesAfterDelay()).containsExactly(expected);
    assertThatThrownBy(() -> await(drop)).hasMessageContaining("this call began");
  }

  @Test
  void dropOfAnOpenTableWaitsThroughARestartOfTheController() {
    var client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    await(admin.createTableAsync(SPEC));
    TableInfo expected = await(client.openTableAsync(NAME)).getInfo();
    cluster.getNodes().forEach(SimulatedNode::kill);
    var drop = client.getAdmin().dropTableAsync(NAME);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(await(drop)).isEqualTo(expected);
  }

  @Test
  void callsWithoutAnOpenTableWaitThroughARestartOfTheController() {
    TableInfo expected = await(admin.createTableAsync(SPEC));
    await(admin.createTableAsync(TableSpec.of("other", SPEC.toSchema()).withBucketCount(1)));
    await(admin.setTableOptionsAsync("other", Map.of("retention", "90d")));
    simulation.runFor(Duration.ofMinutes(1));
    cluster.getNodes().forEach(SimulatedNode::kill);
    Admin waitingAdmin = cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
    var drop = waitingAdmin.dropTableAsync(NAME);
    var change =
        waitingAdmin.setTableOptionsAndExpireHistoryAsync("other", Map.of("retention", "1d"));
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(await(drop)).isEqualTo(expected);
    assertThat(await(change).options()).containsEntry("retention", "1d");
  }

  @Test
  void callsThatWaitForAPausedNodeDoNotUndoLaterCalls() {
    await(admin.createTableAsync(TableSpec.of("other", SPEC.toSchema()).withBucketCount(1)));
    SimulatedNode pausedNode = cluster.getNode(3);
    Admin waitingAdmin = pauseNode(pausedNode);
    waitingAdmin.createTableAsync(SPEC.withReplicaCount(2));
    waitingAdmin.setTableOptionsAsync("other", Map.of("retention", "1d"));
    var independentCall = waitingAdmin.addColumnAsync("other", Column.parse("note STRING"));
    await(admin.createTableAsync(SPEC.withReplicaCount(2)));
    await(admin.dropTableAsync(NAME));
    await(admin.setTableOptionsAsync("other", Map.of("retention", "90d")));
    pausedNode.getProcess().resume();

    TableInfo expected = await(independentCall);
    assertThat(expected.options()).containsEntry("retention", "90d");
    assertThat(listTablesAfterDelay()).containsExactly(expected);
  }

  @Test
  void loserOfConcurrentCreationsLearnsThatTheTableExists() {
    var both =
        CompletableFuture.allOf(
            admin.createTableAsync(SPEC), admin.createTableAsync(SPEC.withBucketCount(2)));

    assertThatThrownBy(() -> await(both)).hasMessageContaining("already exists");
    assertThat(await(admin.listTablesAsync())).hasSize(1);
  }

  /** Returns a client that reaches only the paused {@code node}. */
  private Admin pauseNode(SimulatedNode node) {
    node.getProcess().pause();
    SimulatedClient client = cluster.startClient(SimulatedCluster.TIMEOUT, node);
    for (SimulatedNode other : cluster.getNodes()) {
      if (other.getId() != node.getId()) {
        simulation.getNetwork().block(client.hostName(), other.getHostName());
      }
    }
    return client.client().getAdmin();
  }

  private void startLateCall(Function<Admin, CompletableFuture<TableInfo>> call) {
    SimulatedClient client = cluster.startClient(Duration.ofSeconds(1));
    TableOperator.delayChanges(cluster, client, () -> DELAY);
    assertThatThrownBy(() -> await(call.apply(client.client().getAdmin())))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  private List<TableInfo> listTablesAfterDelay() {
    simulation.runFor(DELAY.plusSeconds(10));
    return await(admin.listTablesAsync());
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("the call ends", SimulatedCluster.TIMEOUT, future);
  }
}
