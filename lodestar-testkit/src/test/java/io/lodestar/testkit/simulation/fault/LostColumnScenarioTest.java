package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Added columns that a forced recovery of the controller forgets. */
class LostColumnScenarioTest {
  private static final String TABLE_NAME = "stock";
  private static final Row KEY = Row.of("id", 1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("balance.enabled", "false"));
  private SimulatedNode controller;
  private SimulatedNode bucketLeader;
  private SimulatedNode survivor;

  @Test
  void newColumnWaitsForColumnThatOnlyHistoryHolds() {
    createTable(3);
    cluster.partitionFromNodes(survivor);
    awaitResult(addColumn(controller, "price INT"));
    awaitResult(writeValue(openTable(controller), "price"));
    simulation.runFor(Duration.ofSeconds(8));
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    loseMajority();

    CompletableFuture<TableInfo> addition = addColumn(survivor, "weight INT");
    simulation.runFor(Duration.ofSeconds(3));
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    assertPriceRestored(awaitResult(addition));
  }

  @Test
  void newColumnWaitsForColumnThatOnlyStoppedReplicaHolds() {
    SimulatedNode replica = cluster.addNode();
    createTable(4);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    cluster.partitionFromNodes(survivor);
    awaitResult(addColumn(controller, "price INT"));
    awaitResult(writeValue(openTable(controller), "price"));
    replica.kill();
    loseMajority();
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    CompletableFuture<TableInfo> addition = addColumn(survivor, "weight INT");
    simulation.runFor(Duration.ofSeconds(3));
    replica.start();

    assertPriceRestored(awaitResult(addition));
  }

  @Test
  void uncommittedColumnOfSurvivorDoesNotReplaceColumnOfHistory() {
    createTable(3);
    SimulatedNode deposed = controller;
    controller = survivor;
    survivor = deposed;
    Replica replica = survivor.findReplica(GroupIds.CONTROLLER).orElseThrow();
    long baseIndex = replica.getLastIndex();
    SimulatedClient caller = cluster.startClient(SimulatedCluster.TIMEOUT, survivor);
    caller.client().getAdmin().addColumnAsync(TABLE_NAME, Column.parse("discarded INT"));
    simulation.runUntil(
        "the column is proposed",
        SimulatedCluster.TIMEOUT,
        () -> replica.getLastIndex() > baseIndex);
    cluster.partitionFromNodes(survivor);
    caller.process().kill();
    simulation.runFor(Duration.ofSeconds(5));
    awaitResult(addColumn(controller, "price INT"));
    awaitResult(writeValue(openTable(controller), "price"));
    simulation.runFor(Duration.ofSeconds(8));

    loseMajority();
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(lookupRow(openTable(survivor))).isEqualTo(KEY.withValue("price", 5));
    assertPriceRestored(awaitResult(addColumn(survivor, "weight INT")));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1"})
  void handleWithLostColumnCannotAccessColumnWithItsIndex(int lostCount, int addedCount) {
    createTable(3);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    cluster.partitionFromNodes(survivor);
    for (int index = 0; index < lostCount; index++) {
      awaitResult(addColumn(controller, "lost" + index + " INT"));
    }
    Table reader = openTable(controller);
    Lodestar writerClient = startClient(controller);
    Table writer = awaitResult(writerClient.openTableAsync(TABLE_NAME));
    Table follower = openTable(controller);
    loseMajority();
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    for (int index = 0; index < addedCount; index++) {
      awaitResult(addColumn(survivor, "added" + index + " INT"));
    }
    awaitResult(writeValue(openTable(survivor), "added0"));

    assertSchemaLost(reader.lookupRowAsync(KEY));
    assertSchemaLost(writer.writeAsync(Write.upsert(KEY.withValue("lost0", 9))));

    assertThatThrownBy(
            () -> {
              ChangeStream stream = awaitResult(follower.openStreamAsync(StreamOptions.DEFAULT));
              simulation.runFor(Duration.ofSeconds(3));
              stream.poll(Duration.ZERO).next();
            })
        .hasMessageContaining("open the table again");

    Table reopened = awaitResult(writerClient.openTableAsync(TABLE_NAME));
    assertThat(lookupRow(reopened).getValue("added0")).isEqualTo(5);
  }

  @Test
  void routingThatIsOlderThanANewColumnDoesNotFailTheHandle() {
    createTable(3);
    SimulatedClient client = cluster.startClient(SimulatedCluster.TIMEOUT, survivor);
    Table table = awaitResult(client.client().openTableAsync(TABLE_NAME));
    loseMajority();
    simulation.runFor(Duration.ofSeconds(8));
    // This opens the connection, and leaves the handle's routing from before the recovery.
    awaitResult(client.client().getAdmin().listTablesAsync());

    simulation.getNetwork().block(survivor.getHostName(), client.hostName());
    client.getLoop().execute(getContext(table)::requestRoutingRefresh);
    simulation.runFor(Duration.ofMillis(10));
    TableInfo altered = awaitResult(addColumn(survivor, "price INT"));
    client.getLoop().execute(() -> getContext(client.client()).updateTableInfo(altered));
    simulation.runFor(Duration.ofMillis(1));
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(1));

    awaitResult(writeValue(table, "price"));
    assertThat(lookupRow(table).getValue("price")).isEqualTo(5);
  }

