package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Table;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes in three racks lead two buckets each, and each rack has one reader. */
class RackLocalStreamTest {
  private final StreamLoad load =
      new StreamLoad(Long.getLong("seed", 1), 3, Map.of("rack", "a,b,c"), 6, 3, 2, 100);

  /** The writer is the first client, so the first reader is in the third rack. */
  private final SimulatedNode rackNode = load.cluster.getNode(3);

  private final Set<String> blockSources = new TreeSet<>();
  private String readerHost = load.readerProcesses.getFirst().getHost().getName();

  @BeforeEach
  void recordBlockSources() {
    load.simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, frame) -> {
              if (frame[0] == FrameType.STREAM_CHANGES && target.equals(readerHost)) {
                blockSources.add(source);
              }
              return frame;
            });
    load.runSeconds(12);
  }

  @Test
  void readerGetsAllBucketsFromItsRack() {
    assertReadsFromRack();
  }

  @Test
  void readerUsesTheLeadersWhileItsReplicaIsDown() {
    rackNode.kill();
    assertReadsFromLeaders();

    rackNode.start();
    load.runSeconds(20);
    assertReadsFromRack();
  }

  @Test
  void readerLeavesAReplicaThatIsCutOffFromTheLeaders() {
    load.cluster.partitionFromNodes(rackNode);
    assertReadsFromLeaders();

    load.simulation.getNetwork().heal();
    load.runSeconds(20);
    assertReadsFromRack();
  }

  @Test
  void readerLeavesAReplicaWhoseDiskStalls() {
    rackNode.getHost().setIoLatency(Duration.ofMinutes(1));
    load.runSeconds(3);
    assertThat(load.runSeconds(15).deliveryMillis()).isLessThan(1500);
  }

  @Test
  void readerWithoutARackGetsNothingFromFollowers() {
    load.cluster.setClientRacks(List.of(""));
    var client = load.startClient();
    Table table = load.await(client.client().openTableAsync("t"));
    readerHost = client.process().getHost().getName();
    blockSources.clear();
    // The client tries each bucket's first replica, which then is a follower with other readers.
    load.cluster.partitionFromNodes(rackNode);
    load.runSeconds(3);
    load.simulation.getNetwork().heal();
    load.runSeconds(1);

    ChangeStream stream = load.await(table.openStreamAsync(StreamOptions.DEFAULT));
    load.runSeconds(0.5);

    assertThat(stream.nextChange(Duration.ZERO)).isNotNull();
    assertThat(blockSources).containsExactly("node1", "node2");
  }

  @Test
  void startOffsetBeyondTheEndFailsOnAFollowerToo() {
    for (String rack : List.of("a", "b", "c")) {
      load.cluster.setClientRacks(List.of(rack));
      Table table = load.await(load.startClient().client().openTableAsync("t"));
      var options = StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(Map.of(0, 1L << 40)));

      assertThatThrownBy(
              () -> {
                ChangeStream stream = load.await(table.openStreamAsync(options));
                load.runSeconds(2);
                stream.poll(Duration.ZERO);
              })
          .hasMessageContaining("beyond");
    }
  }

  private void assertReadsFromRack() {
    blockSources.clear();
    assertThat(load.runSeconds(10).deliveryMillis()).isLessThan(200);
    assertThat(blockSources).containsExactly(rackNode.getHostName());
  }

  private void assertReadsFromLeaders() {
    assertThat(load.runSeconds(3).deliveryMillis()).isLessThan(2000);
    blockSources.clear();
    assertThat(load.runSeconds(10).deliveryMillis()).isLessThan(300);
    assertThat(blockSources).containsExactly("node1", "node2");
  }
}
