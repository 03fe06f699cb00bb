package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call that has taken effect, or still may, is never reported as refused. */
class RefusalScenarioTest {
  private static final TableSpec SPEC =
      TableSpec.of("source", Schema.parse("id BIGINT", "id")).withBucketCount(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final Admin admin = cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();

  @BeforeEach
  void createDroppedSource() {
    await(admin.createTableAsync(SPEC));
    await(admin.dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(10));
  }

  @Test
  void deposedLeaderDoesNotCompleteRestoreThatItsSuccessorRefused() {
    SimulatedNode leader = getLeader();
    Lodestar operator = startFollowerClient().client();
    var restore = startRestore(startFollowerClient(), 3);
    waitForCopy();
    cluster.partitionFromNodes(leader);
    IncompleteRestore pending = await(operator.getAdmin().listIncompleteRestoresAsync()).getFirst();
    await(
        getContext(operator)
            .call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable("copy", pending.uuid())));
    assertThatThrownBy(() -> await(restore)).hasMessageContaining("cancelled");

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(70));

    assertThat(await(admin.listTablesAsync())).isEmpty();
  }

  @Test
  void restoreIsRefusedIfEveryPollWasAnswered() {
    assertErrorCode(startRestore(startFollowerClient(), 4), ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void restoreWithPollInFlightHasUnknownOutcome() {
    assertErrorCode(startRestore(startClientWithDelayedAttempt(), 4), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void invalidArgumentWithAttemptInFlightHasUnknownOutcome() {
    await(admin.createTableAsync(SPEC));
    Admin delayedAdmin = startClientWithDelayedAttempt().client().getAdmin();

    assertErrorCode(
        delayedAdmin.addColumnAsync("source", Column.parse("id INT")), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void restoreHasUnknownOutcomeIfClientClosesBetweenPolls() {
    SimulatedClient client = startFollowerClient();
    var restore = startRestore(client, 3);
    waitForCopy();
    simulation.runFor(Duration.ofMillis(20));
    getContext(client.client()).close();

    assertErrorCode(restore, ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void restoreHasUnknownOutcomeIfItsTableWasDroppedBeforeAnElection() {
    SimulatedClient client = startFollowerClient();
    var restore = startRestore(client, 3);
    waitForCopy();
    client.process().pause();
    simulation.runFor(Duration.ofSeconds(5));
    await(admin.dropTableAsync("copy"));
    SimulatedNode leader = getLeader();
    leader.kill();
    leader.start();
    simulation.runFor(Duration.ofSeconds(10));
    client.process().resume();

    assertErrorCode(restore, ErrorCode.OUTCOME_UNKNOWN);
  }

  private SimulatedNode getLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }

  private SimulatedClient startFollowerClient() {
    return cluster.startClient(
        Duration.ofSeconds(30), cluster.getNode(getLeader().getId() % 3 + 1));
  }

  private SimulatedClient startClientWithDelayedAttempt() {
    SimulatedClient client = startFollowerClient();
    var isFirstAttempt = new AtomicBoolean(true);
    TableOperator.delayChanges(
        cluster, client, () -> Duration.ofSeconds(isFirstAttempt.getAndSet(false) ? 20 : 0));
    return client;
  }

  private static CompletableFuture<TableInfo> startRestore(
      SimulatedClient client, int replicaCount) {
    return client.client().getAdmin().restoreTableAsync("copy", "source", null, replicaCount);
  }

  private void waitForCopy() {
    simulation.runUntil(
        "a copy has a marker",
        SimulatedCluster.TIMEOUT,
        () ->
            Streams.stream(cluster.getBlobs().openStore().list("tables"))
                    .filter(name -> name.endsWith(ObjectNames.getMarkerName(1)))
                    .count()
                == 2);
  }

  private void assertErrorCode(CompletableFuture<TableInfo> call, ErrorCode expectedCode) {
    assertThatThrownBy(() -> await(call))
        .cause()
        .isInstanceOfSatisfying(
            LodestarException.class,
            failure ->
                assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("the call ends", SimulatedCluster.TIMEOUT, future);
  }
}
