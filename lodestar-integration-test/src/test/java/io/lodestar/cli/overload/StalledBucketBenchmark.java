package io.lodestar.cli.overload;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Assignment;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times a client's other requests while one of its threads sends 25,000 keyed writes a second to a
 * bucket whose only replica is paused. It is not part of the test suite.
 */
class StalledBucketBenchmark {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, stock BIGINT", "id");
  private static final Duration DURATION = Duration.ofSeconds(50);
  private static final long NANOS_PER_WRITE = 40_000;
  private static final Row KEY = Row.of("id", 1L);
  private static final Write DECREMENT = Write.update(KEY, Assignment.addValue("stock", -1L));

  @Test
  void measureOtherRequests(@TempDir Path directory) throws InterruptedException {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(3));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      Table stalled = createTable(client, "sale");
      int stalledNodeId = findNodeId(stalled);
      Table other =
          IntStream.range(0, 10)
              .mapToObj(index -> createTable(client, "other_" + index))
              .filter(table -> findNodeId(table) != stalledNodeId)
              .findFirst()
              .orElseThrow();
      cluster.pauseNode(stalledNodeId);
      var submittedCount = new LongAdder();
      Thread writer = Thread.ofPlatform().start(() -> submitWrites(stalled, submittedCount));
      var latencyMillis = new Histogram(2);
      while (writer.isAlive()) {
        long startNanos = System.nanoTime();
        other.write(DECREMENT);
        assertThat(other.lookupRow(KEY)).isPresent();
        latencyMillis.recordValue((System.nanoTime() - startNanos) / 1_000_000);
        Thread.sleep(10);
      }
      cluster.resumeNode(stalledNodeId);
      System.out.printf(
          "stalled writes: %,d; a write and a lookup of another table, %,d times: p99 %d ms, slowest %d ms%n",
          submittedCount.sum(),
          latencyMillis.getTotalCount(),
          latencyMillis.getValueAtPercentile(99),
          latencyMillis.getMaxValue());
    }
  }

  private static void submitWrites(Table table, LongAdder submittedCount) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < DURATION.toNanos()) {
      LockSupport.parkNanos(
          startNanos + submittedCount.sum() * NANOS_PER_WRITE - System.nanoTime());
      var unused = table.writeAsync(DECREMENT, IdempotencyKeys.generateKey());
      submittedCount.increment();
    }
  }

  private static Table createTable(Lodestar client, String name) {
    Table table =
        client.createTable(TableSpec.of(name, SCHEMA).withBucketCount(1).withReplicaCount(1));
    table.write(DECREMENT);
    return table;
  }

  private static int findNodeId(Table table) {
    var context = getContext(table);
    return CompletableFuture.supplyAsync(
            () -> context.getLeaderId(0), context.getClient().getLoop())
        .join();
  }
}
