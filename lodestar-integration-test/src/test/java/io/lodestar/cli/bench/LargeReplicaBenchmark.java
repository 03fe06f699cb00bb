package io.lodestar.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.bench.generator.ZipfSampler;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times lookups and restarts of one replica whose index has 50 GB, on a node with 4 cores and a 4
 * GiB heap that bypasses the page cache. It is not part of the test suite; see {@code
 * docs/reference/performance.md} for its command.
 */
class LargeReplicaBenchmark {
  private static final Schema SCHEMA =
      Schema.parse("id BIGINT, check BIGINT, revision BIGINT, payload BYTES", "id");
  private static final int ROW_COUNT = Integer.getInteger("rows", 225_000_000);
  private static final int LOOKUP_RATE = Integer.getInteger("lookups", 10_000);
  private static final int WRITE_RATE = Integer.getInteger("writes", 5_000);
  private static final int SECONDS = Integer.getInteger("seconds", 30);
  private static final int BATCH_SIZE = 20;
  private static final int MAX_IN_FLIGHT = 20_000;
  private static final int SHARD_COUNT = 2;
  private static final long SLOW_LOOKUP_NANOS = 10_000_000;

  /** That of a shard with the default {@code index.memory}. */
  private static final long FILTER_BUDGET_BYTES = (4L << 30) / 100 * 55 / SHARD_COUNT / 8;

  /** Nearly fills the write buffer, so that the restart replays about as much as it ever can. */
  private static final int REPLAYED_WRITE_COUNT = Integer.getInteger("replayed", 1_200_000);

  private static final byte[] PAYLOAD = new byte[172];

  /** One request, and the check of its result. */
  private final class Request implements LookupCallback, WriteCallback {
    private final int id;
    private final long dueNanos;
    private final boolean wasUpdated;

    Request(int id, long dueNanos) {
      this.id = id;
      this.dueNanos = dueNanos;
      wasUpdated = isUpdated[id];
    }

    @Override
    public void onRow(RowReader row, int bucket, long version) {
      finish(/* isLookup= */ true, row.getLong(1) == ~id && (!wasUpdated || row.getLong(2) == 1));
    }

    @Override
    public void onNoRow(int bucket) {
      finish(/* isLookup= */ true, false);
    }

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      isUpdated[id] = true;
      finish(/* isLookup= */ false, true);
    }

    @Override
    public void onFailure(LodestarException failure) {
      finish(/* isLookup= */ true, false);
    }

