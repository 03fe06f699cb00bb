package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.metadata.Marker;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes to each of many tables every 20 s, on three nodes with default settings and an S3 service
 * with 30 ms of latency. The lag runs from a write's acknowledgment to the upload of a marker that
 * has it. Run it with {@code bin/test -Dquick -pl lodestar-integration-test -am -Dtest=None
 * -Dit.test=ManyTablesBenchmark}, and optionally these properties:
 *
 * <ul>
 *   <li>{@code tables} (10,000), {@code buckets} of each (1) and {@code seconds} (600)
 *   <li>{@code cores}, such as {@code 5,6,7}: one core for each node
 *   <li>{@code pauseSecond}: when the controller's leader is paused for 3 s, which ends its term
 *   <li>{@code groupSize}: each write is a transaction with the first of that many tables, and the
 *       lag runs to the upload of a cut
 * </ul>
 */
class ManyTablesBenchmark {
  private static final int TABLE_COUNT = Integer.getInteger("tables", 10_000);
  private static final int BUCKET_COUNT = Integer.getInteger("buckets", 1);
  private static final List<String> CORES =
      Splitter.on(',').omitEmptyStrings().splitToList(System.getProperty("cores", ""));
  private static final int GROUP_SIZE = Integer.getInteger("groupSize", 0);
  private static final int CYCLE_SECONDS = 20;
  private static final int MAX_LAG_SECONDS = 300;

  private record UntieredWrite(WriteResult.Applied result, long acknowledgedNanos) {}

  /** By the table's UUID. */
  private final Map<String, Queue<UntieredWrite>> untieredWrites = new ConcurrentHashMap<>();

  private final Queue<Double> latenciesMillis = new ConcurrentLinkedQueue<>();
  private final AtomicLong maxLagNanos = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile int cutBytes;

  @Test
  void historyLagsByAtMostFiveMinutes(@TempDir Path directory) {
    try (var s3 = new MockS3Server();
        ProcessCluster cluster = ProcessCluster.start(directory, createSpec(s3));
        Lodestar client = Lodestar.connectToCluster(ClientConfig.of(cluster.getServers()))) {
      s3.setUploadListener(this::recordUpload);
      List<Table> tables = createTables(client);
      s3.setLatency(Duration.ofMillis(30));
      if (!CORES.isEmpty()) {
        cluster.restartAll(ManyTablesBenchmark::pinNodes);
      }
      int cycleCount = Integer.getInteger("seconds", 600) / CYCLE_SECONDS;
      for (int cycle = 0; cycle < cycleCount && getMaxLagSeconds() <= MAX_LAG_SECONDS; cycle++) {
        int leaderId = client.getAdmin().getClusterStatus().controllerLeaderId();
        if (cycle == Integer.getInteger("pauseSecond", -CYCLE_SECONDS) / CYCLE_SECONDS) {
          cluster.pauseNode(leaderId);
          LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
          cluster.resumeNode(leaderId);
        }
        measureCycle(s3, cluster, leaderId, client, tables, cycle);
      }
      assertThat(getMaxLagSeconds()).isLessThanOrEqualTo(MAX_LAG_SECONDS);
      assertThat(failureCount).hasValue(0);
      for (int index = GROUP_SIZE > 1 ? 1 : 0; index < TABLE_COUNT; index += 100) {
        var rowCount = new AtomicLong();
        tables.get(index).newScan().forEachRow(_ -> rowCount.incrementAndGet());
        assertThat(rowCount).hasValue((long) cycleCount * BUCKET_COUNT);
      }
    }
  }

  private static ClusterSpec createSpec(MockS3Server s3) {
    return ClusterSpec.ofNodes(3)
        .withSettings(s3.getSettings())
        .withJvmOptions(
            List.of("-Xmx1g", "-XX:ActiveProcessorCount=2", "-Daws.disableEc2Metadata=true"));
  }

  /** Follows the creation of the tables, which would take long on one core. */
  private static ClusterSpec pinNodes(ClusterSpec original) {
    ClusterSpec spec = original.withJvmOptions(List.of("-XX:ActiveProcessorCount=1"));
    for (int index = 0; index < CORES.size(); index++) {
      spec = spec.withCpuList(index + 1, CORES.get(index));
    }
    return spec;
  }

  private List<Table> createTables(Lodestar client) {
    long startNanos = System.nanoTime();
    Schema schema = Schema.parse("id BIGINT, units BIGINT", "id");
    List<Table> tables = new ArrayList<>();
    for (List<Integer> batch :
        Lists.partition(IntStream.range(0, TABLE_COUNT).boxed().toList(), 100)) {
      batch.stream()
          .map(index -> TableSpec.of("tenant_" + index, schema).withBucketCount(BUCKET_COUNT))
          .map(client::createTableAsync)
          .toList()
          .forEach(creation -> tables.add(creation.join()));
    }
    long createdNanos = System.nanoTime();
    Polling.waitUntil(
        "every table has its first commit",
        Duration.ofSeconds(MAX_LAG_SECONDS),
        () -> untieredWrites.size() == TABLE_COUNT);
    System.out.printf(
        "Created %d tables in %.0f s; all had a commit %.0f s later%n",
        TABLE_COUNT, (createdNanos - startNanos) / 1e9, (System.nanoTime() - createdNanos) / 1e9);
    return tables;
  }

