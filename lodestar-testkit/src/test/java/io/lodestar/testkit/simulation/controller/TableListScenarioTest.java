package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableListScenarioTest {
  @Test
  void wideTablesAreListedInPages() {
    var admin = new SimulatedAdmin(new SimulatedCluster(new Simulation(1), 3, Map.of()));
    Schema schema =
        Schema.parse(
            IntStream.range(0, 1000)
                .mapToObj(index -> "c" + index + " INT")
                .collect(Collectors.joining(",")),
            "c0");
    List<TableInfo> expected = new ArrayList<>();
    for (int index = 10; index < 22; index++) {
      expected.add(
          admin.await(
              admin
                  .getClient()
                  .getAdmin()
                  .createTableAsync(
                      TableSpec.of("t" + index, schema).withBucketCount(1).withReplicaCount(1))));
    }

    assertThat(admin.call(AdminRpcs.LIST_TABLES, new AdminRpcs.ListTables("")).tables())
        .hasSize(10);
    assertThat(admin.await(admin.getClient().getAdmin().listTablesAsync())).isEqualTo(expected);
  }
}
