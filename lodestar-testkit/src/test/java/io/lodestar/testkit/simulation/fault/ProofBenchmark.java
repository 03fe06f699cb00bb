package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.LeadershipProof;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the simulated latency and the frames of lookups for each {@link LeadershipProof}. The
 * simulator charges no CPU time. See journal/proof-of-leadership.md.
 */
class ProofBenchmark {
  private static final int CLIENT_COUNT = 10;
  private static final int BATCH_COUNT = 3000;
  private static final int KEY_COUNT = 1000;

  /** The simulator draws each frame's delay from a quarter of this to all of it. */
  private static final long JITTER_NANOS = 80_000;

  @ParameterizedTest
  @CsvSource({
    "100, 200, 1", "100, 15000, 1", "100, 6000, 20",
    "1000, 200, 1", "1000, 15000, 1", "1000, 6000, 20"
  })
  void compareProofs(int roundTripMicros, int batchesPerSecond, int batchSize) {
    for (LeadershipProof proof : LeadershipProof.values()) {
      var simulation = new Simulation(Long.getLong("seed", 1));
      var cluster = new SimulatedCluster(simulation, 3, Map.of("tiering.interval", "1m"));
      cluster.setLeadershipProof(proof);
      Workload workload = Workload.createOnHealthyCluster(cluster, 30, 3);
      List<RecordingClient> clients =
          Stream.generate(() -> workload.addClient(Duration.ofSeconds(10)))
              .limit(CLIENT_COUNT)
              .toList();
      simulation.getNetwork().setLatency(Duration.ofNanos(JITTER_NANOS));
      long fixedDelayNanos = roundTripMicros * 500L - JITTER_NANOS * 5 / 8;
      Stream.concat(
              cluster.getNodes().stream().map(node -> node.getHostName()),
              clients.stream().map(client -> client.getClient().hostName()))
          .forEach(
              host -> simulation.getNetwork().getHost(host).setFrameDelay(_ -> fixedDelayNanos));
      runLookups(simulation, clients, batchesPerSecond, batchSize);

      long idleFrameCount = -simulation.getNetwork().getFrameCount();
      simulation.runFor(Duration.ofSeconds(BATCH_COUNT).dividedBy(batchesPerSecond));
      idleFrameCount += simulation.getNetwork().getFrameCount();
      long frameCount = -simulation.getNetwork().getFrameCount();
      List<Long> latencies = runLookups(simulation, clients, batchesPerSecond, batchSize);
      frameCount += simulation.getNetwork().getFrameCount();
      System.out.printf(
          "| %d us | %d/s of %d | %s | p50 %.2f ms | p99 %.2f ms | %.2f frames per lookup |%n",
          roundTripMicros,
          batchesPerSecond,
          batchSize,
          proof,
          latencies.get(latencies.size() / 2) / 1e6,
          latencies.get(latencies.size() * 99 / 100) / 1e6,
          (double) (frameCount - idleFrameCount) / latencies.size());
    }
  }

  /** Returns the ascending latencies in nanoseconds. */
  private static List<Long> runLookups(
      Simulation simulation, List<RecordingClient> clients, int batchesPerSecond, int batchSize) {
    SplittableRandom random = simulation.getRandom();
    List<Long> latencies = new ArrayList<>();
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      RecordingClient client = clients.get(random.nextInt(CLIENT_COUNT));
      long startNanos = simulation.getNanoTime();
      for (int i = 0; i < batchSize; i++) {
        // The square makes the first keys hot.
        var key = new ItemKey((long) (KEY_COUNT * Math.pow(random.nextDouble(), 2)), 0);
        client
            .lookup(key)
            .thenAccept(
                row -> row.ifPresent(_ -> latencies.add(simulation.getNanoTime() - startNanos)));
      }
      simulation.runFor(
          Duration.ofNanos((long) (random.nextExponential() * 1e9 / batchesPerSecond)));
    }
    simulation.runFor(Duration.ofMillis(20));
    assertThat(latencies).hasSize(BATCH_COUNT * batchSize);
    Collections.sort(latencies);
    return latencies;
  }
}
