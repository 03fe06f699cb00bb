package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Field;
import io.lodestar.client.NumericField;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and idempotency keys around a {@code session.timeout} of 60 s. */
class ExpiryScenarioTest {
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> TOTAL = Field.ofLong("total");
  private static final Field<String> NOTE = Field.ofString("note");
  private static final Write INCREMENT = Write.update(Row.of(ID, 1L), TOTAL.addValue(1L));

  private final Simulation simulation = new Simulation(1);
  private final TimedKeys keys = new TimedKeys(simulation::getTrueTimeMicros);
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private Table table;
  private int newKeyCount;
  private Map<String, String> settings =
      Map.of("session.timeout", "60s", "wal.max-size", "512KiB", "wal.retained-size", "0");

  @Test
  void repetitionThatIsDelayedBeforeItsKeyExpiresGetsItsResult() {
    startCluster(3);
    WriteResult original = increment("key");
    runSeconds(59);

    assertThat(incrementDuringPartition("key", 2)).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3600})
  void repetitionThatIsDelayedUntilItsKeyExpiresStaysUnknown(int clockOffsetSeconds) {
    startCluster(3);
    increment("key");
    runSeconds(55);
    simulation
        .getNetwork()
        .getHost(client.hostName())
        .setClockOffset(Duration.ofSeconds(clockOffsetSeconds));

    assertThatThrownBy(() -> incrementDuringPartition("key", 20))
        .hasRootCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> increment("key"))
        .hasRootCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(increment("new")).isEqualTo(new WriteResult.Applied(0, 1));
  }

  @Test
  void repetitionThatFailsWithoutLeaderDoesNotApplyTwice() {
    startCluster(3);
    increment("key");
    cluster.getNodes().forEach(cluster::partitionFromNodes);
    runSeconds(40);
    assertThatThrownBy(() -> increment("key")).hasStackTraceContaining("timed out");
    simulation.getNetwork().heal();
    runSeconds(20);

    assertExpired("key");
  }

  @Test
  void keyDoesNotApplyTwiceAfterOutageWhoseFirstLeaderNeverServes() {
    startCluster(3);
    increment("key");
    long groupId = table.getInfo().getGroupId(0);
    runSeconds(1);
    cluster.getNodes().forEach(cluster::partitionFromNodes);
    runSeconds(10);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> increment("key")).hasStackTraceContaining("timed out");
    }
    runSeconds(5);
    cluster.getNode(3).kill();
    simulation.getNetwork().setLatency(Duration.ofMillis(20));
    simulation.getNetwork().heal();
    killNextLeaderBeforeItServes(groupId);
    runSeconds(10);

    assertExpired("key");
  }

  @Test
  void repetitionThatFullWalRefusesDoesNotApplyTwice() {
    startCluster(1);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    increment("key");
    await(table.writeAsync(Write.upsert(Row.of(ID, 2L).withValue(NOTE, "x".repeat(900_000)))));
    runSeconds(40);
    assertThatThrownBy(() -> increment("key")).hasStackTraceContaining("wal.max-size");
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    runSeconds(25);

    assertExpired("key");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keysExpireOneTimeoutAfterRollingRestart(int nodeCount) {
    startCluster(nodeCount);
    increment("old");
    runSeconds(40);
    WriteResult recent = increment("recent");
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.start();
      cluster.awaitHealthy();
    }
    runSeconds(40);

    assertThat(increment("recent")).isEqualTo(recent);
    runSeconds(30);
    assertExpired("old");
    assertExpired("recent");
  }

  @Test
  void keysExpireOnTimeAfterFailoverWhileTimestampsAreAhead() {
    startCluster(3);
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ofDays(30)));
    runSeconds(10);
    increment("sets the timestamp");
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ZERO));
    runSeconds(10);
    increment("old");
    runSeconds(40);
    cluster.findLeader(table.getInfo().getGroupId(0)).orElseThrow().kill();
    runSeconds(30);

    assertExpired("old");
  }

  @Test
  void keyOutlastsRestartWhoseFirstLeaderNeverServesWhileTimestampsAreAhead() {
    startCluster(3);
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ofDays(30)));
    runSeconds(10);
    increment("sets the timestamp");
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ZERO));
    runSeconds(10);

    checkKeyOutlastsRestartWhoseFirstLeaderNeverServes(Duration.ZERO);
  }

  @Test
  void keyOutlastsRestartWhoseFirstLeaderNeverServesWhileClocksDisagree() {
    startCluster(3);

    checkKeyOutlastsRestartWhoseFirstLeaderNeverServes(Duration.ofHours(-1));
  }

  /** During the outage, each node's clock moves by its id times {@code clockStep}. */
  private void checkKeyOutlastsRestartWhoseFirstLeaderNeverServes(Duration clockStep) {
    WriteResult original = increment("key");
    runSeconds(55);
    cluster.getNodes().forEach(SimulatedNode::kill);
    assertThatThrownBy(() -> increment("key")).hasStackTraceContaining("timed out");
    runSeconds(5);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.getNode(nodeId).getHost().setClockOffset(clockStep.multipliedBy(nodeId));
    }
    simulation.getNetwork().setLatency(Duration.ofMillis(20));
    List<SimulatedNode> majority = List.of(cluster.getNode(1), cluster.getNode(2));
    majority.forEach(SimulatedNode::start);
    long groupId = table.getInfo().getGroupId(0);
    while (majority.stream().anyMatch(node -> node.findReplica(groupId).isEmpty())) {
      simulation.runFor(Duration.ofMillis(1));
    }
    killNextLeaderBeforeItServes(groupId);
    runSeconds(18);

    assertThat(increment("key")).as("repetition after the outage").isEqualTo(original);
  }

  @Test
  void writesOfIdleClientSurviveFailover() {
    startCluster(3);
    writeBurst(table, 1);
    runSeconds(70);
    increment("another writer");
    cluster.findLeader(table.getInfo().getGroupId(0)).orElseThrow().getProcess().pause();

    writeBurst(table, 500);

    assertThat(increment("last")).isEqualTo(new WriteResult.Applied(0, 502));
  }

  @Test
  void idleAndClosedClientsLeaveNoResultsAndIdleBucketExpiresTheirSessions() {
    startCluster(3);
    writeBurst(table, 2000);
    assertThat(getMaxSessionBytes()).isGreaterThan(4000);
    runSeconds(3);
    assertThat(getMaxSessionBytes()).isEqualTo(256);

    writeBurst(table, 2000);
    client.client().close();
    runSeconds(3);
    assertThat(getMaxSessionBytes()).isEqualTo(256);

    runSeconds(60);
    assertThat(getMaxSessionBytes()).isZero();
  }

  @Test
  void resultsOfKilledClientsAreBoundedAndLockOutNoWriter() {
    // Sessions then have their least pool, of 4 MiB.
    settings = Map.of("memory.budget", "1MiB");
    startCluster(1);
    writeBurstsAndKillClients();

    assertThat(getMaxSessionBytes()).isBetween(2048L << 10, 2500L << 10);
  }

  @Test
  void resultsOfKilledClientsDoNotFillSmallWal() {
    settings = Map.of("wal.max-size", "256KiB", "wal.retained-size", "0");
    startCluster(1);
    writeBurstsAndKillClients();
    runSeconds(5);

    assertThat(increment("last").isApplied()).isTrue();
  }

  @Test
  void repetitionThatFailsWhileMajorityIsPausedDoesNotApplyTwice() {
    startCluster(3);
    increment("key");
    runSeconds(20);
    SimulatedNode leader = cluster.findLeader(table.getInfo().getGroupId(0)).orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    followers.forEach(node -> node.getProcess().pause());
    runSeconds(10);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> increment("key")).hasStackTraceContaining("timed out");
    }
    leader.kill();
    followers.forEach(node -> node.getProcess().resume());
    runSeconds(20);

    assertExpired("key");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void repetitionThatFailsWhileAllNodesArePausedDoesNotApplyTwice(int nodeCount) {
    startCluster(nodeCount);
    increment("key");
    cluster.getNodes().forEach(node -> node.getProcess().pause());
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> increment("key")).hasStackTraceContaining("timed out");
    }
    cluster
        .getNodes()
        .forEach(node -> simulation.getNetwork().resetConnections(node.getHostName(), 1));
    cluster.getNodes().forEach(node -> node.getProcess().resume());
    runSeconds(20);

    assertExpired("key");
    runSeconds(70);
    assertExpired("key");
  }

  @Test
  void keysExpireOnTimeIfPausedLeaderRegainsBucketThatAnotherServed() {
    settings = Map.of("session.timeout", "60s", "balance.leader-ramp", "0");
    startCluster(3);
    long groupId = table.getInfo().getGroupId(0);
    var unused = keys.getKey("unused");
    increment("old");
    writeNewKeys(1, 35);
    SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
    leader.getProcess().pause();
    writeNewKeys(1, 12);
    assertThat(cluster.findLeader(groupId).orElseThrow()).isNotEqualTo(leader);
    leader.getProcess().resume();
    writeNewKeys(1, 18);
    assertThat(cluster.findLeader(groupId)).contains(leader);
    writeNewKeys(1, 5);

    // The old key itself is answered for as long as it shares a segment with newer ones.
    assertExpired("unused");
  }

  @Test
  void keyOutlastsShortPauseDuringWhichNoLeaderServes() {
    startCluster(3);
    WriteResult original = increment("key");
    writeNewKeys(1, 45);
    SimulatedNode leader = cluster.findLeader(table.getInfo().getGroupId(0)).orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    followers.forEach(node -> node.getProcess().pause());
    leader.kill();
    runSeconds(12);
    followers.forEach(node -> node.getProcess().resume());
    runSeconds(20);

    assertThat(increment("key")).as("repetition after the pause").isEqualTo(original);
  }

  @Test
  void loadWithinKeyLimitContinuesAfterOutage() {
    settings = Map.of("session.timeout", "60s", "wal.max-size", "256KiB", "wal.retained-size", "0");
    startCluster(1);
    writeNewKeys(55, 130);
    cluster.getNode(1).kill();
    runSeconds(25);
    cluster.getNode(1).start();
    cluster.awaitHealthy();

    assertThatCode(() -> writeNewKeys(55, 70))
        .as("new keys after the outage")
        .doesNotThrowAnyException();
  }

  @Test
  void resultsOfKilledClientsDoNotFailBulkWrites() {
    settings = Map.of("memory.budget", "1MiB");
    startCluster(1);
    writeBurstsAndKillClients();
    // At 32 writes per round trip, 20,000 writes then exceed the request timeout of 30 s.
    simulation.getNetwork().setLatency(Duration.ofMillis(100));

    assertThatCode(() -> writeBurst(table, 20_000))
        .as("writes after clients were killed")
        .doesNotThrowAnyException();
  }

  @Test
  void replicaWhoseSnapshotOmitsOldKeysDoesNotApplyThemAgain() {
    // Keys then have their least pool, of 4 MiB, which limits the snapshots.
    settings =
        Map.of("memory.budget", "1MiB", "wal.retained-size", "0", "balance.enabled", "false");
    startCluster(3);
    writeNewKeys(2000, 100);
    long groupId = table.getInfo().getGroupId(0);
    SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
    Replica leaderReplica = leader.findReplica(groupId).orElseThrow();
    long lastIndex = leaderReplica.getLastIndex();
    cluster.pollUntil("the log is cut", () -> leaderReplica.getLogStartIndex() >= lastIndex);
    WriteResult old = increment("new0");
    WriteResult recent = increment("new150000");

    SimulatedNode wiped = cluster.getNode(leader.getId() % 3 + 1);
    wiped.replaceDisk(new MemoryDisk());
    wiped.start();
    cluster.awaitHealthy();
    assertThat(increment("new0")).isEqualTo(old);
    cluster.pollUntil(
        "the wiped node leads",
        () -> {
          leaderReplica.transferLeadership(wiped.getId());
          return wiped.findReplica(groupId).orElseThrow().isLeader();
        });

    assertExpired("new0");
    assertThat(increment("new150000")).isEqualTo(recent);
    assertThat(increment("last")).isEqualTo(new WriteResult.Applied(0, 200_000));
  }

  @Test
  void idempotencyKeysDoNotFillSmallWal() {
    settings = Map.of("wal.max-size", "256KiB", "wal.retained-size", "0");
    startCluster(1);
    for (int first = 0; first < 20_000; first += 200) {
      IntStream.range(first, first + 200)
          .mapToObj(index -> table.writeAsync(INCREMENT, keys.getKey("key" + index)))
          .toList()
          .forEach(this::await);
    }
    assertExpired("key0");
    assertThat(increment("key19000")).isEqualTo(increment("key19000"));
    assertThat(increment("last")).isEqualTo(new WriteResult.Applied(0, 20_000));

    assertThat(await(table.writeAsync(INCREMENT)).isApplied()).isTrue();
  }

  @Test
  void newKeyWhoseCallWaitsForRestartApplies() {
    startCluster(1);
    increment("expired");
    runSeconds(64);
    SimulatedNode node = cluster.getNode(1);
    node.kill();
    CompletableFuture<WriteResult> write = table.writeAsync(INCREMENT, keys.getKey("new"));
    runSeconds(10);
    node.start();

    assertThat(await(write).isApplied()).isTrue();
  }

  @Test
  void newKeyWhoseCallWaitsForPartitionApplies() {
    startCluster(3);
    increment("expired");
    runSeconds(55);

    assertThat(incrementDuringPartition("new", 20).isApplied()).isTrue();
  }

  private void writeBurstsAndKillClients() {
    for (int job = 0; job < 160; job++) {
      SimulatedClient killed = cluster.startClient(Duration.ofSeconds(30));
      writeBurst(await(killed.client().openTableAsync("totals")), 2000);
      killed.process().kill();
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  /** Nodes 1 and 2 are about to elect a leader. Node 3 is down, and starts afterwards. */
  private void killNextLeaderBeforeItServes(long groupId) {
    List<Replica> replicas =
        Stream.of(1, 2).map(id -> cluster.getNode(id).findReplica(groupId).orElseThrow()).toList();
    long lastIndex = replicas.stream().mapToLong(Replica::getLastIndex).max().orElseThrow();
    // The follower has the new term's first entry, so only it can succeed the leader.
    while (replicas.stream().anyMatch(replica -> replica.getLastIndex() <= lastIndex)) {
      simulation.runFor(Duration.ofMillis(1));
    }
    cluster.getNode(replicas.getFirst().getLeaderId()).kill();
    cluster.getNode(3).start();
  }

  private void startCluster(int nodeCount) {
    cluster = new SimulatedCluster(simulation, nodeCount, settings);
    client = cluster.startClient(Duration.ofSeconds(30));
    table =
        await(
            client
                .client()
                .createTableAsync(
                    TableSpec.of("totals", ID, TOTAL, NOTE)
                        .withPrimaryKey(ID)
                        .withBucketCount(1)
                        .withReplicaCount(nodeCount)));
    cluster.awaitHealthy();
  }

  private long getMaxSessionBytes() {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.listBuckets().getFirst().estimateSessionBytes())
        .max()
        .orElseThrow();
  }

  private void writeNewKeys(int keysPerSecond, int seconds) {
    for (int second = 0; second < seconds; second++) {
      IntStream.range(0, keysPerSecond)
          .mapToObj(_ -> table.writeAsync(INCREMENT, keys.getKey("new" + newKeyCount++)))
          .toList()
          .forEach(this::await);
      runSeconds(1);
    }
  }

  private void writeBurst(Table target, int writeCount) {
    IntStream.range(0, writeCount)
        .mapToObj(_ -> target.writeAsync(INCREMENT))
        .toList()
        .forEach(this::await);
  }

  @CanIgnoreReturnValue
  private WriteResult incrementDuringPartition(String key, int seconds) {
    simulation
        .getNetwork()
        .partition(
            client.hostName(),
            cluster.getNodes().stream().map(SimulatedNode::getHostName).toList());
    simulation.schedule(Duration.ofSeconds(seconds), simulation.getNetwork()::heal);
    return increment(key);
  }

  @CanIgnoreReturnValue
  private WriteResult increment(String key) {
    return await(table.writeAsync(INCREMENT, keys.getKey(key)));
  }

  /** Asserts that a repetition gets an unknown outcome, and writes nothing. */
  private void assertExpired(String key) {
    var row = await(table.lookupRowAsync(Row.of(ID, 1L)));
    assertThatThrownBy(() -> increment(key))
        .hasRootCauseInstanceOf(OutcomeUnknownException.class)
        .hasStackTraceContaining("horizon");
    assertThat(await(table.lookupRowAsync(Row.of(ID, 1L))).orElseThrow().version())
        .isEqualTo(row.orElseThrow().version());
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
