package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * A call is retried across a forced recovery of the controller, which reverts its first attempt.
 */
class RevertedEditScenarioTest {
  private static final String TABLE_NAME = "stock";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());

  @Test
  void retryAddsTheColumn() {
    runAcrossRecovery(admin -> admin.addColumnAsync(TABLE_NAME, Column.parse("price INT")));

    assertThat(listTables())
        .singleElement()
        .matches(table -> table.info().schema().hasColumn("price"));
  }

  @Test
  void retryDropsTheTable() {
    runAcrossRecovery(admin -> admin.dropTableAsync(TABLE_NAME));

    assertThat(listTables()).noneMatch(TableMetadata::holdsName);
  }

  @Test
  void retryOfOptionsIsNotAcknowledged() {
    assertThatThrownBy(
            () ->
                runAcrossRecovery(
                    admin ->
                        admin.setTableOptionsAndExpireHistoryAsync(
                            TABLE_NAME, Map.of("retention", "1d"))))
        .hasMessageContaining("may have changed the options");
  }

  @Test
  void retryOfRetainedEditGetsItsResult() {
    runAcrossRecovery(admin -> admin.createTableAsync(createSpec("other")));

    assertThat(listTables()).hasSize(2);
  }

  private void runAcrossRecovery(Function<Admin, CompletableFuture<?>> call) {
    cluster.awaitHealthy();
    SimulatedNode survivor = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT, survivor).client();
    awaitResult(client.getAdmin().createTableAsync(createSpec(TABLE_NAME)));
    simulation.runFor(Duration.ofSeconds(8));
    Replica replica = survivor.findReplica(GroupIds.CONTROLLER).orElseThrow();
    long baseIndex = replica.getLastIndex();
    CompletableFuture<?> result = call.apply(client.getAdmin());
    simulation.runUntil(
        "the edit is proposed", SimulatedCluster.TIMEOUT, () -> replica.getLastIndex() > baseIndex);
    List<SimulatedNode> majority =
        cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    majority.forEach(SimulatedNode::destroy);
    simulation.runFor(Duration.ofSeconds(3));
    for (SimulatedNode node : majority) {
      awaitResult(
          getContext(client)
              .call(
                  AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(node.getId(), /* lost= */ true)));
    }
    awaitResult(result);
  }

  private Collection<TableMetadata> listTables() {
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    return leader.findMetadata().orElseThrow().tables().values();
  }

  private static TableSpec createSpec(String name) {
    return TableSpec.of(name, Schema.parse("id INT", "id")).withBucketCount(1);
  }

  private void awaitResult(CompletableFuture<?> future) {
    simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
