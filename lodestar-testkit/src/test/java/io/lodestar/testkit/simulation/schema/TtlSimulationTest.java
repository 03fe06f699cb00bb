package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rows expire while clients write them again, nodes fail, and clocks jump. {@code -DfirstSeed} and
 * {@code -DseedCount} select other runs.
 */
class TtlSimulationTest {
  private static final int NODE_COUNT = 4;
  private static final int ROUND_COUNT = 10;

  private SchemaScenario scenario;
  private SplittableRandom random;
  private ExpiryObserver observer;
  private int keyCount;
  private int pendingCount;
  private int deleteCount;
  private boolean isWriting = true;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rowsExpireInTimeAndViewsAgree(long seed) {
    // Odd seeds cut the log at once, so that the expired keys come from history.
    Map<String, String> settings =
        Map.of(
            "wal.retained-size", seed % 2 == 1 ? "0" : "1GiB",
            "tiering.interval", "700ms",
            "history.compaction-interval", "2s",
            "history.base-interval", seed % 4 == 1 ? "3s" : "1h",
            "history.base-min-changes", "1");
    scenario = new SchemaScenario(seed, NODE_COUNT, settings, ExpiryObserver.COLUMNS, 3);
    random = scenario.simulation.getRandom().split();
    Duration ttl = Duration.ofSeconds(random.nextInt(2, 20));
    // A key is written about once per TTL, so updates often meet the row's expiry.
    keyCount = (int) (ttl.toMillis() / 20);
    scenario.await(
        scenario.admin.setTableOptionsAsync(
            scenario.getName(), Map.of("ttl", ttl.toSeconds() + "s")));
    observer = new ExpiryObserver(scenario);
    submitWrites();

    for (int round = 0; round < ROUND_COUNT; round++) {
      scenario.simulation.schedule(Duration.ofMillis(random.nextInt(4000)), injectFault());
      scenario.simulation.runFor(Duration.ofMillis(4000 + random.nextInt(1000)));
      scenario.awaitReplicas();
    }
    isWriting = false;
    scenario.cluster.pollUntil("all writes are answered", () -> pendingCount == 0);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    Duration maxLifetime = ttl.plusMinutes(1).plus(ttl.dividedBy(100));
    observer.waitUntilEmpty(maxLifetime);

    assertThat(observer.getLifetimes())
        .hasSizeGreaterThan(100)
        .allSatisfy(lifetime -> assertThat(lifetime).isBetween(ttl, maxLifetime));
    assertThat(observer.getChanges())
        .filteredOn(change -> change.type() == ChangeType.DELETE && !change.expired())
        .hasSize(deleteCount);
    verifyTable(scenario.table);
    scenario.await(scenario.admin.restoreTableAsync("copy", scenario.getName(), null, 0));
    verifyTable(scenario.await(scenario.client.openTableAsync("copy")));
  }

  private Runnable injectFault() {
    SimulatedNode node = scenario.cluster.getNode(1 + random.nextInt(NODE_COUNT));
    switch (random.nextInt(7)) {
      case 0 -> node.kill();
      case 1 -> node.replaceDisk(new MemoryDisk());
      case 2 -> node.cutPower(/* keepsWitness= */ true);
      case 3 -> {
        scenario.cluster.partitionFromNodes(node);
        return scenario.simulation.getNetwork()::heal;
      }
      case 4 -> {
        node.getProcess().pause();
        return node.getProcess()::resume;
      }
      case 5 -> {
        scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
        return () -> scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
      }
      default -> {
        node.getHost().setClockOffset(Duration.ofDays(random.nextInt(-30, 30)));
        return () -> node.getHost().setClockOffset(Duration.ZERO);
      }
    }
    return node::start;
  }

  private void submitWrites() {
    if (!isWriting) {
      return;
    }
    int id = random.nextInt(keyCount);
    boolean isDelete = random.nextInt(10) == 0;
    pendingCount++;
    (isDelete ? scenario.table.writeAsync(Write.delete(Row.of("id", id))) : observer.writeRow(id))
        .whenComplete(
            (result, failure) -> {
              pendingCount--;
              deleteCount += isDelete && result instanceof WriteResult.Applied ? 1 : 0;
              if (failure != null) {
                scenario.simulation.fail("a write of id=" + id + " failed", failure);
              }
            });
    scenario.simulation.schedule(Duration.ofMillis(random.nextInt(40)), this::submitWrites);
  }

  private void verifyTable(Table table) {
    for (boolean prefersHistory : new boolean[] {false, true}) {
      List<Change> changes =
          scenario.readChanges(table, StreamOptions.DEFAULT.withPreferHistory(prefersHistory));
      assertThat(sortChanges(changes)).isEqualTo(sortChanges(observer.getChanges()));
    }
    for (int id = 0; id < keyCount; id++) {
      assertThat(scenario.await(table.lookupRowAsync(Row.of("id", id)))).isEmpty();
    }
    scenario.assertAuditPasses(table.getInfo());
  }

  private static List<Change> sortChanges(List<Change> changes) {
    return changes.stream().sorted(Comparator.comparingInt(Change::bucket)).toList();
  }
}
