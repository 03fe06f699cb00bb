package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.SimulatedHost;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long readers stall when a node fails, in simulated time. */
class ReaderFailoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void readersFollowAKillAndTheReturnOfTheLeaders(long seed) {
    StreamLoad load = startLoad(seed);
    SimulatedNode node = load.findLeader();
    node.kill();
    assertThat(load.runSeconds(3).deliveryMillis()).isLessThan(300);
    node.start();
    assertThat(load.runSeconds(20).deliveryMillis()).isLessThan(100);
    assertThat(load.findLeader()).isEqualTo(node);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void readersLeaveASilentNode(long seed) {
    StreamLoad load = startLoad(seed);
    load.findLeader().getProcess().pause();
    assertThat(load.runSeconds(5).deliveryMillis()).isLessThan(1500);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void readersLeaveANodeThatOnlyTheyReach(long seed) {
    StreamLoad load = startLoad(seed);
    load.cluster.partitionFromNodes(load.findLeader());
    StreamLoad.Latencies latencies = load.runSeconds(5);
    assertThat(latencies.deliveryMillis()).isLessThan(latencies.writeMillis() + 100);
  }

  /** The server's heartbeats keep arriving, but no credit reaches it. */
  @Test
  void readerReplacesConnectionThatCarriesOnlyTheServersFrames() {
    var load = new StreamLoad(1, 1, 1, 2, 2500);
    SimulatedHost host = load.readerProcesses.getFirst().getHost();
    host.setFrameDelay(_ -> TimeUnit.HOURS.toNanos(1));
    load.runSeconds(1);
    host.setFrameDelay(_ -> 0);
    load.runSeconds(20);

    assertThat(load.runSeconds(1).deliveryMillis()).isLessThan(100);
  }

  private static StreamLoad startLoad(long seed) {
    return new StreamLoad(seed, 12, 4, 6, 100);
  }
}
