package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node starts without its volume, and a declared loss continues from an outdated log. The volume
 * then returns, with committed entries that the new epoch lacks.
 */
class ReturningDiskScenarioTest {
  private static final String TABLE_NAME = "stock";
  private static final int ROW_COUNT = 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, 3, Map.of("balance.enabled", "false", "wal.retained-size", "0"));
  private final SimulatedNode returning = cluster.getNode(1);
  private final SimulatedNode outdated = cluster.getNode(2);
  private final SimulatedNode lost = cluster.getNode(3);

  @ParameterizedTest
  @CsvSource({"0, 3, false", "1, 3, false", "0, 19, true", "20, 3, true", "20, 60, true"})
  void returningDiskFollowsTheNewEpoch(int tieringSeconds, int laterWriteCount, boolean reboots) {
    cluster.awaitHealthy();
    TableSpec spec = TableSpec.of(TABLE_NAME, Schema.parse("id INT, n INT", "id"));
    awaitResult(startClient().createTableAsync(spec.withBucketCount(1)));
    long groupId = writeRows(1, 0).getInfo().getGroupId(0);
    simulation.runFor(Duration.ofSeconds(8));
    outdated.kill();
    cluster.getBlobs().setFaultInjector((_, _) -> tieringSeconds == 0);
    writeRows(ROW_COUNT, 1);
    awaitResult(
        startClient().getAdmin().setTableOptionsAsync(TABLE_NAME, Map.of("retention", "forever")));
    simulation.runFor(Duration.ofSeconds(tieringSeconds));
    lost.destroy();
    MemoryDisk original = returning.getDisk();
    returning.replaceDisk(new MemoryDisk());
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    outdated.start();
    returning.start();
    simulation.runFor(Duration.ofSeconds(8));
    awaitResult(
        getContext(startClient())
            .call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(lost.getId(), /* lost= */ true)));
    writeRows(laterWriteCount, 2);
    simulation.runFor(Duration.ofSeconds(8));

    returning.cutPower(/* keepsWitness= */ !reboots);
    returning.replaceDisk(original);
    returning.start();

    moveLeader(groupId);
    moveLeader(GroupIds.CONTROLLER);
    Table table = awaitResult(startClient().openTableAsync(TABLE_NAME));
    for (int id = 0; id < laterWriteCount; id++) {
      assertThat(awaitResult(table.lookupRowAsync(Row.of("id", id))).orElseThrow().row())
          .isEqualTo(Row.of("id", id).withValue("n", 2));
    }
    assertThat(awaitResult(table.lookupRowAsync(Row.of("id", ROW_COUNT - 1))).isPresent())
        .as("whether the last row of the lost epoch exists")
        .isEqualTo(tieringSeconds > 0);
    awaitResult(startClient().getAdmin().dropTableAsync(TABLE_NAME));
  }

  private void moveLeader(long groupId) {
    cluster.pollUntil(
        returning + " leads",
        () -> {
          cluster
              .findLeader(groupId)
              .flatMap(leader -> leader.findReplica(groupId))
              .ifPresent(replica -> replica.transferLeadership(returning.getId()));
          return cluster.findLeader(groupId).filter(returning::equals).isPresent();
        });
  }

  @CanIgnoreReturnValue
  private Table writeRows(int rowCount, int value) {
    Table table = awaitResult(startClient().openTableAsync(TABLE_NAME));
    for (int id = 0; id < rowCount; id++) {
      awaitResult(table.writeAsync(Write.upsert(Row.of("id", id).withValue("n", value))));
    }
    return table;
  }

  private Lodestar startClient() {
    return cluster.startClient(SimulatedCluster.TIMEOUT, returning).client();
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