  private void measureCycle(
      MockS3Server s3,
      ProcessCluster cluster,
      int leaderId,
      Lodestar client,
      List<Table> tables,
      int cycle) {
    s3.getOutcomes().clear();
    commitCount.set(0);
    latenciesMillis.clear();
    List<Long> startCpuMillis = listCpuMillis(cluster);
    long startNanos = System.nanoTime();
    int writeCount = TABLE_COUNT * BUCKET_COUNT;
    for (int index = 0; index < writeCount; index++) {
      long dueNanos = startNanos + Duration.ofSeconds(CYCLE_SECONDS).toNanos() * index / writeCount;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      writeRow(client, tables, index % TABLE_COUNT, (long) cycle * writeCount + index);
    }
    untieredWrites.values().stream().map(Queue::peek).forEach(this::recordLag);
    List<Long> endCpuMillis = listCpuMillis(cluster);
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 99, 100).compute(List.copyOf(latenciesMillis));
    System.out.printf(
        "%3d s: highest lag %3d s; %4d commits, %5d PUT and %5d other requests; write p50 %.1f, p99 %.1f, max %.0f ms, %d failed; CPU %s%%, leader %d; last cut %d bytes%n",
        (cycle + 1) * CYCLE_SECONDS,
        getMaxLagSeconds(),
        commitCount.get(),
        s3.countRequests(outcome -> outcome.operation().equals("PUT")),
        s3.countRequests(outcome -> !outcome.operation().equals("PUT")),
        percentiles.get(50),
        percentiles.get(99),
        percentiles.get(100),
        failureCount.get(),
        IntStream.range(0, endCpuMillis.size())
            .mapToObj(
                node -> (endCpuMillis.get(node) - startCpuMillis.get(node)) / CYCLE_SECONDS / 10)
            .toList(),
        leaderId,
        cutBytes);
  }

  private void writeRow(Lodestar client, List<Table> tables, int tableIndex, long id) {
    long startNanos = System.nanoTime();
    Table table = tables.get(tableIndex);
    Write upsert = Write.upsert(Row.of("id", id).withValue("units", id));
    CompletableFuture<WriteResult> write =
        GROUP_SIZE == 0
            ? table.writeAsync(upsert)
            : client
                .commitTransactionAsync(
                    new Transaction()
                        .addWrite(table, upsert)
                        .addWrite(
                            tables.get(tableIndex - tableIndex % GROUP_SIZE),
                            Write.upsert(Row.of("id", -1 - id))))
                .thenApply(result -> ((TransactionResult.Applied) result).results().getFirst());
    write.whenComplete(
        (result, _) -> {
          latenciesMillis.add((System.nanoTime() - startNanos) / 1e6);
          if (result instanceof WriteResult.Applied applied) {
            untieredWrites
                .get(table.getInfo().uuid().toString())
                .add(new UntieredWrite(applied, System.nanoTime()));
          } else {
            failureCount.incrementAndGet();
          }
        });
  }

  private void recordUpload(String key, byte[] content) {
    if (key.contains("/commits/")) {
      commitCount.incrementAndGet();
      String uuid = Splitter.on('/').splitToList(key).get(2);
      untieredWrites.putIfAbsent(uuid, new ConcurrentLinkedQueue<>());
      if (GROUP_SIZE == 0) {
        recordPublication(uuid, decodeDocument(content, Marker.class).tieredOffsets());
      }
    } else if (key.endsWith("/cuts/latest")) {
      cutBytes = content.length;
      decodeDocument(content, CutLog.Latest.class)
          .cut()
          .tables()
          .values()
          .forEach(table -> recordPublication(table.uuid().toString(), table.endOffsets()));
    }
  }

  private void recordPublication(String tableUuid, long[] endOffsets) {
    Queue<UntieredWrite> writes = untieredWrites.get(tableUuid);
    recordLag(writes.peek());
    writes.removeIf(write -> write.result().offset() < endOffsets[write.result().bucket()]);
  }

  private void recordLag(UntieredWrite write) {
    if (write != null) {
      maxLagNanos.accumulateAndGet(System.nanoTime() - write.acknowledgedNanos(), Math::max);
    }
  }

  private long getMaxLagSeconds() {
    return Duration.ofNanos(maxLagNanos.get()).toSeconds();
  }

  private static <T> T decodeDocument(byte[] content, Class<T> type) {
    try (var json = new GZIPInputStream(new ByteArrayInputStream(content, 1, content.length - 1))) {
      return Json.decode(json.readAllBytes(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Long> listCpuMillis(ProcessCluster cluster) {
    return cluster.getNodes().stream()
        .map(LocalNode::findProcess)
        .map(process -> process.orElseThrow().info().totalCpuDuration().orElseThrow().toMillis())
        .toList();
  }
}
