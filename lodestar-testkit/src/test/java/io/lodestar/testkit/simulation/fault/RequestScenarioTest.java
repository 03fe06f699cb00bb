package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.check.WriteRecord.Outcome;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes and lookups while leaders, networks and clocks fail. */
class RequestScenarioTest {
  private static final Duration SLOW_DISK_LATENCY = Duration.ofMillis(200);

  @Test
  void idempotencyKeyOutlastsAClockJumpButNotTheSessionTimeout() {
    var scenario = new Scenario(1, 3, Map.of("session.timeout", "10s"));
    scenario.stopLoad();
    Table table = scenario.client.getTable();
    Write delete = Write.delete(Row.of("shop", KEY.shop()).withValue("item", KEY.item()));
    String key = new TimedKeys(scenario.simulation::getTrueTimeMicros).getKey("key");
    WriteResult original = scenario.await(table.writeAsync(delete, key));

    scenario.awaitLeader().getHost().setClockOffset(Duration.ofHours(1));
    scenario.runMillis(2000);
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 1)));
    scenario.runMillis(100);
    assertThat(scenario.await(table.writeAsync(delete, key))).isEqualTo(original);

    scenario.runMillis(12_000);
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 1)));
    scenario.runMillis(100);
    assertThatThrownBy(() -> scenario.await(table.writeAsync(delete, key)))
        .hasRootCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void nodeThatMissedTheCreationOfTableDoesNotDenyIt() {
    var cluster = new SimulatedCluster(new Simulation(1), 4, Map.of());
    SimulatedNode outdated = cluster.getNode(4);
    cluster.partitionFromNodes(outdated);
    var scenario = new Scenario(cluster, new Workload(cluster, 1, 3));
    SimulatedClient client = scenario.client.getClient();
    scenario.network.partition(client.hostName(), List.of("node1", "node2", "node3"));

    var refresh = getContext(scenario.client.getTable()).refreshInfo();
    var opening = client.client().openTableAsync(scenario.workload.getTable().name());
    scenario.runMillis(20_000);
    scenario.network.heal();

    assertThat(scenario.await(refresh)).isEqualTo(scenario.workload.getTable());
    assertThat(scenario.await(opening).getInfo()).isEqualTo(scenario.workload.getTable());
    scenario.verify();
  }

  @Test
  void concurrentReservationsNeverOversell() {
    var scenario = new Scenario(1);
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 100)));
    List<Consumer<SimulatedNode>> faults =
        List.of(
            SimulatedNode::kill,
            node -> node.getProcess().pause(),
            scenario.cluster::partitionFromNodes);
    List<CompletableFuture<WriteRecord>> reservations = new ArrayList<>();

    for (Consumer<SimulatedNode> fault : faults) {
      SimulatedNode leader = scenario.awaitLeader();
      reserve(scenario, 30, reservations);
      scenario.simulation.runFor(Duration.ofNanos(700_000));
      fault.accept(leader);
      scenario.runMillis(2500);
      leader.start();
      leader.getProcess().resume();
      scenario.network.heal();
      scenario.cluster.awaitHealthy();
    }
    reserve(scenario, 910, reservations);
    scenario.simulation.runFor(Duration.ofNanos(700_000));
    scenario.awaitLeader().kill();
    scenario.verify();

    assertThat(
            reservations.stream()
                .collect(
                    Collectors.groupingBy(write -> write.join().outcome(), Collectors.counting())))
        .isEqualTo(Map.of(Outcome.APPLIED, 100L, Outcome.NOT_APPLICABLE, 900L));
    assertThat(scenario.readStock(scenario.client)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAfterLostReplyGetsTheOriginalResult(boolean changesLeader) {
    var scenario = new Scenario(2);
    SimulatedNode leader = scenario.awaitLeader();
    String clientHost = scenario.client.getClient().hostName();

    scenario.network.block(leader.getHostName(), clientHost);
    var increment = scenario.client.write(Scenario.addStock(1));
    scenario.runMillis(50);
    WriteRecord laterWrite = scenario.await(scenario.otherClient.write(Scenario.addStock(10)));
    assertThat(increment).isNotDone();
    scenario.network.resetConnections(clientHost, 1);
    if (changesLeader) {
      leader.kill();
    }
    scenario.network.heal();

    assertThat(scenario.await(increment).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(increment.join().offset()).isLessThan(laterWrite.offset());
    assertThat(scenario.readStock(scenario.client)).isEqualTo(11);
    scenario.verify();
  }

  @Test
  void deposedLeaderAnswersNoLookup() {
    var scenario = new Scenario(3);
    SimulatedNode oldLeader = scenario.awaitLeader();

    // The reader is paused too, so that it does not notice the silence and move on.
    scenario.otherClient.getClient().process().pause();
    oldLeader.getProcess().pause();
    scenario.cluster.partitionFromNodes(oldLeader);
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    oldLeader.getProcess().resume();
    scenario.otherClient.getClient().process().resume();
    scenario.runMillis(5);

    assertThat(scenario.getReplica(oldLeader).isLeader())
        .as("it still believes that it leads")
        .isTrue();
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(5);
    scenario.verify();
  }

  @Test
  void lookupsAfterTransferToSlowDiskAreCurrent() {
    var scenario = new Scenario(4);
    SimulatedNode leader = scenario.awaitLeader();
    SimulatedNode slowNode = scenario.listFollowers().getFirst();
    scenario
        .workload
        .addReader(scenario.otherClient, false)
        .setListener(change -> scenario.client.lookup(change.key()));

    int stock = 0;
    for (int round = 0; round < 3; round++) {
      // A slow candidate may lose to another node while it syncs its vote, so only the lookups
      // count.
      recoverDisk(scenario, slowNode);
      slowNode.getHost().setIoLatency(SLOW_DISK_LATENCY);
      boolean unused = checkLookupsDuringTransfer(scenario, slowNode, ++stock, () -> {});
      recoverDisk(scenario, slowNode);
      scenario.makeLeader(leader);

      // A disk that becomes slow once the votes are cast delays only the new leader's first commit.
      long term = scenario.getReplica(leader).getTerm();
      Runnable fault =
          () -> {
            scenario.simulation.runUntil(
                "the target asks for votes",
                Duration.ofSeconds(1),
                () -> scenario.getReplica(leader).getTerm() > term);
            slowNode.getHost().setIoLatency(SLOW_DISK_LATENCY);
          };
      assertThat(checkLookupsDuringTransfer(scenario, slowNode, ++stock, fault)).isTrue();
      assertThat(checkLookupsDuringTransfer(scenario, leader, ++stock, () -> {})).isTrue();
    }

    assertThat(scenario.getReplica(leader).getTerm()).isGreaterThan(4);
    scenario.verify();
  }

  /** A node accepts no leadership for a while after it has detected that its disk is slow. */
  private static void recoverDisk(Scenario scenario, SimulatedNode node) {
    node.getHost().resetIoLatency();
    scenario.runMillis(15_000);
  }

  /** Runs {@code fault} after the start of the transfer. Returns whether {@code target} has led. */
  private static boolean checkLookupsDuringTransfer(
      Scenario scenario, SimulatedNode target, int stock, Runnable fault) {
    scenario.await(scenario.client.write(Scenario.setStock(KEY, stock)));
    scenario.getReplica(scenario.awaitLeader()).transferLeadership(target.getId());
    fault.run();
    boolean hasTargetLed = false;
    for (int step = 0; step < 100; step++) {
      assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(stock);
      hasTargetLed |= scenario.getReplica(target).getLeaderId() == target.getId();
      scenario.runMillis(10);
    }
    return hasTargetLed;
  }

  @Test
  void oneWayPartitionsAndClockJumpsCauseNoEndlessElections() {
    var scenario = new Scenario(5);
    for (int variant = 0; variant < 4; variant++) {
      SimulatedNode leader = scenario.awaitLeader();
      for (SimulatedNode follower : scenario.listFollowers().subList(0, 1 + variant / 2)) {
        if (variant % 2 == 0) {
          scenario.network.block(leader.getHostName(), follower.getHostName());
        } else {
          scenario.network.block(follower.getHostName(), leader.getHostName());
        }
      }
      scenario.runMillis(4000);
      long termSum = scenario.sumTerms();
      scenario.awaitLeader().getHost().setClockOffset(Duration.ofHours(variant % 2 == 0 ? 1 : -1));
      scenario.runMillis(4000);

      assertThat(scenario.sumTerms()).as("terms in variant %d", variant).isEqualTo(termSum);
      assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(1));
      scenario.network.heal();
      scenario.cluster.awaitHealthy();
    }
    scenario.verify();
  }

  @Test
  void dataPathSurvivesWithoutControllerMajority() {
    var scenario = new Scenario(6, 6, Map.of());
    List<Integer> controllers =
        scenario
            .cluster
            .getNode(1)
            .findMetadata()
            .orElseThrow()
            .findPlacement(GroupIds.CONTROLLER)
            .replicas();
    List<ItemChange> changes = new ArrayList<>();
    scenario.workload.addReader(scenario.client, false).setListener(changes::add);
    scenario.runMillis(100);
    List<SimulatedNode> victims =
        controllers.stream()
            .map(scenario.cluster::getNode)
            .sorted(Comparator.comparing(node -> node.findReplica(scenario.groupId).isPresent()))
            .limit(2)
            .toList();
    // The bucket loses only its leader, which may be one of the two controller nodes.
    if (victims.getLast().findReplica(scenario.groupId).isPresent()) {
      scenario.makeLeader(victims.getLast());
    }
    SimulatedNode leader = scenario.awaitLeader();

    victims.stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::kill);
    scenario.runMillis(2000);
    leader.kill();

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(1));
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(1);
    scenario.runMillis(3000);
    assertThat(changes).anyMatch(change -> change.key().equals(KEY) && change.after().stock() == 1);
    assertThat(scenario.cluster.findLeader(GroupIds.CONTROLLER)).isEmpty();
    scenario.verify();
  }

  @Test
  void overloadIsPushedBackWithoutElections() {
    var scenario = new Scenario(7, 3, Map.of("index.memory", "64MiB", "wal.segment-size", "4MiB"));
    scenario.workload.addReader(scenario.otherClient, false).setStalled(true);
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(400)));
    Replica leader = scenario.getReplica(scenario.awaitLeader());
    long termSum = scenario.sumTerms();
    String note = "x".repeat(50_000);

    long maxBacklogBytes = 0;
    for (int i = 0; i < 1000; i++) {
      scenario.client.write(new Operation(Kind.UPSERT, new ItemKey(KEY.shop(), 1 + i), i, note));
      scenario.runMillis(1);
      maxBacklogBytes = Math.max(maxBacklogBytes, leader.getBacklogBytes());
    }
    assertThat(scenario.client.getPendingCount()).as("writes that wait").isGreaterThan(700);
    scenario.cluster.getNodes().forEach(node -> node.getHost().resetIoLatency());

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(3));
    assertThat(maxBacklogBytes).isLessThan(20 << 20);
    assertThat(scenario.sumTerms()).isEqualTo(termSum);
    scenario.verify();
  }

  private static void reserve(
      Scenario scenario, int count, List<CompletableFuture<WriteRecord>> reservations) {
    for (int i = 0; i < count; i++) {
      RecordingClient client = i % 2 == 0 ? scenario.client : scenario.otherClient;
      reservations.add(client.write(new Operation(Kind.RESERVE_STOCK, KEY, 1, "")));
    }
  }
}
