package io.lodestar.testkit.simulation.controller;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CreateTableScenarioTest {
  @Test
  void failureToOpenTheCreatedTableDoesNotDenyTheEffect() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, 3, Map.of());
    cluster.awaitHealthy();
    SimulatedClient client = cluster.startClient(Duration.ofSeconds(10));
    simulation
        .getNetwork()
        .setFrameFilter(
            (_, _, frame) -> {
              if (new String(frame, ISO_8859_1).contains(AdminRpcs.GET_ROUTING.name())) {
                simulation.getNetwork().isolate(client.hostName());
              }
              return frame;
            });

    var creation =
        client.client().createTableAsync(TableSpec.of("items", Schema.parse("id INT", "id")));

    assertThatThrownBy(
            () -> simulation.await("the creation ends", SimulatedCluster.TIMEOUT, creation))
        .cause()
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("was created");
    simulation.getNetwork().heal();
    var listing = client.client().getAdmin().listTablesAsync();
    assertThat(simulation.await("the listing ends", SimulatedCluster.TIMEOUT, listing)).hasSize(1);
  }
}
