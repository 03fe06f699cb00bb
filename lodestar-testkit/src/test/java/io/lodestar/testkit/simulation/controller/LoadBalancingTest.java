package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Covers the whole path from a leader's request counters to a transfer of leadership. */
class LoadBalancingTest {
  private static final int SERVER_COUNT = 3;
  private static final int BUCKET_COUNT = 9;
  private static final int HOT_LOOKUPS_PER_SECOND = 400;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SERVER_COUNT, Map.of("tiering.interval", "30s"));
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);
  private final Table table = admin.createTable("stock", BUCKET_COUNT);

  @Test
  void spreadsHotBucketsOfOneNodeWithoutFailingRequests() {
    List<Row> keys = writeOneKeyPerBucket();
    List<Integer> hotBuckets =
        IntStream.range(0, BUCKET_COUNT).filter(bucket -> getLeader(bucket) == 1).boxed().toList();
    assertThat(hotBuckets).hasSize(SERVER_COUNT);
    List<Row> hotKeys = hotBuckets.stream().map(keys::get).toList();

    sendLookups(hotKeys, Duration.ofMinutes(4));
    assertThat(hotBuckets).as("a short burst moves nothing").map(this::getLeader).containsOnly(1);

    sendLookups(hotKeys, Duration.ofMinutes(4));
    assertThat(hotBuckets).map(this::getLeader).containsExactlyInAnyOrder(1, 2, 3);
  }

  private List<Row> writeOneKeyPerBucket() {
    var keys = new Row[BUCKET_COUNT];
    LongStream.range(0, 10 * BUCKET_COUNT)
        .mapToObj(id -> Row.of("id", id))
        .forEach(
            key -> {
              var result = (WriteResult.Applied) admin.await(table.writeAsync(Write.upsert(key)));
              keys[result.bucket()] = key;
            });
    return List.of(keys);
  }

  private void sendLookups(List<Row> keys, Duration duration) {
    for (int second = 0; second < duration.toSeconds(); second++) {
      List<CompletableFuture<?>> lookups = new ArrayList<>();
      for (int i = 0; i < HOT_LOOKUPS_PER_SECOND; i++) {
        keys.forEach(key -> lookups.add(table.lookupRowAsync(key)));
      }
      simulation.runFor(Duration.ofSeconds(1));
      lookups.forEach(admin::await);
    }
  }

  private int getLeader(int bucket) {
    return cluster
        .findLeader(table.getInfo().getGroupId(bucket))
        .map(SimulatedNode::getId)
        .orElseThrow();
  }
}
