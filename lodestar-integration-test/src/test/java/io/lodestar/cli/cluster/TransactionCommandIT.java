package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.ExitCodes;
import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.Write;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class TransactionCommandIT {
  private static final int TRANSACTION_COUNT = 40;
  private static final int ROW_COUNT = 50;

  @Test
  void listNamesTheBucketForWhichTransactionsWait(@TempDir Path directory) {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      Table table =
          cluster.client.createTable(ClusterFixture.createSpec("stock", 3).withReplicaCount(1));
      cluster.waitUntilHealthy();
      int nodeId = cluster.getStatus().tables().getFirst().leaders().getFirst();
      int survivorId = cluster.getStatus().tables().getFirst().leaders().getLast();
      Transaction transaction = createIncrements(table);
      assertThat(cluster.client.commitTransaction(transaction).isApplied()).isTrue();

      cluster.processes.killNode(nodeId);
      // The keys' times spread the transactions over the coordinators.
      long nowMillis = System.currentTimeMillis();
      var results =
          IntStream.range(0, TRANSACTION_COUNT)
              .mapToObj(
                  index ->
                      cluster.client.commitTransactionAsync(
                          transaction, (nowMillis - index) + "/key"))
              .toList();
      Polling.waitUntil(
          "the list names the bucket without a leader",
          Duration.ofMinutes(1),
          () ->
              cluster
                  .runCommand("transaction", "list")
                  .getField("detail")
                  .contains("waits for [stock/0]"));

      CliRun list = cluster.runCommand("transaction", "list").expectExitCode(0);
      assertThat(list.getField("state")).contains("undecided");
      assertThat(cluster.readMetric(survivorId, "lodestar_transactions_pending")).isPositive();
      Polling.waitUntil(
          "the metrics count a timeout",
          Duration.ofMinutes(1),
          () -> countEvents(cluster, "timeout", nodeId) > 0);
      cluster.processes.startNode(nodeId);
      assertThat(results).allMatch(result -> result.join().isApplied());
      assertThat(table.lookupRow(Row.of("id", 0L)).orElseThrow().row().getValue("generation"))
          .isEqualTo(TRANSACTION_COUNT + 1);
      cluster.waitUntilHealthy();
      CliRun refused =
          cluster.runCommand("transaction", "resolve", list.getField("id").getFirst(), "--abort");
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.err()).contains("is neither in doubt nor incomplete");
      assertThat(cluster.runCommand("transaction", "resolve").expectExitCode(0).err())
          .contains("No transaction is in doubt");
      assertThat(cluster.runCommand("transaction", "resolve", "--abort").exitCode())
          .isEqualTo(ExitCodes.INVALID_INPUT);
    }
  }

  @Test
  void lossPlanGivesPositionsOfTheTransactionsSinceTheLastCut(@TempDir Path directory) {
    var spec = ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "2m");
    try (var cluster = new ClusterFixture(directory, spec)) {
      Table table = cluster.client.createTable(ClusterFixture.createSpec("stock", 3));
      cluster.waitUntilHealthy();
      // With two nodes left, each acknowledged change is on both.
      cluster.processes.killNode(1);
      assertThat(cluster.client.commitTransaction(createIncrements(table)).isApplied()).isTrue();
      cluster.processes.killNode(2);

      CliRun plan = cluster.runCommand("node", "remove", "1", "2", "--lost").expectExitCode(1);
      String planId = plan.err().replaceFirst("(?s).*--confirm (\\w+).*", "$1");
      cluster
          .runCommand("node", "remove", "1", "2", "--lost", "--confirm=" + planId)
          .expectExitCode(0);

      assertThat(plan.err()).contains("Finished transactions may lose their parts");
      assertThat(plan.getField("action"))
          .containsExactly("continue", "continue", "continue", "review");
      CliRun changes =
          cluster.runCommand(
              "changes", "stock", "--from=" + plan.getField("review_from").getLast());
      assertThat(changes.expectExitCode(0).getField("offset")).hasSize(ROW_COUNT);
    }
  }

  private static double countEvents(ClusterFixture cluster, String event, int stoppedNodeId) {
    String name = "lodestar_transaction_events_total{event=\"" + event + "\"}";
    return IntStream.rangeClosed(1, 3)
        .filter(nodeId -> nodeId != stoppedNodeId)
        .mapToDouble(nodeId -> cluster.readMetric(nodeId, name))
        .sum();
  }

  private static Transaction createIncrements(Table table) {
    var transaction = new Transaction();
    for (long id = 0; id < ROW_COUNT; id++) {
      transaction.addWrite(
          table, Write.update(Row.of("id", id), Assignment.addValue("generation", 1)));
    }
    return transaction;
  }
}
