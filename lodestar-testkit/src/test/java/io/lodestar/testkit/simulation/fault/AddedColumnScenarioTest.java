package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client asks a node that was cut off while a column was added. */
class AddedColumnScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private Lodestar client;
  private Table table;

  @BeforeEach
  void addColumnWithoutThirdNode() {
    Lodestar admin = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    await(
        admin.createTableAsync(
            TableSpec.of("stock", Schema.parse("id INT", "id")).withBucketCount(1)));
    cluster.awaitHealthy();
    client = cluster.startClient(SimulatedCluster.TIMEOUT, cluster.getNode(3)).client();
    table = await(client.openTableAsync("stock"));
    cluster.partitionFromNodes(cluster.getNode(3));
    simulation.runFor(Duration.ofSeconds(5));
    await(admin.getAdmin().addColumnAsync("stock", Column.parse("note STRING")));
  }

  @Test
  void refreshLearnsTheColumnFromOtherNodes() {
    assertThat(await(getContext(table).refreshInfo()).schema().hasColumn("note")).isTrue();
  }

  @Test
  void openLearnsTheColumnFromOtherNodes() {
    assertThat(await(client.openTableAsync("stock")).getSchema().hasColumn("note")).isTrue();
  }

  @Test
  void columnIsNotReportedAsMissingWithoutConfirmation() {
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    assertThatThrownBy(
            () -> await(table.openStreamAsync(StreamOptions.DEFAULT.withColumns(List.of("note")))))
        .hasMessageContaining("cannot reach the controller");
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a call completes", SimulatedCluster.TIMEOUT, future);
  }
}
