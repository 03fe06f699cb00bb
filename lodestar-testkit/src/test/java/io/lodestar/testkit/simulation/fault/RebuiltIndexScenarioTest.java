package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of a restored table are in no hot log, so only a flush makes its index durable. */
class RebuiltIndexScenarioTest extends RestoreScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void restoredTableServesAfterRestartInBlobOutage(int delaySeconds) {
    Table copy = restoreSource();
    assertServes(copy);
    simulation.runFor(Duration.ofSeconds(delaySeconds));

    restartNodesInBlobOutage();

    assertServes(copy);
  }

  @Test
  void rebuiltIndexesServeAfterRestartInBlobOutage() {
    Table copy = restoreSource();
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.awaitHealthy();
      node.replaceDisk(new MemoryDisk());
      node.start();
      simulation.runFor(Duration.ofSeconds(10));
    }
    cluster.awaitHealthy();

    restartNodesInBlobOutage();

    assertServes(copy);
  }

  @Test
  void restoredTableServesAlthoughFlushesFail() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk()
          .setFaultInjector(
              (operation, path) -> {
                if (operation == MemoryDisk.Operation.WRITE && path.toString().endsWith(".run")) {
                  throw new IOException("injected failure of a write to " + path);
                }
              });
    }

    assertServes(restoreSource());
  }

  private Table restoreSource() {
    await(admin.restoreTableAsync("copy", "source", null, 0));
    return await(client.openTableAsync("copy"));
  }

  private void restartNodesInBlobOutage() {
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void assertServes(Table copy) {
    await(copy.writeAsync(Write.upsert(Row.of("id", 10).withValue("amount", 0))));
    for (int id = 0; id < 10; id++) {
      assertThat(
              await(copy.lookupRowAsync(Row.of("id", id))).orElseThrow().row().getValue("amount"))
          .isEqualTo(70 + id);
    }
  }
}
