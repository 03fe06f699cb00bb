package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Network faults that spare a leader's heartbeats. */
class PartialLinkScenarioTest {
  private static final long DROP_NANOS = Duration.ofHours(1).toNanos();
  private static final Duration MAX_STALL = Duration.ofSeconds(6);

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode leader =
      scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();

  @ParameterizedTest
  @ValueSource(ints = {0, 90})
  void leaderWithBlockedPortGivesUpAllGroups(int idleSeconds) {
    scenario.stopLoad();
    scenario.runMillis(1000L * idleSeconds);
    scenario.network.blockPort(leader.getHostName());
    scenario.runMillis(3000);

    assertThat(leader.listBuckets()).noneMatch(Bucket::isLeader);
    assertThat(scenario.cluster.findLeader(GroupIds.CONTROLLER)).get().isNotEqualTo(leader);
    assertThat(scenario.measureWrite()).isLessThan(MAX_STALL);
    scenario.waitForStatusText("too few live replicas");
    scenario.verify();
  }

  @Test
  void stalledMessageConnectionsAreReplaced() {
    scenario.makeLeader(leader);
    leader.getHost().setFrameDelay(frame -> frame[0] == FrameType.PEER_MESSAGES ? DROP_NANOS : 0);
    scenario.runMillis(300);
    leader.getHost().setFrameDelay(_ -> 0);

    assertThat(scenario.measureWrite()).isLessThan(MAX_STALL);
    scenario.verify();
  }

  @Test
  void leaderWhoseLargePacketsAreDroppedIsReplaced() {
    scenario.makeLeader(leader);
    leader
        .getHost()
        .setFrameDelay(
            frame ->
                frame.length > 1500
                        && frame[0] >= FrameType.PEER_HELLO
                        && frame[0] < FrameType.TRANSFER_REQUEST
                    ? DROP_NANOS
                    : 0);

    for (int stock = 0; stock < 20; stock++) {
      var write =
          scenario.client.write(new Operation(Operation.Kind.UPSERT, KEY, stock, "n".repeat(4000)));
      scenario.simulation.runUntil("a large write completes", MAX_STALL, write::isDone);
      scenario.runMillis(1000);
    }
    assertThat(leader.listBuckets()).noneMatch(Bucket::isLeader);
    scenario.waitForStatusText("too few live replicas");
    leader.getHost().setFrameDelay(_ -> 0);
    scenario.verify();
  }
}
