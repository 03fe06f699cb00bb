package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static io.lodestar.testkit.simulation.fault.Scenario.setStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.LeadershipProof;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups for which the client asks followers to confirm the leader. All times are simulated. */
class ThreeHopScenarioTest {
  private record Frame(String sourceHost, String targetHost, ByteWriter body) {}

  private static final String SHARD = "shard-0";
  private static final int LOOKUP_COUNT = 50;

  @ParameterizedTest
  @CsvSource({"3,3,1", "3,3,0", "4,3,2", "5,5,1"})
  void lookupsNeedNoRound(int nodeCount, int replicaCount, String threadCount) {
    Scenario scenario =
        createScenario(nodeCount, replicaCount, Map.of("network.threads", threadCount));
    List<Frame> rounds = recordFrames(scenario, FrameType.PEER_CONFIRMATION);
    runLookups(scenario, scenario.otherClient);

    assertThat(rounds).isEmpty();
    scenario.verify();
  }

  @Test
  void followerWithMoreNetworkThreadsConfirms() {
    Scenario scenario = createScenario(3, 3, Map.of("network.threads", "2"));
    SimulatedNode leader = scenario.awaitLeader();
    scenario.cluster.setSetting("network.threads", "3");
    for (SimulatedNode follower : scenario.listFollowers()) {
      follower.kill();
      follower.start();
      scenario.cluster.awaitHealthy();
    }
    assertThat(scenario.awaitLeader()).isEqualTo(leader);

    for (int i = 0; i < 6; i++) {
      RecordingClient reader = scenario.workload.addClient(Duration.ofSeconds(60));
      runLookups(scenario, reader);
      List<Frame> rounds = recordFrames(scenario, FrameType.PEER_CONFIRMATION);
      runLookups(scenario, reader);
      assertThat(rounds).isEmpty();
    }
  }