    private void finish(boolean isLookup, boolean isCorrect) {
      long latencyNanos = Math.max(0, System.nanoTime() - dueNanos);
      (isLookup ? lookupLatencies : writeLatencies).recordValue(latencyNanos);
      long second = (dueNanos - loadStartNanos) / 1_000_000_000;
      if (isLookup && second < SECONDS) {
        slowCounts.addAndGet((int) second, latencyNanos > SLOW_LOOKUP_NANOS ? 1 : 0);
      }
      errorCount.add(isCorrect ? 0 : 1);
      window.release();
    }
  }

  private final SplittableRandom random = new SplittableRandom();
  private final ZipfSampler ranks = new ZipfSampler(ROW_COUNT, 0.75);
  private final boolean[] isUpdated = new boolean[ROW_COUNT];
  private final Histogram lookupLatencies = new ConcurrentHistogram(2);
  private final Histogram writeLatencies = new ConcurrentHistogram(2);
  private final LongAdder errorCount = new LongAdder();
  private final Semaphore window = new Semaphore(MAX_IN_FLIGHT);
  private final RowBuilder builder = new RowBuilder(SCHEMA);

  /** For each second of the current load, the lookups that exceeded {@link #SLOW_LOOKUP_NANOS}. */
  private volatile AtomicIntegerArray slowCounts = new AtomicIntegerArray(SECONDS);

  private volatile long loadStartNanos;

  @Test
  void measureLookupsAndRestarts(@TempDir Path directory) throws IOException {
    ClusterSpec spec =
        ClusterSpec.ofNodes(1)
            .withCpuList(1, System.getProperty("cores", "0-3"))
            .withJvmOptions(List.of("-Xmx4g", "-Xms4g"))
            .withSetting("shards", Integer.toString(SHARD_COUNT))
            .withSetting("index.direct-io", "true");
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec)) {
      loadReplica(cluster);
      for (int round = 0; round < 3; round++) {
        long startNanos = System.nanoTime();
        cluster.startNode(1);
        try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
          Table table = client.openTable("large");
          assertThat(table.lookupRow(Row.of("id", 1L))).isPresent();
          System.out.printf(
              "%s: first lookup after %.1f s%n",
              round == 0 ? "start" : "restart after SIGKILL",
              (System.nanoTime() - startNanos) / 1e9);
          runLoad("first " + SECONDS + " s", table, SECONDS);
          runLoad("next " + SECONDS + " s", table, SECONDS);
          measureMultiGets(table, /* firstId= */ 0);
          measureMultiGets(table, /* firstId= */ ROW_COUNT);
          fillWal(table);
        }
        Path status = Path.of("/proc", cluster.getProcessIds().get(1).toString(), "status");
        Files.readAllLines(status).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .forEach(System.out::println);
        cluster.killNode(1);
      }
    }
    assertThat(errorCount.sum()).as("wrong or failed results").isZero();
  }

  private static void loadReplica(ProcessCluster cluster) throws IOException {
    int shard;
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table =
          client.createTable(TableSpec.of("large", SCHEMA).withBucketCount(1).withReplicaCount(1));
      // The bucket then stores its state at shutdown.
      table.upsertRow(Row.of("id", -1L));
      shard = GroupIds.getShard(GroupIds.of(table.getInfo().id(), 0), SHARD_COUNT);
    }
    cluster.stopNode(1);
    Path index = cluster.getNode(1).getDataDirectory().resolve("shard-" + shard + "/index/runs");
    new BulkLoader(SCHEMA, ROW_COUNT, (row, id) -> fillRow(row, id, 0))
        .replaceRows(index, FILTER_BUDGET_BYTES);
    try (var files = Files.list(index)) {
      System.out.printf(
          "index: %.1f GB%n", files.mapToLong(file -> file.toFile().length()).sum() / 1e9);
    }
  }

  /** Sends batches open-loop. Latency counts from the time at which a batch was due. */
  private void runLoad(String name, Table table, int seconds) {
    lookupLatencies.reset();
    writeLatencies.reset();
    slowCounts = new AtomicIntegerArray(SECONDS);
    loadStartNanos = System.nanoTime();
    RequestBuffer buffer = table.newRequestBuffer();
    double meanGapNanos = 1e9 * BATCH_SIZE / (LOOKUP_RATE + WRITE_RATE);
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    for (long dueNanos = System.nanoTime();
        dueNanos < endNanos;
        dueNanos += (long) (random.nextExponential() * meanGapNanos)) {
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      sendBatch(buffer, random.nextInt(LOOKUP_RATE + WRITE_RATE) < WRITE_RATE, dueNanos);
    }
    awaitResults();
    System.out.printf(
        "%s: lookup p50 %.2f, p99 %.2f, p99.9 %.2f ms; write p99 %.2f ms; over 10 ms: %s%n",
        name,
        lookupLatencies.getValueAtPercentile(50) / 1e6,
        lookupLatencies.getValueAtPercentile(99) / 1e6,
        lookupLatencies.getValueAtPercentile(99.9) / 1e6,
        writeLatencies.getValueAtPercentile(99) / 1e6,
        slowCounts);
  }

  /** Times calls with uniformly random keys, which are absent from {@link #ROW_COUNT} on. */
  private void measureMultiGets(Table table, long firstId) {
    for (int keyCount : new int[] {1, 100, 1000}) {
      var latencies = new Histogram(2);
      for (int i = 0; i < 200; i++) {
        long[] ids = random.longs(keyCount, firstId, firstId + ROW_COUNT).toArray();
        List<Row> keys = Arrays.stream(ids).mapToObj(id -> Row.of("id", id)).toList();
        long startNanos = System.nanoTime();
        List<Optional<StoredRow>> rows = table.lookupRows(keys);
        latencies.recordValue(System.nanoTime() - startNanos);
        for (int key = 0; key < keyCount; key++) {
          assertThat(rows.get(key).map(row -> row.row().getValue("check")).orElse(null))
              .isEqualTo(ids[key] < ROW_COUNT ? ~ids[key] : null);
        }
      }
      System.out.printf(
          "%d %s keys per call: p50 %.2f, p99 %.2f ms%n",
          keyCount,
          firstId < ROW_COUNT ? "present" : "absent",
          latencies.getValueAtPercentile(50) / 1e6,
          latencies.getValueAtPercentile(99) / 1e6);
    }
  }

  private void fillWal(Table table) {
    RequestBuffer buffer = table.newRequestBuffer();
    for (int count = 0; count < REPLAYED_WRITE_COUNT; count += BATCH_SIZE) {
      sendBatch(buffer, true, System.nanoTime());
    }
    awaitResults();
  }

  private void sendBatch(RequestBuffer buffer, boolean isWrite, long dueNanos) {
    window.acquireUninterruptibly(BATCH_SIZE);
    for (int i = 0; i < BATCH_SIZE; i++) {
      // The index hashes ids, so consecutive ranks need no scrambling.
      int id = (int) ranks.drawRank(random);
      if (isWrite) {
        fillRow(builder.clear(), id, 1);
        buffer.addUpsert(builder, List.of(), new Request(id, dueNanos));
      } else {
        buffer.addLookup(builder.clear().setLong(0, id), new Request(id, dueNanos));
      }
    }
    buffer.submit();
  }

  private void awaitResults() {
    window.acquireUninterruptibly(MAX_IN_FLIGHT);
    window.release(MAX_IN_FLIGHT);
  }

  private static void fillRow(RowBuilder row, long id, long revision) {
    row.setLong(0, id).setLong(1, ~id).setLong(2, revision).setBytes(3, PAYLOAD, 0, PAYLOAD.length);
  }
}
