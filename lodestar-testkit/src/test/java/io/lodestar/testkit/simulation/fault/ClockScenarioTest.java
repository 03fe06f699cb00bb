package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.cluster.TimedTable.BUCKETS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Table;
import io.lodestar.client.UnconfirmedExpiryException;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.row.Timestamps;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.TimedTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks, against the simulation's true time. */
class ClockScenarioTest {
  private static final String REFUSAL = "cannot be resolved";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("wal.retained-size", "0"));
  private final SimulatedClient client = cluster.startClient(Duration.ofSeconds(30));

  @ParameterizedTest
  @CsvSource({"30, 3", "-30, 3", "30, 1", "-30, 1"})
  void timesResolveDespiteWrongClockOfLeader(int days, int replicaCount) {
    TimedTable table = createTable(replicaCount, Map.of());
    shiftClocks(List.of(getLeader(table)), days);
    runSeconds(2);
    Checkpoint during = writeCheckpoint(table);
    shiftClocks(cluster.getNodes(), 0);
    Checkpoint after = writeCheckpoint(table);
    table.writeToEveryBucket();

    assertResolved(table.getTable(), during);
    assertResolved(table.getTable(), after);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, -30})
  void writesWithoutAgreeingClocksMakeOnlyTheirTimesUnresolvable(int days) {
    TimedTable table = createTable(3, Map.of());
    Checkpoint before = writeCheckpoint(table);
    cluster.getNodes().forEach(SimulatedNode::kill);
    shiftClocks(List.of(cluster.getNode(1)), days);
    cluster.getNode(1).start();
    cluster.getNode(2).start();
    Checkpoint during = writeCheckpoint(table);
    cluster.getNode(3).start();
    runSeconds(3);
    Checkpoint after = writeCheckpoint(table);
    restartNodes();

    assertResolved(table.getTable(), after);
    assertRefused(table.getTable(), during);
    if (days > 0) {
      assertResolved(table.getTable(), before);
    }
  }

  @Test
  void futureTimestampsAreRefusedFromTheLastRightOneAlsoInCopies() {
    TimedTable table = createTable(3, Map.of());
    Checkpoint before = writeCheckpoint(table);
    table.writeToEveryBucket();
    shiftClocks(cluster.getNodes(), 30);
    runSeconds(3);
    Checkpoint during = writeCheckpoint(table);
    cluster.pollUntil(
        "the right timestamps are only in history",
        () -> {
          for (int remaining = 20; remaining > 0; remaining--) {
            table.writeToEveryBucket();
          }
          return cluster.getNodes().stream()
              .flatMap(node -> node.listBuckets().stream())
              .allMatch(
                  bucket ->
                      bucket.getChangelog().getHotStartOffset()
                          > during.offsets().get(bucket.getBucket()));
        });
    shiftClocks(cluster.getNodes(), 0);
    restartNodes();

    for (Table copy : List.of(table.getTable(), restoreTable("whole", null))) {
      assertResolved(copy, before);
      assertRefused(copy, during);
    }
    await(client.client().getAdmin().dropTableAsync("timed"));
    assertThatThrownBy(() -> restoreTable("during", during)).hasMessageContaining(REFUSAL);
    assertThat(findEndOffsets(restoreTable("earlier", before))).isEqualTo(before.offsets());
  }

  @Test
  void clientWhoseClockIsAheadWritesButCannotReadAtItsOwnTime() {
    simulation.getNetwork().getHost(client.hostName()).setClockOffset(Duration.ofDays(30));
    var finder = new OffsetFinder(getContext(createTable(3, Map.of()).getTable()));
    long clientMicros = client.getLoop().getCurrentTimeMicros();

    assertThatThrownBy(() -> await(finder.findOffsetsAsOf(BUCKETS, clientMicros)))
        .hasMessageContaining("in the future");
    assertThatThrownBy(() -> await(finder.findOffsetsAt(BUCKETS, clientMicros)))
        .hasMessageContaining("in the future");
  }

  @Test
  void expiryIsCountedByClusterTimeNotByClientClock() {
    simulation.getNetwork().getHost(client.hostName()).setClockOffset(Duration.ofDays(-30));
    createTable(3, Map.of());
    runSeconds(10);

    assertThatThrownBy(
            () ->
                await(
                    client
                        .client()
                        .getAdmin()
                        .setTableOptionsAsync("timed", Map.of("retention", "5s"))))
        .hasCauseInstanceOf(UnconfirmedExpiryException.class)
        .hasMessageFindingMatch(" (\\d+) of its \\1 changes");
  }

  @Test
  void correctionInTwoStepsExtendsTheRefusal() {
    TimedTable table = createTable(3, Map.of());
    for (int days : List.of(10, 30, 20, 0)) {
      shiftClocks(cluster.getNodes(), days);
      runSeconds(3);
      table.writeToEveryBucket();
    }

    assertRefused(table.getTable(), writeCheckpoint(table));
  }

  @Test
  void refusalOutlastsFutureTimestamps() {
    TimedTable table = createTable(3, Map.of());
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ofSeconds(30)));
    runSeconds(3);
    Checkpoint during = writeCheckpoint(table);
    shiftClocks(cluster.getNodes(), 0);
    runSeconds(40);
    Checkpoint after = writeCheckpoint(table);
    restartNodes();

    for (Table copy : List.of(table.getTable(), restoreTable("whole", null))) {
      assertRefused(copy, during);
      assertResolved(copy, after);
    }
    await(client.client().getAdmin().dropTableAsync("timed"));
    assertThatThrownBy(() -> restoreTable("during", during)).hasMessageContaining(REFUSAL);
  }

  @Test
  void earlierTimesResolveAgainAfterAllClocksWereBehind() {
    TimedTable table = createTable(3, Map.of());
    Checkpoint before = writeCheckpoint(table);
    table.writeToEveryBucket();
    shiftClocks(cluster.getNodes(), -30);
    runSeconds(3);
    Checkpoint during = writeCheckpoint(table);
    shiftClocks(cluster.getNodes(), 0);
    runSeconds(3);
    Checkpoint after = writeCheckpoint(table);

    assertResolved(table.getTable(), before);
    assertRefused(table.getTable(), during);
    assertResolved(table.getTable(), after);
  }

  @Test
  void retentionCountsMonotonicTimeAcrossElectionsAndRestarts() {
    long startNanos = simulation.getNanoTime();
    TimedTable table = createTable(3, Map.of("retention", "60s"));
    shiftClocks(cluster.getNodes(), 30);
    for (int second = 1; await(table.fetchHistoryOffsets()).earliestOffsets()[0] == 0; second++) {
      assertThat(second).as("seconds without expiry").isLessThan(150);
      if (second % 50 == 0) {
        restartNodes();
      } else if (second % 25 == 0) {
        SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
        leader.kill();
        leader.start();
      }
      runSeconds(1);
    }

    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(60));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, -30})
  void historyLagIgnoresWallClocks(int days) {
    TimedTable table = createTable(3, Map.of());
    runSeconds(5);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    table.writeToEveryBucket();
    shiftClocks(cluster.getNodes(), days);
    runSeconds(10);

    Bucket bucket =
        getLeader(table).listBuckets().stream().filter(Bucket::isLeader).findFirst().orElseThrow();
    assertThat(await(bucket.getLagMeter().measureLagMillis())).isBetween(10_000L, 11_500L);
  }

  /** No node can distinguish this run from one in which the clocks had been 30 days behind. */
  @Test
  void timeFollowsAMajorityOfWrongClocks() {
    TimedTable table = createTable(3, Map.of());
    Checkpoint before = writeCheckpoint(table);
    shiftClocks(cluster.getNodes(), 30);
    runSeconds(3);
    Checkpoint during = writeCheckpoint(table);

    var finder = new OffsetFinder(getContext(table.getTable()));
    long shiftedMicros = during.timeMicros() + TimeUnit.DAYS.toMicros(30);
    assertThat(await(finder.findOffsetsAsOf(BUCKETS, shiftedMicros)).getOffsets())
        .containsAllEntriesOf(during.offsets());
    assertThat(await(finder.findOffsetsAsOf(BUCKETS, before.timeMicros())).getOffsets())
        .containsAllEntriesOf(before.offsets());
  }

  /** A true time without writes near it, and the end offsets at that time. */
  private record Checkpoint(long timeMicros, Map<Integer, Long> offsets) {}

  private Checkpoint writeCheckpoint(TimedTable table) {
    table.writeToEveryBucket();
    runSeconds(2);
    var checkpoint =
        new Checkpoint(simulation.getTrueTimeMicros(), findEndOffsets(table.getTable()));
    runSeconds(2);
    return checkpoint;
  }

  private void assertResolved(Table table, Checkpoint checkpoint) {
    var finder = new OffsetFinder(getContext(table));
    assertThat(await(finder.findOffsetsAsOf(BUCKETS, checkpoint.timeMicros())).getOffsets())
        .containsAllEntriesOf(checkpoint.offsets());
    assertThat(await(finder.findOffsetsAt(BUCKETS, checkpoint.timeMicros())).getOffsets())
        .containsAllEntriesOf(checkpoint.offsets());
  }

  private void assertRefused(Table table, Checkpoint checkpoint) {
    var finder = new OffsetFinder(getContext(table));
    assertThatThrownBy(() -> await(finder.findOffsetsAsOf(BUCKETS, checkpoint.timeMicros())))
        .hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> await(finder.findOffsetsAt(BUCKETS, checkpoint.timeMicros())))
        .hasMessageContaining(REFUSAL);
  }

  private Map<Integer, Long> findEndOffsets(Table table) {
    return await(new OffsetFinder(getContext(table)).findEndOffsets(BUCKETS)).getOffsets();
  }

  private TimedTable createTable(int replicaCount, Map<String, String> options) {
    return new TimedTable(cluster, client, "timed", replicaCount, options);
  }

  @CanIgnoreReturnValue
  private Table restoreTable(String name, Checkpoint asOf) {
    var time = asOf == null ? null : Timestamps.toInstant(asOf.timeMicros());
    await(client.client().getAdmin().restoreTableAsync(name, "timed", time, 0));
    return await(client.client().openTableAsync(name));
  }

  private SimulatedNode getLeader(TimedTable table) {
    return cluster.findLeader(table.getTable().getInfo().getGroupId(0)).orElseThrow();
  }

  private static void shiftClocks(List<SimulatedNode> nodes, int days) {
    nodes.forEach(node -> node.getHost().setClockOffset(Duration.ofDays(days)));
  }

  private void restartNodes() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.awaitHealthy();
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
