package io.lodestar.cli.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.lodestar.cli.overload.RequestTarget.Outcome;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Overloads one node whose index is far larger than its memory, with a timeout of 2 s. It is not
 * part of the test suite; see {@code docs/reference/performance.md} for its command.
 */
class OverloadBenchmark {
  private static final long KEY_COUNT = Long.getLong("keyCount", 30_000_000);
  private static final int ROWS_PER_REQUEST = Integer.getInteger("rowsPerRequest", 100);
  private static final String CPU_LIST = System.getProperty("cpuList", "0-3");
  private static final String INDEX_MEMORY = System.getProperty("indexMemory", "64MiB");
  private static final List<String> CASES =
      List.of(
          System.getProperty("cases", "java-write,java-lookup,http-write,http-lookup").split(","));
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration BURST_DURATION = Duration.ofSeconds(Long.getLong("seconds", 20));
  private static final int CLOSED_LOOP_ROW_COUNT = 8000;

  /** The outcomes of the requests that were due in one period. */
  private static final class Phase {
    final Multiset<Outcome> counts = ConcurrentHashMultiset.create();
    final Histogram latencyMillis = new ConcurrentHistogram(2);

    long getCount(Outcome outcome) {
      return counts.count(outcome);
    }

    long countFailures() {
      return getCount(Outcome.REFUSED) + getCount(Outcome.UNKNOWN);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void measureBursts(@TempDir Path directory) throws InterruptedException {
    ClusterSpec spec =
        ClusterSpec.ofNodes(1)
            .withCpuList(1, CPU_LIST)
            .withJvmOptions(List.of("-Xms1500m", "-Xmx1500m"))
            .withSettings(
                Map.of(
                    "shards.pinned", "false",
                    "index.direct-io", "true",
                    "index.memory", INDEX_MEMORY,
                    "wal.retained-size", "256MiB"));
    try (var cluster = ProcessCluster.start(directory, spec);
        var client = Lodestar.connectToCluster(ClientConfig.of(cluster.getServers()));
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Table table = createTable(client);
      String url = "http://" + cluster.getNode(1).getHttpAddress() + "/v1/tables/inventory";
      for (String name : CASES) {
        boolean isWrite = name.endsWith("write");
        RequestTarget target =
            name.startsWith("java")
                ? RequestTarget.ofJava(table.withRequestTimeout(TIMEOUT), isWrite)
                : RequestTarget.ofHttp(http, url, TIMEOUT, isWrite);
        double unusedWarmUp = measureCapacity(target);
        for (double factor : new double[] {1.5, 5}) {
          measureBurst(name, target, factor);
        }
      }
    }
  }

  private Table createTable(Lodestar client) {
    Schema schema = Schema.parse("id BIGINT, stock BIGINT, body BYTES", "id");
    Table table =
        client.createTable(
            TableSpec.of("inventory", schema).withBucketCount(4).withReplicaCount(1));
    var window = new Semaphore(CLOSED_LOOP_ROW_COUNT);
    var phase = new Phase();
    for (long id = 0; id < KEY_COUNT; id++) {
      byte[] body = new byte[180];
      random.nextBytes(body);
      window.acquireUninterruptibly();
      var unused =
          table
              .writeAsync(Write.upsert(Row.of("id", id).withValue("body", body)))
              .whenComplete(
                  (_, failure) -> {
                    phase.counts.add(Outcome.REFUSED, failure == null ? 0 : 1);
                    window.release();
                  });
    }
    window.acquireUninterruptibly(CLOSED_LOOP_ROW_COUNT);
    assertThat(phase.countFailures()).as("failed writes of the preload").isZero();
    return table;
  }

  private void measureBurst(String name, RequestTarget target, double factor)
      throws InterruptedException {
    double capacity = measureCapacity(target);
    long startNanos = System.nanoTime();
    var burst = new Phase();
    sendOpenLoop(target, factor * capacity, BURST_DURATION, burst);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long succeededCount = burst.getCount(Outcome.SUCCEEDED);
    sendOpenLoop(target, capacity / 3, TIMEOUT, new Phase());
    var after = new Phase();
    sendOpenLoop(target, capacity / 3, Duration.ofSeconds(3), after);
    Thread.sleep(TIMEOUT);
    System.out.printf(
        "%s: capacity %,.0f/s; offered %.1f times that; %.0f%% of the capacity succeeded; %.2f%% of %,d failures unknown; from 2 s after the burst: %d failures, p99 %d ms%n",
        name,
        capacity,
        burst.counts.size() / seconds / capacity,
        100 * succeededCount / seconds / capacity,
        100.0 * burst.getCount(Outcome.UNKNOWN) / Math.max(1, burst.countFailures()),
        burst.countFailures(),
        after.countFailures(),
        after.latencyMillis.getValueAtPercentile(99));
    assertThat(succeededCount).isPositive();
  }

  /** Returns the successful requests per second of a closed loop. */
  private double measureCapacity(RequestTarget target) {
    int windowCount = Math.min(CLOSED_LOOP_ROW_COUNT, 256 * ROWS_PER_REQUEST);
    var window = new Semaphore(windowCount);
    var phase = new Phase();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < BURST_DURATION.toNanos() / 3) {
      window.acquireUninterruptibly(ROWS_PER_REQUEST);
      target.sendRequests(
          drawKeys(),
          (outcome, count) -> {
            phase.counts.add(outcome, count);
            window.release(count);
          });
    }
    window.acquireUninterruptibly(windowCount);
    return phase.getCount(Outcome.SUCCEEDED) * 1e9 / (System.nanoTime() - startNanos);
  }

  private void sendOpenLoop(RequestTarget target, double rate, Duration duration, Phase phase) {
    long startNanos = System.nanoTime();
    for (long index = 0; System.nanoTime() - startNanos < duration.toNanos(); index++) {
      long dueNanos = startNanos + (long) (index * ROWS_PER_REQUEST * 1e9 / rate);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      target.sendRequests(
          drawKeys(),
          (outcome, count) -> {
            phase.counts.add(outcome, count);
            phase.latencyMillis.recordValueWithCount(
                Math.max(0, System.nanoTime() - dueNanos) / 1_000_000, count);
          });
    }
  }

  private long[] drawKeys() {
    return random.longs(ROWS_PER_REQUEST, 0, KEY_COUNT).toArray();
  }
}