  @Test
  void leaderThatLacksAddedColumnServesLookups() {
    createTable(3);
    simulation
        .getNetwork()
        .partition(bucketLeader.getHostName(), List.of(controller.getHostName()));
    addColumn(controller, "price INT");
    simulation.runFor(Duration.ofMillis(100));
    Table table = openTable(controller);

    assertThat(awaitResult(table.lookupRowAsync(KEY))).isEmpty();

    assertThat(table.getSchema().hasColumn("price")).isTrue();
    assertThat(bucketLeader.listBuckets())
        .noneMatch(bucket -> bucket.getTable().schema().hasColumn("price"));
  }

  @Test
  void onlyFirstNewColumnOfAnOlderTableWaitsForHistory() {
    createTable(3);
    loseMajority();
    awaitResult(addColumn(survivor, "price INT"));
    Admin admin = startClient(survivor).getAdmin();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    awaitResult(
        admin.createTableAsync(
            TableSpec.of("newer", Schema.parse("id INT", "id"))
                .withBucketCount(1)
                .withReplicaCount(1)));

    for (String tableName : List.of("newer", TABLE_NAME)) {
      for (Column column : Column.parseList("weight INT, height INT")) {
        assertThat(awaitResult(admin.addColumnAsync(tableName, column)).schema().getColumns())
            .endsWith(column);
      }
    }
  }

  private void createTable(int replicaCount) {
    cluster.awaitHealthy();
    controller = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    bucketLeader = cluster.getNode(controller.getId() % 3 + 1);
    survivor = cluster.getNode(bucketLeader.getId() % 3 + 1);
    TableSpec spec =
        TableSpec.of(TABLE_NAME, Schema.parse("id INT", "id"))
            .withBucketCount(1)
            .withReplicaCount(replicaCount);
    long groupId =
        awaitResult(startClient(controller).getAdmin().createTableAsync(spec)).getGroupId(0);
    simulation.runFor(Duration.ofSeconds(8));
    cluster.pollUntil(
        bucketLeader + " leads the bucket",
        () -> {
          cluster
              .findLeader(groupId)
              .flatMap(node -> node.findReplica(groupId))
              .ifPresent(replica -> replica.transferLeadership(bucketLeader.getId()));
          return bucketLeader.findReplica(groupId).orElseThrow().isLeader();
        });
  }

  private void assertPriceRestored(TableInfo table) {
    assertThat(table.schema().getColumns())
        .map(Column::name)
        .containsExactly("id", "price", "weight");
    Row row = lookupRow(openTable(survivor));
    assertThat(row.getValue("price")).isEqualTo(5);
    assertThat(row.getValue("weight")).isNull();
  }

  private void assertSchemaLost(CompletableFuture<?> request) {
    Object outcome =
        awaitResult(
            request.handle(
                (result, failure) -> failure == null ? result : Throwables.getRootCause(failure)));
    assertThat(outcome)
        .isInstanceOfSatisfying(
            LodestarException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION));
  }

  private void loseMajority() {
    controller.destroy();
    bucketLeader.destroy();
    simulation.getNetwork().resetConnections(survivor.getHostName(), 1);
    simulation.getNetwork().heal();
    awaitResult(declareLost(controller));
    awaitResult(declareLost(bucketLeader));
  }

  private CompletableFuture<?> declareLost(SimulatedNode node) {
    return getContext(startClient(survivor))
        .call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(node.getId(), true));
  }

  @CanIgnoreReturnValue
  private CompletableFuture<TableInfo> addColumn(SimulatedNode node, String definition) {
    return startClient(node).getAdmin().addColumnAsync(TABLE_NAME, Column.parse(definition));
  }

  private static CompletableFuture<?> writeValue(Table table, String columnName) {
    return table.writeAsync(Write.upsert(KEY.withValue(columnName, 5)));
  }

  private Row lookupRow(Table table) {
    return awaitResult(table.lookupRowAsync(KEY)).orElseThrow().row();
  }

  private Table openTable(SimulatedNode node) {
    return awaitResult(startClient(node).openTableAsync(TABLE_NAME));
  }

  private Lodestar startClient(SimulatedNode node) {
    return cluster.startClient(SimulatedCluster.TIMEOUT, node).client();
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