  @Test
  void termsThatPrecedeTheirLookupCount() {
    Scenario scenario = createScenario(3, 3, Map.of());
    scenario
        .network
        .getHost(scenario.otherClient.getClient().hostName())
        .setFrameDelay(frame -> frame[0] == FrameType.LOOKUP ? 5_000_000 : 0);
    List<Frame> rounds = recordFrames(scenario, FrameType.PEER_CONFIRMATION);
    runLookups(scenario, scenario.otherClient);

    assertThat(rounds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cutFromClient", "cutFromLeader"})
  void onlyTheFirstLookupWaitsForFailedFollower(String fault) {
    Scenario scenario = createScenario(3, 3, Map.of());
    SimulatedNode follower = findAskedFollower(scenario);
    String readerHost = scenario.otherClient.getClient().hostName();
    switch (fault) {
      case "killed" -> follower.kill();
      case "paused" -> follower.getProcess().pause();
      case "cutFromClient" -> scenario.network.block(readerHost, follower.getHostName());
      default ->
          scenario.network.block(follower.getHostName(), scenario.awaitLeader().getHostName());
    }

    assertThat(measureLookup(scenario, scenario.otherClient)).isLessThan(Duration.ofMillis(2));
    for (int i = 0; i < 300; i++) {
      scenario.runMillis(7);
      // Four hops take less than 0.8 ms, unless ReadIndex itself asks the failed follower.
      assertThat(measureLookup(scenario, scenario.otherClient))
          .isLessThan(Duration.ofMillis(i == 0 ? 2 : 1));
    }
    scenario.verify();
  }

  @Test
  void lookupsStopWaitingForDistantFollower() {
    Scenario scenario = createScenario(3, 3, Map.of());
    // Its terms would never be late, but take longer than a round with the other follower.
    findAskedFollower(scenario).getHost().setFrameDelay(_ -> 650_000);
    for (int i = 0; i < 40; i++) {
      runLookups(scenario, scenario.otherClient);
    }

    for (int i = 0; i < LOOKUP_COUNT; i++) {
      assertThat(measureLookup(scenario, scenario.otherClient))
          .isLessThan(Duration.ofNanos(800_000));
      scenario.runMillis(7);
    }
  }

  @Test
  void clientAsksOtherFollowerOnceTheFirstIsSilent() {
    Scenario scenario = createScenario(3, 3, Map.of());
    SimulatedNode follower = findAskedFollower(scenario);
    follower.getProcess().pause();
    for (int i = 0; i < 4; i++) {
      runLookups(scenario, scenario.otherClient);
    }
    List<Frame> rounds = recordFrames(scenario, FrameType.PEER_CONFIRMATION);
    runLookups(scenario, scenario.otherClient);

    assertThat(rounds).isEmpty();
  }

  @Test
  void followerInLaterTermDoesNotConfirm() {
    Scenario scenario = createScenario(3, 3, Map.of());
    Runnable resumption = replaceHungLeader(scenario);

    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(2);
    resumption.run();
    scenario.verify();
  }

  @Test
  void termsOfEarlierLookupsDoNotConfirm() {
    Scenario scenario = createScenario(3, 3, Map.of());
    List<Frame> earlierTerms = recordFrames(scenario, FrameType.PEER_TERMS);
    runLookups(scenario, scenario.otherClient);
    var repetition = new ByteWriter();
    repetition.writeByte(FrameType.PEER_TERMS);
    earlierTerms.forEach(frame -> repetition.writeBytes(frame.body()));
    scenario.network.setFrameFilter(
        (_, _, frame) -> frame[0] == FrameType.PEER_TERMS ? repetition.toByteArray() : frame);
    Runnable resumption = replaceHungLeader(scenario);

    assertThat(earlierTerms).hasSize(LOOKUP_COUNT);
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(2);
    resumption.run();
    scenario.verify();
  }

  @Test
  void repeatedNonceClosesConnection() {
    Scenario scenario = createScenario(3, 3, Map.of());
    List<Frame> nonces = recordFrames(scenario, FrameType.LOOKUP_NONCE);
    scenario.readStock(scenario.otherClient);
    var repetition = new ByteWriter();
    repetition.writeByte(FrameType.LOOKUP_NONCE);
    repetition.writeBytes(nonces.getLast().body());
    List<byte[]> lookups = new ArrayList<>();
    scenario.network.setFrameFilter(
        (_, _, frame) -> {
          if (frame[0] == FrameType.LOOKUP) {
            lookups.add(frame);
          }
          return frame[0] == FrameType.LOOKUP_NONCE ? repetition.toByteArray() : frame;
        });
    long connectionCount = countReaderConnections(scenario);
    var lookup = scenario.otherClient.lookup(KEY);

    scenario.simulation.runUntil(
        "the leader closes the connection",
        Duration.ofMillis(1),
        () -> countReaderConnections(scenario) < connectionCount);
    assertThat(lookups).isEmpty();
    assertThat(scenario.await(lookup)).isPresent();
  }

  @Test
  void learnerDoesNotConfirm() {
    Scenario scenario = createScenario(4, 3, Map.of("rack", "a,b,c,d", "balance.enabled", "false"));
    SimulatedNode leader = scenario.awaitLeader();
    List<SimulatedNode> voters = scenario.listFollowers();
    SimulatedNode learner =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.groupId).isEmpty())
            .findFirst()
            .orElseThrow();
    ReplicaHost host = learner.getNode().getShards().getFirst().getReplicaHost();
    BooleanSupplier hasRecovered =
        () -> host.getMinConfirmedTerm(leader.getId(), scenario.groupId) != Long.MAX_VALUE;
    // The leader never hears that the learner has caught up.
    learner
        .getHost()
        .setFrameDelay(
            frame ->
                frame[0] == FrameType.PEER_MESSAGES && hasRecovered.getAsBoolean() ? 1L << 40 : 0);
    scenario.await(
        getContext(scenario.workload.getAdminClient())
            .call(
                AdminRpcs.DRAIN_NODE,
                new AdminRpcs.DrainNode(
                    new UUID(0, 1), voters.getFirst().getId(), false, Long.MAX_VALUE)));
    scenario.cluster.pollUntil("the learner has recovered", hasRecovered);
    scenario.cluster.setClientRacks(
        List.of("abcd".substring(learner.getId() - 1, learner.getId())));
    RecordingClient reader = scenario.workload.addClient(Duration.ofSeconds(60));
    List<Frame> terms = recordFrames(scenario, FrameType.PEER_TERMS);
    runLookups(scenario, reader);
    assertThat(terms).map(Frame::sourceHost).contains(learner.getHostName());
    assertThat(scenario.cluster.listVoters(scenario.groupId))
        .contains(leader)
        .doesNotContain(learner);

    scenario.network.partition(
        learner.getHostName(), voters.stream().map(SimulatedNode::getHostName).toList());
    replaceHungLeader(scenario);

    assertThat(scenario.readStock(reader)).isEqualTo(2);
  }

