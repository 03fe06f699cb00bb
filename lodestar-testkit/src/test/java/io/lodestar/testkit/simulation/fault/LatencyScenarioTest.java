package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The latency of requests, in simulated time, while a disk slows or the load changes. */
class LatencyScenarioTest {
  private static final Duration WRITE_LIMIT = Duration.ofMillis(20);

  /** Writes to uniform keys, and one lookup for every five writes. */
  private record Load(int writesPerSecond, int noteLength, int keyCount, int clientCount) {}

  private final List<RecordingClient> clients = new ArrayList<>();

  /** An fsync takes from 1 to 10 operations, depending on the file system. */
  @ParameterizedTest
  @CsvSource({
    "10, 1", "10, 10", "20, 3", "20, 10", "50, 1", "50, 10", "100, 1", "100, 3", "200, 1", "200, 3",
    "500, 1", "500, 3", "500, 10"
  })
  void nodeWithSlowDiskHandsOverWithinThreeSecondsOrMeetsTheLimit(
      int operationsPerSecond, int operationsPerSync) {
    var scenario = new Scenario(operationsPerSecond + operationsPerSync);
    var load = new Load(200, 10, 1000, 1);
    Duration syncTime = Duration.ofSeconds(operationsPerSync).dividedBy(operationsPerSecond);
    SimulatedNode node = scenario.awaitLeader();
    // The mean of a simulated request is 5/8 of this.
    node.getHost().setIoLatency(syncTime.multipliedBy(8).dividedBy(5));
    runLoad(scenario, load, Duration.ofSeconds(3));
    long termSum = scenario.sumTerms();
    boolean isLeading = node.listBuckets().stream().anyMatch(each -> each.getReplica().isLeader());

    // Longer than the penalty and the delay after which leadership would return.
    List<Duration> latencies = runLoad(scenario, load, Duration.ofSeconds(18));
    assertThat(latencies.get(latencies.size() * 99 / 100)).isLessThan(WRITE_LIMIT);
    if (!isLeading) {
      assertThat(scenario.sumTerms()).as("terms after the handover").isEqualTo(termSum);
    }
    scenario.verify();
  }

  @Test
  void shortSpikesCauseNoHandover() {
    var scenario = new Scenario(1);
    var load = new Load(200, 10, 1000, 1);
    SimulatedNode node = scenario.awaitLeader();
    long termSum = scenario.sumTerms();
    for (int spikeMillis : new int[] {20, 100, 400, 1200}) {
      node.getHost().setIoLatency(Duration.ofMillis(spikeMillis));
      scenario.simulation.schedule(Duration.ofMillis(100), node.getHost()::resetIoLatency);
      runLoad(scenario, load, Duration.ofSeconds(3));
      assertThat(scenario.sumTerms())
          .as("terms after a spike of %s ms", spikeMillis)
          .isEqualTo(termSum);
    }
    scenario.verify();
  }

  /** The rows outgrow the row cache, so that flushes, merges and reads share the disk. */
  @ParameterizedTest
  @CsvSource({
    "rate, 3200, 1000, 8000, 1",
    "row size, 400, 10000, 8000, 1",
    "key distribution, 400, 1000, 10, 1",
    "client count, 3200, 1000, 8000, 30"
  })
  void stepsAndBurstsStallNoRequest(
      String step, int writesPerSecond, int noteLength, int keyCount, int clientCount) {
    long indexBytes = 2 << 20;
    var scenario =
        new Scenario(
            1, 3, Map.of("index.memory", Long.toString(indexBytes), "wal.segment-size", "1MiB"));
    scenario.stopLoad();
    // The share of a flush without a backlog is too small for a burst on such a disk.
    scenario.cluster.getNodes().forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(8)));
    long termSum = scenario.sumTerms();
    var steadyLoad = new Load(400, 1000, 8000, 1);
    var burstLoad = new Load(writesPerSecond, noteLength, keyCount, clientCount);
    for (int round = 0; round < 2; round++) {
      assertThat(runLoad(scenario, steadyLoad, Duration.ofMillis(5300)).getLast())
          .as("the slowest request before the step of the %s", step)
          .isLessThan(Duration.ofMillis(100));
      assertThat(runLoad(scenario, burstLoad, Duration.ofSeconds(1)).getLast())
          .as("the slowest request after the step of the %s", step)
          .isLessThan(Duration.ofMillis(100));
    }
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      var statistics = node.getNode().getShards().getFirst().getIndex().getStatistics();
      assertThat(statistics.missCount()).isPositive();
      assertThat(statistics.mergedBytes()).isPositive();
      assertThat(statistics.cacheBytes()).isLessThan(2 * indexBytes);
    }
    assertThat(scenario.sumTerms()).isEqualTo(termSum);
    scenario.verify();
  }

  /** Returns the ascending latencies of the requests, all of which must succeed. */
  private List<Duration> runLoad(Scenario scenario, Load load, Duration duration) {
    while (clients.size() < load.clientCount()) {
      clients.add(scenario.workload.addClient(Duration.ofSeconds(60)));
    }
    var random = scenario.simulation.getRandom();
    Duration interval = Duration.ofSeconds(1).dividedBy(load.writesPerSecond());
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int i = 0; i < duration.dividedBy(interval); i++) {
      RecordingClient client = clients.get(i % load.clientCount());
      var key = new ItemKey(2000 + random.nextInt(load.keyCount()), 0);
      var operation = new Operation(Operation.Kind.UPSERT, key, i, "n".repeat(load.noteLength()));
      latencies.add(
          measureLatency(
              scenario,
              client
                  .write(operation)
                  .thenApply(write -> write.outcome() == WriteRecord.Outcome.APPLIED)));
      if (i % 5 == 0) {
        latencies.add(
            measureLatency(scenario, client.lookup(key).thenApply(row -> row.isPresent())));
      }
      scenario.simulation.runFor(interval);
    }
    List<Duration> results = new ArrayList<>();
    latencies.forEach(latency -> results.add(scenario.await(latency)));
    Collections.sort(results);
    return results;
  }

  private static CompletableFuture<Duration> measureLatency(
      Scenario scenario, CompletableFuture<Boolean> success) {
    long startNanos = scenario.simulation.getNanoTime();
    return success.thenApply(
        isSuccess -> {
          assertThat(isSuccess).as("the request succeeded").isTrue();
          return Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos);
        });
  }
}
