package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times writes with idempotency keys on one bucket of three local nodes with default settings. It
 * is not part of the test suite; see {@code journal/idempotency-keys.md} for its command.
 */
class KeyedWriteBenchmark {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, value BYTES", "id");
  private static final int WRITES_PER_SECOND = 1000;
  private static final int WRITES_PER_MINUTE = 60 * WRITES_PER_SECOND;

  /** Above the default {@code session.timeout}, so that keys expire during the last minutes. */
  private static final int MINUTE_COUNT = Integer.getInteger("minutes", 12);

  private static final int MAX_IN_FLIGHT_COUNT = 2000;
  private static final int OTHER_WRITER_COUNT = 200;

  @Test
  @Timeout(value = 1, unit = TimeUnit.HOURS)
  void measureKeyedWrites(@TempDir Path directory) {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withJvmOptions(List.of("-Xms4g", "-Xmx4g"));
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table = client.createTable(TableSpec.of("keyed", SCHEMA).withBucketCount(1));
      long startNanos = System.nanoTime();
      for (int minute = 0; minute < MINUTE_COUNT; minute++) {
        measureMinute(table, minute, startNanos);
      }

      // The bucket has only these writes, so an offset is its write's index.
      int recentIndex = Math.max(0, MINUTE_COUNT - 9) * WRITES_PER_MINUTE;
      assertThat(submitKeyedWrite(table, recentIndex).join())
          .isEqualTo(new WriteResult.Applied(0, recentIndex));

      fillIdempotencyTable(cluster.getServers(), MINUTE_COUNT * WRITES_PER_MINUTE);
      measureOtherWriters(cluster.getServers());
    }
  }

  /** Latency counts from each write's scheduled time. A failed write ends the benchmark. */
  private static void measureMinute(Table table, int minute, long startNanos) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int i = 0; i < WRITES_PER_MINUTE; i++) {
      int index = minute * WRITES_PER_MINUTE + i;
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / WRITES_PER_SECOND;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      latencies.add(submitKeyedWrite(table, index).thenApply(_ -> System.nanoTime() - dueNanos));
    }
    printLatencies(
        "minute " + (minute + 1), latencies.stream().map(CompletableFuture::join).toList());
  }

  /** Sends new keys in a closed loop until the bucket refuses them. */
  private static void fillIdempotencyTable(String servers, int firstIndex) {
    ClientConfig config = ClientConfig.of(servers).withRequestTimeout(Duration.ofSeconds(2));
    try (Lodestar client = Lodestar.connectToCluster(config)) {
      Table table = client.openTable("keyed");
      var window = new Semaphore(MAX_IN_FLIGHT_COUNT);
      var failure = new CompletableFuture<Throwable>();
      long startNanos = System.nanoTime();
      int index = firstIndex;
      while (!failure.isDone()) {
        window.acquireUninterruptibly();
        var unused =
            submitKeyedWrite(table, index++)
                .whenComplete(
                    (_, cause) -> {
                      if (cause != null) {
                        failure.complete(cause);
                      }
                      window.release();
                    });
      }
      System.out.printf(
          "refused after %d more keys in %.1f s: %s%n",
          index - firstIndex, (System.nanoTime() - startNanos) / 1e9, failure.join().getMessage());
    }
  }

  /** Each writer is a new client, whose first write opens a session. */
  private static void measureOtherWriters(String servers) {
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < OTHER_WRITER_COUNT; i++) {
      try (Lodestar client = Lodestar.connectToCluster(servers)) {
        Table table = client.openTable("keyed");
        long startNanos = System.nanoTime();
        assertThat(table.write(createUpsert(i))).isInstanceOf(WriteResult.Applied.class);
        latencies.add(System.nanoTime() - startNanos);
      }
    }
    printLatencies("new writers without keys", latencies);
  }

  private static CompletableFuture<WriteResult> submitKeyedWrite(Table table, int index) {
    return table.writeAsync(createUpsert(index), "request-" + index);
  }

  private static Write createUpsert(int id) {
    return Write.upsert(Row.of("id", id).withValue("value", new byte[180]));
  }

  private static void printLatencies(String name, List<Long> latencyNanos) {
    List<Long> sorted = latencyNanos.stream().sorted().toList();
    System.out.printf(
        "%s: %d writes, p50 %.1f ms, p99 %.1f ms, max %.0f ms%n",
        name,
        sorted.size(),
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6,
        sorted.getLast() / 1e6);
  }
}
