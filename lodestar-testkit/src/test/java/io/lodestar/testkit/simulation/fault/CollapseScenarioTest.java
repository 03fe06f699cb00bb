package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.lodestar.testkit.simulation.SimulatedHost;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults of many parts at once, under load and with all checkers. All times are simulated. */
class CollapseScenarioTest {
  private static final int BUCKET_COUNT = 12;
  private static final int READER_COUNT = 4;

  private static final Duration MAX_FAILOVER = Duration.ofSeconds(2);

  private static final Duration MAX_REPAIR_LATENCY = Duration.ofMillis(500);

  private final Simulation simulation = new Simulation(Long.getLong("collapse.seed", 1));
  private SimulatedCluster cluster;
  private Scenario scenario;
  private RandomLoad load;
  private boolean isLoadStopped;

  @Test
  void rackIsLostUnderLoad() {
    startLoad(Map.of("rack", "a,b,c"));
    List<SimulatedNode> rack = List.of(cluster.getNode(1), cluster.getNode(4));

    rack.forEach(SimulatedNode::kill);

    assertThat(measureSlowestWrite()).isLessThan(MAX_FAILOVER);
    assertThat(measureWritesUntilRepaired(rack)).isLessThan(MAX_REPAIR_LATENCY);
    verifyPromises();
  }

  @Test
  void rackIsLostOnLimitedLinks() {
    startLoad(Map.of("rack", "a,b,c"));
    limitLinks();
    List<SimulatedNode> rack = List.of(cluster.getNode(1), cluster.getNode(4));

    rack.forEach(SimulatedNode::kill);

    checkWritesOnLimitedLinks(rack);
  }

  @Test
  void secondNodeIsLostOnLimitedLinks() {
    startLoad(Map.of("rack", "a,b,c", "repair.max-moves", "1"));
    limitLinks();
    SimulatedNode first = cluster.getNode(6);
    killAndWaitForRepairStart(first);
    SimulatedNode second = cluster.getNode(3);

    second.kill();

    checkWritesOnLimitedLinks(List.of(first, second));
  }

  @Test
  void secondNodeIsLostDuringRepair() {
    // Node 3 is in the rack of node 6, and so the target of its repair.
    startLoad(Map.of("rack", "a,b,c", "repair.max-moves", "1"));
    SimulatedNode first = cluster.getNode(6);
    killAndWaitForRepairStart(first);
    SimulatedNode second = cluster.getNode(3);

    second.kill();

    assertThat(measureSlowestWrite()).isLessThan(MAX_FAILOVER);
    assertThat(measureWritesUntilRepaired(List.of(first, second))).isLessThan(MAX_REPAIR_LATENCY);
    verifyPromises();
  }

  @Test
  void secondLossThatTakesMajoritiesStallsOnlyTheirBucketsUntilItsNodeReturns() {
    startLoad(Map.of("repair.max-moves", "1"));
    SimulatedNode first = cluster.getNode(6);
    killAndWaitForRepairStart(first);
    List<Long> degradedGroupIds =
        listGroupIds().filter(groupId -> cluster.listVoters(groupId).contains(first)).toList();
    SimulatedNode second = cluster.findLeader(degradedGroupIds.getLast()).orElseThrow();
    List<Long> intactGroupIds =
        listGroupIds().filter(groupId -> keepsMajority(groupId, List.of(first, second))).toList();

    second.kill();

    scenario.runMillis(10_000);
    assertThat(cluster.findLeader(degradedGroupIds.getLast())).isEmpty();
    assertThat(intactGroupIds).isNotEmpty().allMatch(id -> cluster.findLeader(id).isPresent());
    second.start();
    var _ = measureWritesUntilRepaired(List.of(first));
    verifyPromises();
  }

  @Test
  void allClientsReconnectAtOnce() {
    startLoad(Map.of());
    List<RecordingClient> clients =
        Stream.generate(() -> scenario.workload.addClient(Duration.ofSeconds(30)))
            .limit(200)
            .toList();
    for (int round = 0; round < 3; round++) {
      var writes =
          IntStream.range(0, clients.size())
              .mapToObj(i -> clients.get(i).write(Scenario.setStock(new ItemKey(2000 + i, 0), 1)))
              .toList();
      simulation.runFor(Duration.ofNanos(500_000));
      assertThat(writes).anyMatch(write -> !write.isDone());

      for (RecordingClient client : scenario.workload.getClients()) {
        scenario.network.resetConnections(client.getClient().hostName(), 1);
      }

      simulation.runFor(Duration.ofSeconds(2));
      assertThat(writes)
          .allMatch(
              write -> write.isDone() && write.join().outcome() == WriteRecord.Outcome.APPLIED);
    }
    verifyPromises();
  }

