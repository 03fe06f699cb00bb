package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bucket with more idempotency keys than its stored states include. */
class KeyScenarioTest {
  private static final int KEY_COUNT = 3000;
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(90);
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> TOTAL = Field.ofLong("total");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          3,
          Map.of(
              "session.timeout", SESSION_TIMEOUT.toSeconds() + "s",
              "wal.retained-size", "0",
              "balance.enabled", "false"));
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
    simulation.runFor(SESSION_TIMEOUT.minusSeconds(10));
    assertThat(writeKeys()).isEqualTo(originalResults);
    assertThat(getKeyBlocks(follower).getSizeBytes()).isPositive();

    simulation.runFor(SESSION_TIMEOUT.plusSeconds(5));

    assertThat(cluster.getNodes()).allMatch(node -> getKeyBlocks(node).getSizeBytes() == 0);
    follower.kill();
    follower.start();
    cluster.awaitHealthy();
    assertThat(writeKeys()).doesNotContainAnyElementsOf(originalResults);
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
    List<WriteResult> results = new ArrayList<>();
    while (results.size() < KEY_COUNT) {
      IntStream.range(results.size(), results.size() + 100)
          .mapToObj(
              key ->
                  table.writeAsync(Write.update(Row.of(ID, 1L), TOTAL.addValue(1L)), "key-" + key))
          .toList()
          .forEach(future -> results.add(await(future)));
    }
    return results;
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
