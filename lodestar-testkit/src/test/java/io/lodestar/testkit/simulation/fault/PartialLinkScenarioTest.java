package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.config.Settings;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

  /** On a slow network, the replies to appends return on the leader's connection. */
  @Test
  void connectionsThatLoseOnlyTheRepliesAreReplaced() {
    scenario.network.setLatency(Duration.ofMillis(10));
    scenario.runMillis(5000);
    List<SimulatedNode> followers = scenario.listFollowers();
    for (SimulatedNode node : followers) {
      node.getHost().setFrameDelay(frame -> frame[0] == FrameType.PEER_MESSAGES ? DROP_NANOS : 0);
    }
    var write = scenario.client.write(Scenario.addStock(1));
    scenario.runMillis(300);
    followers.forEach(node -> node.getHost().setFrameDelay(_ -> 0));

    scenario.simulation.runUntil("the write completes", MAX_STALL, write::isDone);
    scenario.verify();
  }

  @Test
  void callAvoidsConnectionThatHasAnsweredNothingForSeconds() {
    SimulatedClient client = scenario.cluster.startClient(SimulatedCluster.TIMEOUT);
    Supplier<CompletableFuture<Empty>> ping =
        () ->
            getContext(client.client())
                .getRpc()
                .call(
                    new Address(leader.getHostName(), Settings.DEFAULT_PORT),
                    RpcServer.PING,
                    Empty.INSTANCE,
                    DROP_NANOS);
    scenario.await(ping.get());
    scenario.network.stallConnections(client.hostName(), 1);
    var lostCall = ping.get();
    scenario.runMillis(6000);
    var retry = ping.get();
    scenario.runMillis(100);

    assertThat(retry).isCompleted();
    assertThat(lostCall).isNotDone();

    // Its caller's pings use the new connection, and so cannot show that the reply is lost.
    scenario.runMillis(30_000);
    assertThat(lostCall).isCompletedExceptionally();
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
