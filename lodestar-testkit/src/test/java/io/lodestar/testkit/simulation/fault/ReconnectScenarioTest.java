package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReconnectScenarioTest {
  private static final int CLIENT_COUNT = 100;
  private static final int STEP_MILLIS = 20;

  private final SimulatedCluster cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
  private final Scenario scenario =
      new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 12, 3));
  private final List<RecordingClient> clients =
      Stream.generate(() -> scenario.workload.addClient(Duration.ofSeconds(2)))
          .limit(CLIENT_COUNT)
          .toList();
  private final List<CompletableFuture<WriteRecord>> writes = new ArrayList<>();

  @Test
  void allClientsReconnectAtOnceWithoutAFailureOrAFlood() {
    scenario.stopLoad();
    long unusedWarmUp = countFramesOfLoad();
    long normalFrameCount = countFramesOfLoad();

    submitWrites();
    clients.forEach(client -> scenario.network.resetConnections(client.getClient().hostName(), 1));
    long frameCount = countFramesOfLoad();
    assertThat(frameCount).isLessThan(2 * normalFrameCount);
    assertThat(writes)
        .allMatch(write -> write.isDone() && write.join().outcome() == WriteRecord.Outcome.APPLIED);
    scenario.verify();
  }

  private long countFramesOfLoad() {
    long startCount = scenario.network.getFrameCount();
    for (int step = 0; step < 20; step++) {
      submitWrites();
      scenario.runMillis(STEP_MILLIS);
    }
    scenario.runMillis(100);
    return scenario.network.getFrameCount() - startCount;
  }

  private void submitWrites() {
    for (RecordingClient client : clients) {
      writes.add(client.write(Scenario.setStock(new ItemKey(2000 + writes.size() % 997, 0), 1)));
    }
  }
}
