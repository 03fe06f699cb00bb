package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.audit.AuditRpcs;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retention has removed changes, and a bit flips where no scan or stream reads. */
class ExpiredDamageScenarioTest {
  private static final int ID_IN_BUCKET_0 = 0;
  private static final int ID_IN_BUCKET_1 = 1;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          3,
          Map.of(
              "history.base-interval",
              "1s",
              "history.base-min-changes",
              "1",
              "history.compaction-interval",
              "1h"));
  private final Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
  private Table table;

  @BeforeEach
  void createTable() {
    table =
        awaitResult(
            client.createTableAsync(
                TableSpec.of("ids", Schema.parse("id INT, amount INT", "id")).withBucketCount(2)));
  }

  @Test
  void auditReportsEarliestBaseAndCausesItsRepair() {
    writeChanges(ID_IN_BUCKET_0, 1);
    shortenRetention();
    cluster.pollUntil("the change has expired", () -> openIndex().findEarliestBase(0) != null);

    verifyAuditAndRepair(openIndex().findEarliestBase(0).files().getFirst().name());
  }

  /** Bucket 0 is idle, and the later changes of bucket 1 keep their common segment. */
  @Test
  void auditReportsExpiredChangesThatRestoresCopy() {
    writeChanges(ID_IN_BUCKET_0, 1);
    writeChanges(ID_IN_BUCKET_1, 40);
    shortenRetention();
    cluster.pollUntil("the change has expired", () -> openIndex().findEarliestBase(0) != null);
    awaitResult(client.getAdmin().setTableOptionsAsync("ids", Map.of("retention", "forever")));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(openIndex().getHead().tiered().offsets()).containsExactly(1, 40);
    verifyAuditAndRepair(
        openIndex().findEntries(new OffsetRange(0, 0, 1), 1).getFirst().fileName());
  }

  private void verifyAuditAndRepair(String fileName) {
    assertThat(auditHistory().status()).isEqualTo(AuditRpcs.Status.EQUAL);
    cluster.getBlobs().getObjects().get(openIndex().getStore().getLocation(fileName))[0] ^= 1;

    AuditRpcs.ViewReport report = auditHistory();
    assertThat(report.status()).isEqualTo(AuditRpcs.Status.UNAVAILABLE);
    assertThat(report.error()).contains(fileName);

    cluster.pollUntil(
        "the file is repaired", () -> auditHistory().status() == AuditRpcs.Status.EQUAL);
    awaitResult(client.getAdmin().restoreTableAsync("copy", "ids", null, 0));
    cluster.pollUntil(
        "the restore is complete",
        () -> awaitResult(client.getAdmin().listIncompleteRestoresAsync()).isEmpty());
  }

  private void shortenRetention() {
    awaitResult(
        client.getAdmin().setTableOptionsAndExpireHistoryAsync("ids", Map.of("retention", "20s")));
  }

  private void writeChanges(int id, int changeCount) {
    for (int amount = 0; amount < changeCount; amount++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", id).withValue("amount", amount))));
      simulation.runFor(Duration.ofMillis(700));
    }
  }

  private AuditRpcs.ViewReport auditHistory() {
    ClientContext context = getContext(client);
    NodeInfo node = cluster.getNode(1).findMetadata().orElseThrow().getNode(1);
    long groupId = table.getInfo().getGroupId(0);
    return awaitResult(
            CompletableFuture.completedFuture(
                    new AuditRpcs.AuditRequest(groupId, /* fromNewestBase= */ false))
                .thenComposeAsync(
                    request ->
                        context
                            .getRpc()
                            .call(
                                node.address(),
                                GroupIds.getShard(groupId, node.shardCount()),
                                AuditRpcs.AUDIT_BUCKET,
                                request,
                                SimulatedCluster.TIMEOUT.toNanos()),
                    context.getLoop()))
        .views()
        .getLast();
  }

  private RangeIndex openIndex() {
    return new BlobChecker(cluster, table.getInfo()).getReader().openIndex(table.getInfo());
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await("the call ends", SimulatedCluster.TIMEOUT, future);
  }
}