  /** Returns a scenario without load, in which {@code otherClient} asks followers already. */
  private static Scenario createScenario(
      int nodeCount, int replicaCount, Map<String, String> settings) {
    var cluster = new SimulatedCluster(new Simulation(1), nodeCount, settings);
    cluster.setLeadershipProof(LeadershipProof.THREE_HOP);
    var scenario =
        new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 12, replicaCount));
    scenario.stopLoad();
    scenario.await(scenario.client.write(setStock(KEY, 1)));
    // These make each leader open links to all of its peers.
    for (int shop = 0; shop < 100; shop++) {
      scenario.await(scenario.client.lookup(new ItemKey(shop, 0)));
    }
    scenario.runMillis(1000);
    runLookups(scenario, scenario.otherClient);
    return scenario;
  }

  /** Stops the leader's shard, whose published state says that it serves, and writes stock=2. */
  private static Runnable replaceHungLeader(Scenario scenario) {
    Runnable resumption = scenario.awaitLeader().getProcess().pauseLoop(SHARD);
    scenario.await(scenario.client.write(setStock(KEY, 2)));
    return resumption;
  }

  private static SimulatedNode findAskedFollower(Scenario scenario) {
    List<Frame> requests = recordFrames(scenario, FrameType.CONFIRMATION_REQUEST);
    measureLookup(scenario, scenario.otherClient);
    assertThat(requests).hasSize(1);
    return scenario.listFollowers().stream()
        .filter(node -> node.getHostName().equals(requests.getFirst().targetHost()))
        .findFirst()
        .orElseThrow();
  }

  private static long countReaderConnections(Scenario scenario) {
    return scenario.network.countDataConnections(scenario.otherClient.getClient().hostName());
  }

  /** Returns a list that receives the frames of {@code type}, except for keepalives. */
  private static List<Frame> recordFrames(Scenario scenario, int type) {
    List<Frame> frames = new ArrayList<>();
    scenario.network.setFrameFilter(
        (sourceHost, targetHost, frame) -> {
          if (frame[0] == type && frame.length > 1) {
            var body = new ByteWriter();
            body.writeBytes(frame, 1, frame.length - 1);
            frames.add(new Frame(sourceHost, targetHost, body));
          }
          return frame;
        });
    return frames;
  }

  private static void runLookups(Scenario scenario, RecordingClient reader) {
    for (int i = 0; i < LOOKUP_COUNT; i++) {
      assertThat(scenario.readStock(reader)).isEqualTo(1);
      scenario.runMillis(7);
    }
  }

  private static Duration measureLookup(Scenario scenario, RecordingClient reader) {
    long startNanos = scenario.simulation.getNanoTime();
    assertThat(scenario.readStock(reader)).isEqualTo(1);
    return Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos);
  }
}
