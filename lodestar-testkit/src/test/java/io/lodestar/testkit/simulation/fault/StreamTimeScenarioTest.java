package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamTimeScenarioTest {
  @Test
  void streamFromTimeStartsAfterEarlierChangesThatAreInFlight() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.runMillis(1000);
    var finder = new OffsetFinder(getContext(scenario.otherClient.getTable()));
    List<Integer> buckets = List.of(GroupIds.getBucket(scenario.groupId));
    scenario.cluster.getNodes().forEach(node -> node.getHost().setIoLatency(Duration.ofSeconds(1)));
    var write = scenario.client.write(Scenario.addStock(1));
    scenario.runMillis(30);

    var start = finder.findOffsetsAt(buckets, scenario.simulation.getTrueTimeMicros());
    scenario.runMillis(10);
    assertThat(write).isNotDone();
    scenario.cluster.getNodes().forEach(node -> node.getHost().resetIoLatency());
    scenario.await(write);

    assertThat(scenario.await(start)).isEqualTo(scenario.await(finder.findEndOffsets(buckets)));
  }

  @Test
  void streamFromTimeStartsAfterEarlierChangesThatAHandoverDefers() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.runMillis(1000);
    var finder = new OffsetFinder(getContext(scenario.otherClient.getTable()));
    List<Integer> buckets = List.of(GroupIds.getBucket(scenario.groupId));
    SimulatedNode leader = scenario.awaitLeader();
    SimulatedNode successor = scenario.listFollowers().getFirst();
    scenario.network.block(leader.getHostName(), successor.getHostName());
    assertThat(scenario.getReplica(leader).transferLeadership(successor.getId())).isTrue();
    long lastIndex = scenario.getReplica(leader).getLastIndex();
    var write = scenario.client.write(Scenario.addStock(1));
    scenario.runMillis(30);

    var start = finder.findOffsetsAt(buckets, scenario.simulation.getTrueTimeMicros());
    scenario.runMillis(10);
    assertThat(scenario.getReplica(leader).getLastIndex()).isEqualTo(lastIndex);
    scenario.await(write);
    assertThat(scenario.awaitLeader()).isSameAs(leader);

    assertThat(scenario.await(start)).isEqualTo(scenario.await(finder.findEndOffsets(buckets)));
  }
}
