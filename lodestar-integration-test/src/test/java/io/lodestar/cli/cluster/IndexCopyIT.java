package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Field;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Copies an index from peers on real processes. Hot rows of 4 kB take partial updates without a
 * pause, so the log grows faster than {@code index.rebuild-rate}.
 */
@Timeout(400)
class IndexCopyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int ROW_COUNT = 5000;
  private static final int HOT_KEY_COUNT = 20;
  private static final int RECEIVER_ID = 3;
  private static final int STOPPED_ID = 2;
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> STOCK = Field.ofLong("stock");
  private static final Field<String> NOTE = Field.ofString("note");

  private static final ClusterSpec SPEC =
      ProcessCluster.createTestSpec(3)
          .withSetting("shards", "1")
          .withSetting("index.memory", "4MiB")
          .withSetting("index.peer-copy-rows", "0")
          .withSetting("index.rebuild-rate", "2MiB")
          .withSetting("tiering.interval", "1s")
          .withSetting("wal.segment-size", "256KiB")
          .withSetting("wal.retained-size", "0");

  @TempDir private Path directory;

  @Test
  void resumesAfterKillAndServesWhileSecondNodeIsStopped() {
    try (var cluster = new ClusterFixture(directory, SPEC)) {
      Table table =
          cluster.client.createTable(
              TableSpec.of("items", ID, STOCK, NOTE).withPrimaryKey(ID).withBucketCount(1));
      writeRows(
          table,
          0,
          ROW_COUNT,
          id -> Write.upsert(Row.of(ID, id).withValue(STOCK, 0L).withValue(NOTE, createNote(id))));
      // Under the load, a WAL holds seconds of untiered changes, which would hide this.
      waitForMetrics(
          "the WALs have dropped the inserts",
          () ->
              IntStream.rangeClosed(1, 3)
                  .allMatch(id -> cluster.readMetric(id, "lodestar_wal_bytes") < 4 << 20));
      var isStopped = new AtomicBoolean();
      var roundCount = new AtomicLong();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                for (; !isStopped.get(); roundCount.incrementAndGet()) {
                  writeRows(
                      table,
                      0,
                      HOT_KEY_COUNT,
                      id -> Write.update(Row.of(ID, id), STOCK.addValue(1L)));
                }
              },
              Thread::startVirtualThread);

      cluster.processes.killNode(RECEIVER_ID);
      cluster.processes.wipeDisk(RECEIVER_ID);
      cluster.processes.startNode(RECEIVER_ID);
      // Each of the two peers has an unfinished range of about 2 MB.
      waitForMetrics(
          "a range is staged",
          () -> cluster.readMetric(RECEIVER_ID, "lodestar_index_disk_bytes") > 6 << 20);
      cluster.processes.killNode(RECEIVER_ID);
      writeRows(table, HOT_KEY_COUNT, 200, id -> Write.delete(Row.of(ID, id)));
      cluster.processes.startNode(RECEIVER_ID);
      waitForMetrics(
          "the receiver votes while it copies",
          () ->
              cluster.readMetric(RECEIVER_ID, "lodestar_replicas_recovering") == 0
                  && isReceiverRebuilding(cluster));

      cluster.processes.stopNode(STOPPED_ID);
      long roundCountAtStop = roundCount.get();
      Polling.waitUntil(
          "writes succeed without the stopped node",
          TIMEOUT,
          () -> roundCount.get() > roundCountAtStop + 2);
      assertThat(table.lookupRow(Row.of(ID, 0L))).isPresent();
      assertThat(isReceiverRebuilding(cluster)).as("the rebuild is still running").isTrue();
      waitForMetrics("the rebuild ends", () -> !isReceiverRebuilding(cluster));

      cluster.processes.startNode(STOPPED_ID);
      isStopped.set(true);
      load.join();
      cluster.waitUntilHealthy();
      waitForMetrics(
          "the stopped node has rejoined",
          () -> cluster.readMetric(STOPPED_ID, "lodestar_replicas_leaderless") == 0);
      assertThat(cluster.processes.getNode(RECEIVER_ID).getLogFile())
          .content()
          .containsPattern("The copy of bucket items/0 resumes at [1-9]")
          .contains("was filled from peers");
      for (long id = 0; id < HOT_KEY_COUNT; id++) {
        Row row = table.lookupRow(Row.of(ID, id)).orElseThrow().row();
        assertThat(row.getValue(STOCK)).isEqualTo(roundCount.get());
        assertThat(row.getValue(NOTE)).isEqualTo(createNote(id));
      }
      CliRun audit = cluster.runCommand("audit", "items");
      assertThat(audit.exitCode()).as(audit.out()).isZero();
      assertThat(audit.getField("status")).hasSizeGreaterThanOrEqualTo(3).containsOnly("equal");
    }
  }

  /** Returns 4,000 random characters, so that compression leaves the index large. */
  private static String createNote(long id) {
    return new String(new Random(id).ints(4000, ' ', '~').toArray(), 0, 4000);
  }

  private static void writeRows(
      Table table, long startId, long endId, LongFunction<Write> createWrite) {
    LongStream.range(startId, endId)
        .mapToObj(id -> table.writeAsync(createWrite.apply(id)))
        .toList()
        .forEach(result -> assertThat(result.join()).isInstanceOf(WriteResult.Applied.class));
  }

  private static boolean isReceiverRebuilding(ClusterFixture cluster) {
    return cluster.readMetric(RECEIVER_ID, "lodestar_replicas_rebuilding") == 1;
  }

  private static void waitForMetrics(String description, BooleanSupplier condition) {
    Polling.waitUntil(
        description,
        TIMEOUT,
        () -> {
          try {
            return condition.getAsBoolean();
          } catch (UncheckedIOException | NoSuchElementException e) {
            // The node is starting.
            return false;
          }
        });
  }
}
