package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.testkit.process.ClusterSpec;
import io.lodestar.testkit.process.LocalNode;
import io.lodestar.testkit.process.Polling;
import io.lodestar.testkit.process.ProcessCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Copies an index from peers on real processes, while hot keys take partial updates. */
@Timeout(400)
class IndexCopyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int ROW_COUNT = 5000;
  private static final int HOT_KEY_COUNT = 20;
  private static final String BODY = "x".repeat(4000);
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> STOCK = Field.ofLong("stock");
  private static final Field<String> NOTE = Field.ofString("note");

  @TempDir private Path directory;

  @Test
  void resumesAfterKillAndServesWhileSecondNodeIsStopped() {
    ClusterSpec spec =
        ProcessCluster.createTestSpec(3)
            .withSettings(
                Map.of(
                    "shards",
                    "1",
                    "index.memory",
                    "4MiB",
                    "index.peer-copy-rows",
                    "0",
                    "index.rebuild-rate",
                    "2MiB",
                    "tiering.interval",
                    "1s",
                    "wal.segment-size",
                    "256KiB",
                    "wal.retained-size",
                    "0"));
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table =
          client.createTable(
              TableSpec.of("items", ID, STOCK, NOTE).withPrimaryKey(ID).withBucketCount(1));
      LongStream.range(0, ROW_COUNT)
          .mapToObj(
              id ->
                  table.writeAsync(
                      Write.upsert(
                          Row.of(ID, id)
                              .withValue(STOCK, 0L)
                              .withValue(NOTE, id < HOT_KEY_COUNT ? "hot" : BODY))))
          .toList()
          .forEach(CompletableFuture::join);
      var isStopped = new AtomicBoolean();
      var roundCount = new AtomicLong();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                for (; !isStopped.get(); roundCount.incrementAndGet()) {
                  // The replay, at index.rebuild-rate, must be faster than this load.
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                  LongStream.range(0, HOT_KEY_COUNT)
                      .mapToObj(
                          id -> table.writeAsync(Write.update(Row.of(ID, id), STOCK.addValue(1L))))
                      .toList()
                      .forEach(CompletableFuture::join);
                }
              });
      Polling.waitUntil(
          "the WALs have dropped the inserts",
          TIMEOUT,
          () ->
              cluster.getNodes().stream()
                  .allMatch(node -> readMetric(node, "wal_bytes") < 4 << 20));

      LocalNode receiver = cluster.getNode(3);
      cluster.killNode(3);
      cluster.wipeDisk(3);
      cluster.startNode(3);
      // Each of the two peers has an unfinished range of about 2 MB.
      Polling.waitUntil(
          "a range is staged", TIMEOUT, () -> readMetric(receiver, "index_disk_bytes") > 6 << 20);
      cluster.killNode(3);
      LongStream.range(HOT_KEY_COUNT, 200)
          .mapToObj(id -> table.writeAsync(Write.delete(Row.of(ID, id))))
          .toList()
          .forEach(CompletableFuture::join);
      cluster.startNode(3);
      Polling.waitUntil(
          "the receiver votes while it copies",
          TIMEOUT,
          () ->
              readMetric(receiver, "replicas_rebuilding") == 1
                  && readMetric(receiver, "replicas_recovering") == 0);

      cluster.stopNode(2);
      long roundCountAtStop = roundCount.get();
      Polling.waitUntil(
          "writes succeed without node 2", TIMEOUT, () -> roundCount.get() > roundCountAtStop + 2);
      Polling.waitUntil(
          "the copy ends", TIMEOUT, () -> readLog(receiver).contains("was filled from"));
      assertThat(readLog(receiver))
          .containsPattern("resumes at [1-9]")
          .contains("was filled from peers");

      cluster.startNode(2);
      isStopped.set(true);
      load.join();
      Polling.waitUntil(
          "node 2 has rejoined",
          TIMEOUT,
          () ->
              client.getAdmin().getClusterStatus().health() == ClusterHealth.HEALTHY
                  && readMetric(cluster.getNode(2), "replicas_leaderless") == 0);
      for (long id = 0; id < HOT_KEY_COUNT; id++) {
        Row row = table.lookupRow(Row.of(ID, id)).orElseThrow().row();
        assertThat(row.getValue(STOCK)).isEqualTo(roundCount.get());
        assertThat(row.getValue(NOTE)).isEqualTo("hot");
      }
      CliRun audit = CliRun.run("", "audit", "items", "--server=" + cluster.getServers());
      assertThat(audit.exitCode()).as(audit.out()).isZero();
      assertThat(audit.getField("status")).hasSizeGreaterThanOrEqualTo(3).containsOnly("equal");
    }
  }

  private static String readLog(LocalNode node) {
    try {
      return Files.readString(node.getLogFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns NaN while the node is starting. */
  private static double readMetric(LocalNode node, String name) {
    try (InputStream input =
        URI.create("http://" + node.getHttpAddress() + "/metrics")
            .toURL()
            .openConnection(Proxy.NO_PROXY)
            .getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("lodestar_" + name))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