  private void startLoad(Map<String, String> overrides) {
    var settings = new HashMap<>(overrides);
    settings.put("repair.delay", "5s");
    cluster = new SimulatedCluster(simulation, 6, settings);
    scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, BUCKET_COUNT, 3));
    load =
        new RandomLoad(
            simulation,
            scenario.workload,
            new RandomLoad.Shape(4, 400, 1000, Duration.ofMillis(50)));
    for (int i = 0; i < READER_COUNT; i++) {
      scenario.workload.addReader(scenario.workload.addClient(Duration.ofSeconds(60)), false);
    }
    scenario.runMillis(3000);
  }

  /** Limits every link, so that the load uses 80% of the busiest. That is about 12 Mbit/s. */
  private void limitLinks() {
    submitLargeWrite(scenario.workload.addClient(Duration.ofSeconds(20)));
    scenario.runMillis(1000);
    List<SimulatedHost> hosts = cluster.getNodes().stream().map(SimulatedNode::getHost).toList();
    long[] startCounts = hosts.stream().mapToLong(SimulatedHost::getSentByteCount).toArray();
    scenario.runMillis(2000);
    long maxBytesPerSecond =
        IntStream.range(0, hosts.size())
            .mapToLong(index -> (hosts.get(index).getSentByteCount() - startCounts[index]) / 2)
            .max()
            .orElseThrow();
    hosts.forEach(host -> host.setLinkRate(maxBytesPerSecond * 5 / 4));
  }

  /** The notes of {@link RandomLoad} compress so well that heartbeats would be most of a link. */
  private void submitLargeWrite(RecordingClient client) {
    if (isLoadStopped) {
      return;
    }
    byte[] note = new byte[3000];
    simulation.getRandom().nextBytes(note);
    var key = new ItemKey(1000 + simulation.getRandom().nextInt(100), 0);
    client.write(
        new Operation(Operation.Kind.UPSERT, key, 1, Base64.getEncoder().encodeToString(note)));
    simulation.schedule(Duration.ofMillis(20), () -> submitLargeWrite(client));
  }

  /** The first writes last until the repair has begun, so its limit applies to them too. */
  private void checkWritesOnLimitedLinks(List<SimulatedNode> lostNodes) {
    assertThat(measureSlowestWrite()).isLessThan(MAX_REPAIR_LATENCY);
    assertThat(measureWritesUntilRepaired(lostNodes)).isLessThan(MAX_REPAIR_LATENCY);
    verifyPromises();
  }

  /** A group whose repair has removed its lost voter has only two, and needs both. */
  private boolean keepsMajority(long groupId, List<SimulatedNode> lostNodes) {
    List<SimulatedNode> voters = cluster.listVoters(groupId);
    return 2 * voters.stream().filter(lostNodes::contains).count() < Math.max(1, voters.size());
  }

  private void killAndWaitForRepairStart(SimulatedNode node) {
    long initialCount = countReplicas(node);
    node.kill();
    simulation.runUntil(
        "the repair has begun", SimulatedCluster.TIMEOUT, () -> countReplicas(node) < initialCount);
    assertThat(countReplicas(node)).as("replicas that are not repaired yet").isPositive();
  }

  private Duration measureSlowestWrite() {
    return scenario.workload.writeToEveryBucket(scenario.client);
  }

  /** Returns the slowest write until each bucket has three voters besides {@code lostNodes}. */
  private Duration measureWritesUntilRepaired(List<SimulatedNode> lostNodes) {
    long deadlineNanos = simulation.getNanoTime() + SimulatedCluster.TIMEOUT.toNanos();
    Duration slowest = Duration.ZERO;
    while (!listGroupIds().allMatch(groupId -> isRepaired(groupId, lostNodes))) {
      assertThat(simulation.getNanoTime()).as("the end of the repair").isLessThan(deadlineNanos);
      slowest = Comparators.max(slowest, measureSlowestWrite());
      scenario.runMillis(200);
    }
    return slowest;
  }

  private boolean isRepaired(long groupId, List<SimulatedNode> lostNodes) {
    List<SimulatedNode> voters = cluster.listVoters(groupId);
    return voters.size() == 3 && Collections.disjoint(voters, lostNodes);
  }

  private Stream<Long> listGroupIds() {
    return IntStream.range(0, BUCKET_COUNT).mapToObj(scenario.workload::getGroupId);
  }

  /** Counts the buckets that have {@code node} as a voter, or no leader that could tell. */
  private long countReplicas(SimulatedNode node) {
    return listGroupIds()
        .map(cluster::listVoters)
        .filter(voters -> voters.isEmpty() || voters.contains(node))
        .count();
  }

  private void verifyPromises() {
    load.stop();
    isLoadStopped = true;
    scenario.verify();
  }
}
