package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.idempotency.KeyHorizons;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A bucket with more idempotency keys than its stored states include. */
class KeyScenarioTest {
  private static final int KEY_COUNT = 3000;
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(90);
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> TOTAL = Field.ofLong("total");
  private static final Write INCREMENT = Write.update(Row.of(ID, 1L), TOTAL.addValue(1L));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          3,
          Map.of(
              "session.timeout", SESSION_TIMEOUT.toSeconds() + "s",
              "wal.retained-size", "0",
              "balance.enabled", "false"));
  private final TimedKeys keys = new TimedKeys(simulation::getTrueTimeMicros);
  private final Table table = createTable();
  private final long groupId = cluster.getNode(1).listBuckets().getFirst().getGroupId();
  private final List<WriteResult> originalResults = writeKeys();
  private final SimulatedNode follower =
      cluster.getNodes().stream().filter(node -> !getReplica(node).isLeader()).findFirst().get();

  @Test
  void keysSurvivePowerLossOfAllNodes() {
    awaitLogCuts();
    cluster.getNodes().forEach(node -> node.cutPower(false));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(writeKeys()).isEqualTo(originalResults);
  }

  @Test
  void replicaThatLostItsKeyBlocksGetsThemFromTheLeader() {
    awaitLogCuts();
    getWal(follower).dropGroup(GroupIds.getCompanion(groupId));
    restartFollower();
    transferLeadershipToFollower();

    assertThat(writeKeys()).isEqualTo(originalResults);
  }

  @Test
  void indexThatNamesLostKeyBlocksIsNotAcceptedAtTheNextRestart() {
    // Without tiering, only the index names blocks.
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    simulation.runFor(Duration.ofSeconds(1));
    follower.listBuckets().getFirst().requestFlush();
    simulation.runFor(Duration.ofSeconds(1));
    GroupLog blocks = getKeyBlocks(follower);
    blocks.truncateSuffix(blocks.getLastIndex() - 20);

    restartFollower();
    restartFollower();
    transferLeadershipToFollower();

    assertThat(writeKeys()).isEqualTo(originalResults);
  }

  @Test
  void idleBucketFreesItsKeysOnlyAfterTheTimeout() {
    simulation.runFor(SESSION_TIMEOUT.minusSeconds(10));
    assertThat(writeKeys()).isEqualTo(originalResults);
    assertThat(getKeyBlocks(follower).getSizeBytes()).isPositive();

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNodes()).allMatch(node -> getKeyBlocks(node).getSizeBytes() == 0);
    follower.kill();
    follower.start();
    cluster.awaitHealthy();
    assertUnknownOutcome(keys.getKey("key-0"));
    assertUnknownOutcome(keys.getKey("key-" + (KEY_COUNT - 1)));
    assertThat(increment(keys.getKey("new"))).isEqualTo(new WriteResult.Applied(0, KEY_COUNT));
  }

  @Test
  void keyWithoutTimeOrOverOneMinuteAheadIsRefusedWithoutEffect() {
    assertThatThrownBy(() -> increment("order-1041")).hasStackTraceContaining("use a UUIDv7");
    assertThatThrownBy(() -> increment(createKey(Duration.ofSeconds(61), "ahead")))
        .hasStackTraceContaining("over a minute ahead");

    assertThat(increment(createKey(Duration.ofSeconds(59), "ahead")))
        .isEqualTo(new WriteResult.Applied(0, KEY_COUNT));
  }

  @Test
  void differentWriteWithSameKeyIsRefusedBeforeAndAfterCommit() {
    String key = keys.getKey("shared");
    Write otherWrite = Write.update(Row.of(ID, 1L), TOTAL.addValue(2L));
    var expected = new WriteResult.Applied(0, KEY_COUNT);

    // Both are sent at once, so that the second finds the first uncommitted.
    CompletableFuture<WriteResult> first = table.writeAsync(INCREMENT, key);
    CompletableFuture<WriteResult> second = table.writeAsync(otherWrite, key);

    assertThatThrownBy(() -> await(second))
        .hasStackTraceContaining("already used for a different write");
    assertThat(await(first)).isEqualTo(expected);
    assertThatThrownBy(() -> await(table.writeAsync(otherWrite, key)))
        .hasStackTraceContaining("already used for a different write");
    assertThat(increment(key)).isEqualTo(expected);
    assertThat(increment(keys.getKey("last"))).isEqualTo(new WriteResult.Applied(0, KEY_COUNT + 1));
  }

  @Test
  void keysWithEqualAndUnorderedTimesApplyOnceAcrossRestart() {
    List<String> mixedKeys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                index ->
                    createKey(
                        Duration.ofSeconds(
                            index % 2 == 0 ? 0 : simulation.getRandom().nextInt(-3600, 60)),
                        "mixed-" + index))
            .toList();
    // Each key is sent twice at once, so that the second attempt finds the first unapplied.
    List<WriteResult> results =
        incrementAll(mixedKeys.stream().flatMap(key -> Stream.of(key, key)).toList());
    assertThat(Lists.partition(results, 2))
        .allMatch(pair -> pair.getFirst().equals(pair.getLast()));
    awaitLogCuts();
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(incrementAll(mixedKeys)).isEqualTo(results.stream().distinct().toList());
    assertThat(increment(keys.getKey("last"))).isEqualTo(new WriteResult.Applied(0, 2 * KEY_COUNT));
  }

  @Test
  void wipedReplicaGetsKeysThatTheLeaderMustReadFromDisk() {
    awaitLogCuts();
    cluster.getNodes().forEach(SimulatedNode::kill);
    follower.replaceDisk(new MemoryDisk());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.awaitHealthy();
    transferLeadershipToFollower();

    assertThat(writeKeys()).isEqualTo(originalResults);
  }

  @Test
  void clocksThatJumpAheadExpireNoKeyEarly() {
    setClockOffsets(Duration.ofDays(30));
    simulation.runFor(SESSION_TIMEOUT.minusSeconds(10));
    String recentKey = keys.getKey("recent");
    WriteResult recent = increment(recentKey);
    assertThat(writeKeys()).isEqualTo(originalResults);
    simulation.runFor(SESSION_TIMEOUT.minusSeconds(10));

    assertThat(increment(recentKey)).isEqualTo(recent);
  }

  @Test
  void operatorResetsHorizonThatWrongClocksHaveRaised() {
    setClockOffsets(Duration.ofDays(30));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(increment(createKey(Duration.ofDays(30), "wrong")).isApplied()).isTrue();
    simulation.runFor(SESSION_TIMEOUT.plusSeconds(20));
    setClockOffsets(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(10));
    assertThatThrownBy(() -> increment(keys.getKey("before")))
        .hasStackTraceContaining("key-horizon NAME --reset");

    await(KeyHorizons.callLeaders(getContext(table), /* isReset= */ true)).forEach(this::await);
    transferLeadershipToFollower();
    simulation.runFor(Duration.ofMillis(100));

    assertThat(increment(keys.getKey("after")))
        .isEqualTo(new WriteResult.Applied(0, KEY_COUNT + 1));
    assertUnknownOutcome(keys.getKey("key-0"));
  }

  private void setClockOffsets(Duration offset) {
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(offset));
  }

  private String createKey(Duration lead, String name) {
    return (simulation.getTrueTimeMicros() / 1000 + lead.toMillis()) + "/" + name;
  }

  private void assertUnknownOutcome(String key) {
    assertThatThrownBy(() -> increment(key)).hasRootCauseInstanceOf(OutcomeUnknownException.class);
  }

  private WriteResult increment(String key) {
    return await(table.writeAsync(INCREMENT, key));
  }

  private List<WriteResult> incrementAll(List<String> idempotencyKeys) {
    List<WriteResult> results = new ArrayList<>();
    for (List<String> part : Lists.partition(idempotencyKeys, 100)) {
      part.stream()
          .map(key -> table.writeAsync(INCREMENT, key))
          .toList()
          .forEach(future -> results.add(await(future)));
    }
    return results;
  }

  private void restartFollower() {
    var synced = new CompletableFuture<Void>();
    getWal(follower).sync(() -> synced.complete(null));
    await(synced);
    follower.kill();
    follower.start();
    cluster.awaitHealthy();
  }

  private void transferLeadershipToFollower() {
    cluster.pollUntil(
        follower + " leads",
        () -> {
          cluster
              .findLeader(groupId)
              .ifPresent(node -> getReplica(node).transferLeadership(follower.getId()));
          return getReplica(follower).isLeader();
        });
  }

  /** Waits until the keys' entries are gone, and only their blocks are left. */
  private void awaitLogCuts() {
    long lastIndex = getReplica(follower).getLastIndex();
    cluster.pollUntil(
        "every log is cut",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> getReplica(node).getLogStartIndex() >= lastIndex));
    assertThat(getReplica(follower).getLogStart().payload().length)
        .isLessThan((int) getKeyBlocks(follower).getSizeBytes() / 3);
  }

  private List<WriteResult> writeKeys() {
    // Each key is created when its part of the list is sent.
    return incrementAll(
        Lists.transform(
            IntStream.range(0, KEY_COUNT).boxed().toList(), index -> keys.getKey("key-" + index)));
  }

  private Table createTable() {
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    Table created =
        await(
            client.createTableAsync(
                TableSpec.of("totals", ID, TOTAL).withPrimaryKey(ID).withBucketCount(1)));
    cluster.awaitHealthy();
    return created;
  }

  private Replica getReplica(SimulatedNode node) {
    return node.findReplica(groupId).orElseThrow();
  }

  private Wal getWal(SimulatedNode node) {
    var shards = node.getNode().getShards();
    return shards.get(GroupIds.getShard(groupId, shards.size())).getWal();
  }

  private GroupLog getKeyBlocks(SimulatedNode node) {
    return getWal(node).getGroup(GroupIds.getCompanion(groupId));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
