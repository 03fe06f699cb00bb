package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.INITIAL_STOCK;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.ORDER_ID;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.setStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.takeStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossPlan.TransactionRange;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.testkit.transaction.StockTables;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 survives with the orders of finished transactions, but without their stock changes. */
class TransactionLossScenarioTest {
  private static final List<Integer> LOST_NODE_IDS = List.of(1, 2);

  private final TransactionScenario scenario = new TransactionScenario(3, Map.of());

  @BeforeEach
  void loseThePartsOfTwoTransactions() {
    Table unrelated =
        scenario.await(
            scenario.client.createTableAsync(StockTables.createSpec("other").withBucketCount(1)));
    scenario.await(unrelated.writeAsync(setStock(1, 1)));
    commitTransactions(3);
    scenario.runMillis(15_000);

    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    scenario.await(unrelated.writeAsync(setStock(1, 2)));
    scenario.simulation.getNetwork().block("node2", "node3");
    commitTransactions(2);
    scenario.runMillis(300);
    LOST_NODE_IDS.forEach(nodeId -> scenario.cluster.getNode(nodeId).destroy());
    scenario.simulation.getNetwork().resetConnections("node3", 1);
    scenario.simulation.getNetwork().heal();
    scenario.runMillis(5000);
  }

  @Test
  void planListsTheChangesSinceTheLastPublishedCut() {
    LossPlan plan = planLoss();

    assertThat(plan.transactionIds()).isEmpty();
    assertThat(plan.transactionRanges())
        .containsExactly(
            createRange(scenario.coordinator, 4), createRange(scenario.participant, 4));
    var request = new LossRpcs.ApplyPlan(LOST_NODE_IDS, plan.id());
    scenario.await(getContext(scenario.client).callMutation(LossRpcs.APPLY_PLAN, _ -> request));
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK + 5);
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK - 3);
  }

  @Test
  void planWithoutTheBlobStoreListsTheChangesSinceTheFirstTransaction() {
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);

    assertThat(planLoss().transactionRanges())
        .containsExactly(
            createRange(scenario.coordinator, 1), createRange(scenario.participant, 1));
  }

  private static TransactionRange createRange(Table table, long startOffset) {
    return new TransactionRange(table.getInfo().name(), table.getInfo().uuid(), 0, startOffset);
  }

  private void commitTransactions(int count) {
    for (int remaining = count; remaining > 0; remaining--) {
      assertThat(scenario.await(scenario.commit(takeStock(1, 1))).isApplied()).isTrue();
    }
  }

  private LossPlan planLoss() {
    return scenario.await(
        getContext(scenario.client).call(LossRpcs.PLAN_LOSS, new LossRpcs.PlanLoss(LOST_NODE_IDS)));
  }
}
