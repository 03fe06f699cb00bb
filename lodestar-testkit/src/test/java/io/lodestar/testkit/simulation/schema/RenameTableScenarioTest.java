package io.lodestar.testkit.simulation.schema;

import static io.lodestar.testkit.simulation.schema.SchemaScenario.TABLE_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RenameTableScenarioTest {
  private final SchemaScenario scenario =
      new SchemaScenario(
          Long.getLong("firstSeed", 1),
          3,
          Map.of("tiering.interval", "700ms"),
          CounterLoad.COLUMNS,
          2);

  @Test
  void handlesFollowTheirTableWhenAnotherTakesItsName() {
    var load = new CounterLoad(scenario);
    ChangeStream stream =
        scenario.await(scenario.openSeparately().openStreamAsync(StreamOptions.DEFAULT));
    Table successor = createTable("staging");
    scenario.renameTable("archive");
    assertFails(() -> scenario.client.openTableAsync(TABLE_NAME), "does not exist");
    scenario.await(scenario.admin.renameTableAsync("staging", TABLE_NAME));
    // Each failover makes the clients fetch their routing again.
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      scenario.cluster.getNode(nodeId).kill();
      scenario.simulation.runFor(Duration.ofSeconds(5));
      scenario.cluster.getNode(nodeId).start();
      scenario.cluster.awaitHealthy();
    }
    load.stopAndVerify();

    for (int count = scenario.readChanges(scenario.table, StreamOptions.DEFAULT).size();
        count > 0;
        count--) {
      assertThat(scenario.awaitChange(stream).after()).isNotNull();
    }
    assertThat(scenario.readChanges(successor, StreamOptions.DEFAULT)).isEmpty();
    TableInfo named = scenario.await(scenario.client.openTableAsync(TABLE_NAME)).getInfo();
    assertThat(named.uuid()).isEqualTo(successor.getInfo().uuid());
    assertThat(named.reusesName()).as("bare offsets may be those of the other table").isTrue();
    Table reopened =
        scenario.await(
            scenario.startClient().reopenTableAsync(TABLE_NAME, scenario.table.getInfo().uuid()));
    assertThat(reopened.getInfo().name()).isEqualTo("archive");
  }

  @Test
  void droppedTableIsRestoredByItsLastName() {
    writeCounter();
    scenario.simulation.runFor(Duration.ofSeconds(3));
    scenario.renameTable("archive");
    scenario.await(scenario.admin.dropTableAsync("archive"));
    scenario.simulation.runFor(Duration.ofSeconds(10));

    assertThat(scenario.await(scenario.admin.listRestorableTablesAsync()))
        .map(RestorableTable::name)
        .containsExactly("archive");
    assertFails(() -> scenario.admin.restoreTableAsync("copy", TABLE_NAME, null, 0), "no history");
    scenario.await(scenario.admin.restoreTableAsync("copy", "archive", null, 0));
    Table copy = scenario.await(scenario.client.openTableAsync("copy"));
    assertThat(scenario.readChanges(copy, StreamOptions.DEFAULT)).hasSize(1);
  }

  @Test
  void nodeWithoutControllerDoesNotResolveTheFreedName() {
    int isolatedId = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().getId() % 3 + 1;
    Lodestar client = scenario.startClient();
    scenario.cluster.partitionFromNodes(scenario.cluster.getNode(isolatedId));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    scenario.renameTable("archive");

    for (int attempt = 0; attempt < 6; attempt++) {
      Lodestar current = attempt == 0 ? client : scenario.startClient();
      assertFails(() -> current.openTableAsync(TABLE_NAME), "does not exist");
    }
  }

  @Test
  void invalidNamesAreRefused() {
    createTable("taken");
    assertFails(() -> scenario.admin.renameTableAsync(TABLE_NAME, "TAKEN"), "already exists");
    assertFails(() -> scenario.admin.renameTableAsync(TABLE_NAME, TABLE_NAME), "that name already");
    assertFails(
        () -> scenario.admin.renameTableAsync(TABLE_NAME, "a_changelog"), "reserved suffix");
    assertFails(() -> scenario.admin.renameTableAsync(TABLE_NAME, "a/b"), "a/b");
    assertFails(() -> scenario.admin.renameTableAsync("missing", "other"), "does not exist");
    scenario.renameTable("Items");
    assertThat(scenario.openSeparately().getInfo().name()).isEqualTo("Items");
  }

  private Table createTable(String name) {
    return scenario.await(
        scenario.client.createTableAsync(
            TableSpec.of(name, Schema.parse(CounterLoad.COLUMNS, "id")).withBucketCount(2)));
  }

  private void writeCounter() {
    scenario.await(scenario.table.writeAsync(Write.upsert(Row.of("id", 1))));
  }

  private void assertFails(Supplier<CompletableFuture<?>> call, String message) {
    assertThatThrownBy(() -> scenario.await(call.get())).hasStackTraceContaining(message);
  }
}
