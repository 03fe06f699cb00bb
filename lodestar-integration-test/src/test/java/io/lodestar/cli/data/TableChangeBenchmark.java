package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures row expiry and changes of a table, beside 2,000 writes a second of which none may fail.
 * Run it with {@code -Dit.test=TableChangeBenchmark}.
 */
class TableChangeBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("rowCount", 3_000_000);
  private static final Schema SCHEMA = Schema.parse("id BIGINT, count INT, note STRING", "id");

  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final Queue<Long> latenciesMillis = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  @TempDir Path directory;
  private ProcessCluster cluster;
  private Lodestar client;

  @AfterEach
  void stopCluster() {
    List<Throwable> failed = List.copyOf(failures);
    scheduler.shutdownNow();
    client.close();
    cluster.close();
    assertThat(failed).isEmpty();
  }

  /** {@code -DretainedSize=0} makes the keys come from history. */
  @Test
  void backlogExpires() {
    startCluster();
    Table table = createTable("holds", Integer.getInteger("bucketCount", 48));
    startWrites(createTable("other", 12));
    measureAction("insert", () -> insertRows(table));
    measureAction("idle", () -> sleepSeconds(20));
    Map<String, String> options = Map.of("ttl", "5s", "ttl-rate", System.getProperty("rate", ""));
    try (ChangeStream stream =
        table.openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST))) {
      client.getAdmin().setTableOptionsAndExpireHistory("holds", options);
      sleepSeconds(5);
      measureAction(
          "expire " + ROW_COUNT + " rows",
          () -> {
            for (int count = 0; count < ROW_COUNT; ) {
              for (ChangeCursor change = stream.poll(Duration.ofSeconds(1)); change.next(); ) {
                count += change.isExpired() ? 1 : 0;
              }
            }
          });
    }
    measureAction("idle", () -> sleepSeconds(20));
    table.newScan().forEachRow(row -> failures.add(new AssertionError(row + " has not expired")));
  }

  @Test
  void tableOfManyBucketsChanges() {
    startCluster();
    startWrites(createTable("items", 4000));
    Admin admin = client.getAdmin();
    measureAction("warm up", () -> sleepSeconds(20));
    measureAction("idle", () -> sleepSeconds(10));
    measureAction("widen", () -> admin.widenColumn("items", "count", DataType.BIGINT));
    measureAction("rename", () -> admin.renameTable("items", "stock"));
    measureAction(
        "ttl", () -> admin.setTableOptionsAndExpireHistory("stock", Map.of("ttl", "15m")));
    measureAction(
        "3 to 2 replicas",
        () -> {
          admin.setReplicaCount("stock", 2);
          Polling.waitUntil(
              "the replicas are removed",
              Duration.ofMinutes(10),
              () ->
                  admin.getClusterStatus().nodes().stream()
                          .mapToInt(node -> node.replicaCount())
                          .sum()
                      <= 8000);
        });
    measureAction("idle", () -> sleepSeconds(10));
    admin
        .getClusterStatus()
        .nodes()
        .forEach(node -> System.out.println("replicas: " + node.replicaCount()));
  }

  private void startCluster() {
    cluster =
        ProcessCluster.start(
            directory,
            ClusterSpec.ofNodes(3)
                .withSetting("shards", "2")
                .withSetting("tiering.interval", "5s")
                .withSetting("wal.segment-size", "16MiB")
                .withSetting("wal.retained-size", System.getProperty("retainedSize", "1GiB"))
                .withJvmOptions(List.of("-Xmx2500m", "-XX:ActiveProcessorCount=3")));
    client = Lodestar.connectToCluster(cluster.getServers());
  }

  private Table createTable(String name, int bucketCount) {
    return client.createTable(TableSpec.of(name, SCHEMA).withBucketCount(bucketCount));
  }

  private static Write createWrite(long id) {
    return Write.upsert(
        Row.of("id", id).withValue("count", 1).withValue("note", "reservation " + id));
  }

  private static void insertRows(Table table) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (long id = 0; id < ROW_COUNT; id++) {
      results.add(table.writeAsync(createWrite(id)));
      if (results.size() == 20_000 || id == ROW_COUNT - 1) {
        results.forEach(CompletableFuture::join);
        results.clear();
      }
    }
  }

  private void startWrites(Table table) {
    Runnable write =
        () -> {
          long startNanos = System.nanoTime();
          table
              .writeAsync(createWrite(ThreadLocalRandom.current().nextInt(100_000)))
              .whenComplete(
                  (_, failure) -> {
                    latenciesMillis.add((System.nanoTime() - startNanos) / 1_000_000);
                    if (failure != null) {
                      failures.add(failure);
                    }
                  });
        };
    var unused = scheduler.scheduleAtFixedRate(write, 0, 500, TimeUnit.MICROSECONDS);
  }

  private void measureAction(String name, Runnable action) {
    latenciesMillis.clear();
    long startNanos = System.nanoTime();
    long startCpuMillis = sumCpuMillis();
    action.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long cpuMillis = sumCpuMillis() - startCpuMillis;
    sleepSeconds(2);
    long[] sorted = latenciesMillis.stream().mapToLong(Long::longValue).sorted().toArray();
    System.out.printf(
        "%s: %.2f s, %d ms of server CPU; writes p50 %d, p99 %d, max %d ms%n",
        name,
        seconds,
        cpuMillis,
        sorted[sorted.length / 2],
        sorted[sorted.length * 99 / 100],
        sorted[sorted.length - 1]);
  }

  private long sumCpuMillis() {
    return cluster.getNodes().stream()
        .flatMap(
            node ->
                node.findProcess().flatMap(process -> process.info().totalCpuDuration()).stream())
        .mapToLong(Duration::toMillis)
        .sum();
  }

  private static void sleepSeconds(int seconds) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(seconds));
  }
}
