package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The controller with the largest table definitions. */
class ControllerSizeTest {
  private static final List<Column> COLUMNS =
      IntStream.range(0, Limits.MAX_COLUMN_COUNT)
          .mapToObj(index -> Column.parse("c%0127d INT".formatted(index)))
          .toList();
  private static final int KEY_COLUMN_COUNT = 900;

  private final SimulatedCluster cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);

  @Test
  void changesOfWidestTableLeaveSmallSnapshotAndApplyOnce() {
    UUID uuid = createTable("wide").getInfo().uuid();
    var requests =
        IntStream.range(KEY_COLUMN_COUNT, COLUMNS.size())
            .mapToObj(
                index ->
                    new AdminRpcs.AlterColumns(
                        new UUID(1, index),
                        "wide",
                        uuid,
                        0,
                        new SchemaChange.AddColumn(COLUMNS.get(index))))
            .toList();
    requests.forEach(request -> admin.call(AdminRpcs.ALTER_COLUMNS, request));

    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceDisk(new MemoryDisk());
      node.start();
      cluster.awaitHealthy();
      assertThat(node.findReplica(GroupIds.CONTROLLER).orElseThrow().getLogStart().payload().length)
          .isBetween(1, 9 << 20);
    }
    assertThat(admin.call(AdminRpcs.ALTER_COLUMNS, requests.get(10)).schema().getColumnCount())
        .isEqualTo(1000);
    assertThat(
            admin
                .call(AdminRpcs.ALTER_COLUMNS, requests.get(requests.size() - 2))
                .schema()
                .getColumnCount())
        .isEqualTo(999);
  }

  @Test
  void definitionsThatWouldExhaustTheHeapAreRefused() {
    assertThatThrownBy(
            () ->
                IntStream.range(0, 30)
                    .forEach(index -> assertThat(createTable("wide" + index)).isNotNull()))
        .hasMessageContaining("the smallest heap of a node allows 4194304");

    admin.await(admin.getClient().getAdmin().dropTableAsync("wide0"));
    assertThat(admin.listTableNames()).contains("wide1").doesNotContain("wide0");
  }

  @Test
  void restoreThatWouldExhaustTheHeapIsRefused() {
    assertThatThrownBy(() -> IntStream.range(0, 30).forEach(index -> createTable("wide" + index)))
        .hasMessageContaining("the smallest heap of a node allows");

    assertThatThrownBy(
            () ->
                admin.await(
                    admin.getClient().getAdmin().restoreTableAsync("copy", "wide0", null, 0)))
        .hasMessageContaining("the smallest heap of a node allows");
  }

  private Table createTable(String name) {
    List<Column> columns = COLUMNS.subList(0, KEY_COLUMN_COUNT);
    List<String> key = columns.stream().map(Column::name).toList();
    return admin.await(
        admin
            .getClient()
            .createTableAsync(
                TableSpec.of(name, new Schema(columns, key, key)).withBucketCount(1)));
  }
}
