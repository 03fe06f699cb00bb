package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.INITIAL_STOCK;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.setStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.takeStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row expiry meets unfinished transactions and a declared loss. */
class TtlFaultScenarioTest {
  private static final long ABSENT = -1;

  private final TransactionScenario scenario = new TransactionScenario(3, Map.of());
  private final Table table = scenario.participant;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void preparedRowOutlivesItsTtlAndDelaysNoOther(boolean changesLeader) {
    scenario.await(table.writeAsync(setStock(2, INITIAL_STOCK)));
    setTtl("5s");
    var unused = scenario.commitUntilDecided(takeStock(1, 3));
    if (changesLeader) {
      scenario.makeLeader(table, 3);
    }
    scenario.runMillis(10_000);
    scenario.await(table.writeAsync(setStock(3, INITIAL_STOCK)));
    scenario.runMillis(10_000);

    assertThat(readStocks()).containsExactly(INITIAL_STOCK, ABSENT, ABSENT);
    scenario.deliverMessages();
    scenario.awaitResolution();
    scenario.runMillis(4000);
    assertThat(scenario.readStock(table, 1)).isEqualTo(INITIAL_STOCK - 3);
    scenario.runMillis(5000);
    assertThat(scenario.readStock(table, 1)).isEqualTo(ABSENT);
  }

  @Test
  void rowOfAnAbortedTransactionExpiresWhenItIsReleased() {
    setTtl("5s");
    scenario.dropMessages(message -> !(message instanceof TransactionMessage.Prepare));
    var unused = scenario.commit(takeStock(1, 3));
    scenario.runMillis(70_000);
    scenario.makeLeader(table, 3);
    scenario.runMillis(3000);
    assertThat(scenario.readStock(table, 1)).isEqualTo(INITIAL_STOCK);

    scenario.deliverMessages();
    scenario.awaitResolution();
    scenario.runMillis(3000);

    assertThat(scenario.readStock(table, 1)).isEqualTo(ABSENT);
  }

  @Test
  void rowAtAReusedOffsetGetsItsWholeTtl() {
    setTtl("60s");
    scenario.runMillis(5000);
    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    scenario.cluster.getNode(1).kill();
    WriteResult lost = scenario.await(table.writeAsync(setStock(2, 1)));
    scenario.runMillis(30_000);
    scenario.cluster.getNode(2).destroy();
    scenario.cluster.getNode(3).destroy();
    scenario.cluster.getNode(1).start();
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.runMillis(10_000);
    var context = getContext(scenario.client);
    LossPlan plan =
        scenario.await(context.call(LossRpcs.PLAN_LOSS, new LossRpcs.PlanLoss(List.of(2, 3))));
    scenario.await(
        context.call(LossRpcs.APPLY_PLAN, new LossRpcs.ApplyPlan(plan.nodeIds(), plan.id())));

    Table reopened =
        scenario.await(
            scenario
                .cluster
                .startClient(SimulatedCluster.TIMEOUT)
                .client()
                .openTableAsync("inventory"));
    assertThat(scenario.await(reopened.writeAsync(setStock(3, 1)))).isEqualTo(lost);
    scenario.runMillis(59_000);
    assertThat(scenario.readStock(table, 3)).isEqualTo(1);
    scenario.runMillis(10_000);
    assertThat(readStocks()).containsOnly(ABSENT);
  }

  private void setTtl(String ttl) {
    scenario.await(
        scenario
            .client
            .getAdmin()
            .setTableOptionsAndExpireHistoryAsync("inventory", Map.of("ttl", ttl)));
  }

  private List<Long> readStocks() {
    return List.of(
        scenario.readStock(table, 1), scenario.readStock(table, 2), scenario.readStock(table, 3));
  }
}
