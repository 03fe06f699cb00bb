package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the Java client against three local nodes. It is not part of the test suite; see {@code
 * docs/reference/performance.md} for its command.
 */
class ClientBenchmark {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, value BYTES", "id");
  private static final Duration RUN_DURATION = Duration.ofSeconds(3);
  private static final int REPETITION_COUNT = 3;
  private static final Shape TYPICAL = new Shape(180, 200_000, 100, 20_000, 0);

  /** {@code rate} is in requests per second, or 0 for a closed loop of {@code window} requests. */
  private record Shape(int valueBytes, int keyCount, int rowsPerSubmit, int window, int rate) {}

  private record Counter(Semaphore window, LongAdder failureCount)
      implements WriteCallback, LookupCallback {
    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      window.release();
    }

    @Override
    public void onRow(RowReader row, int bucket, long version) {
      window.release();
    }

    @Override
    public void onNoRow(int bucket) {
      window.release();
    }

    @Override
    public void onFailure(LodestarException failure) {
      failureCount.increment();
      window.release();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final NettyEnvironment environment = NettyEnvironment.forClient(TransportConfig.DEFAULT);
  private ProcessCluster cluster;
  private Lodestar client;
  private Table table;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        ProcessCluster.start(
            directory,
            ClusterSpec.ofNodes(3)
                .withJvmOptions(List.of("-Xms4g", "-Xmx4g", "-XX:ActiveProcessorCount=4"))
                .withSettings(
                    Map.of(
                        "tiering.interval",
                        "3s",
                        "wal.retained-size",
                        "64MiB",
                        "balance.leader-delay",
                        "1s")));
    client = Lodestar.connectToCluster(cluster.getServers());
    table = createTable("typical", 48);
    for (boolean writes : List.of(true, false, true)) {
      runLoad("warm-up", List.of(table), TYPICAL, writes);
    }
  }

  @AfterEach
  void stopCluster() {
    client.close();
    environment.close();
    cluster.close();
  }

  @Test
  void measureBucketCounts() {
    measureShape("48 buckets", List.of(table), TYPICAL);
    for (int count : List.of(400, 4000)) {
      measureShape(count + " buckets", List.of(createTable("b" + count, count)), TYPICAL);
    }
  }

  @Test
  void measureTableCounts() {
    for (int count : List.of(10, 100)) {
      measureShape(
          count + " tables",
          IntStream.range(0, count).mapToObj(i -> createTable("t" + count + "_" + i, 4)).toList(),
          new Shape(180, TYPICAL.keyCount() / count, 100, 20_000, 0));
    }
  }

  @Test
  void measureClientCounts() {
    List<EventLoop> loops =
        IntStream.range(0, 4).mapToObj(_ -> environment.newEventLoop("lodestar-client")).toList();
    ClientConfig config = ClientConfig.of(cluster.getServers());
    List<Table> tables = new ArrayList<>();
    for (int count : List.of(200, 2000)) {
      while (tables.size() < count) {
        EventLoop loop = loops.get(tables.size() % loops.size());
        tables.add(Lodestar.connectToCluster(config, environment, loop).openTable("typical"));
      }
      measureShape(count + " clients, one row each", tables, new Shape(180, 200_000, 1, count, 0));
    }
  }

  /** Upserts are paced to 50 MB/s, since every byte is stored four times. */
  @Test
  void measureRowSizes() {
    for (int bytes : List.of(9000, 90_000, 900_000)) {
      int rowCount = 100_000_000 / bytes;
      measureShape(
          bytes + " B rows",
          List.of(createTable("r" + bytes, 48)),
          new Shape(bytes, rowCount, 900_000 / bytes, rowCount / 4, rowCount / 2));
    }
  }

  /** Times single lookups of other keys while a second client increments 100,000 times a second. */
  @Test
  void measureHotKey() throws Exception {
    Schema schema = Schema.parse("id BIGINT, total BIGINT", "id");
    Table counters = client.createTable(TableSpec.of("counters", schema).withBucketCount(48));
    int hotBucket = counters.upsertRow(Row.of("id", 0)).bucket();
    List<Row> keys = IntStream.range(1, 5000).mapToObj(id -> Row.of("id", id)).toList();
    List<Row> neighbors =
        keys.stream().filter(key -> counters.upsertRow(key).bucket() == hotBucket).toList();
    for (int repetition = 0; repetition <= REPETITION_COUNT; repetition++) {
      for (int keyCount : List.of(0, 1, 5000)) {
        var stopped = new AtomicBoolean(keyCount == 0);
        var incrementer = CompletableFuture.runAsync(() -> sendIncrements(keyCount, stopped));
        String name =
            (repetition == 0 ? "warm-up, " : "") + keyCount + " incremented keys, lookup in ";
        measureLatency(
            name + "any bucket",
            5000,
            () -> counters.lookupRow(keys.get(random.nextInt(keys.size()))));
        measureLatency(
            name + "the hot bucket",
            5000,
            () -> counters.lookupRow(neighbors.get(random.nextInt(neighbors.size()))));
        stopped.set(true);
        incrementer.join();
      }
    }
  }

  private void sendIncrements(int keyCount, AtomicBoolean stopped) {
    var counter = new Counter(new Semaphore(20_000), new LongAdder());
    long count = 0;
    long startNanos;
    try (Lodestar writer = Lodestar.connectToCluster(cluster.getServers())) {
      Table counters = writer.openTable("counters");
      RequestBuffer buffer = counters.newRequestBuffer();
      var key = new RowBuilder(counters.getSchema());
      RowBuilder increment = new RowBuilder(counters.getSchema()).setLong(1, 1);
      for (startNanos = System.nanoTime(); !stopped.get(); buffer.submit()) {
        LockSupport.parkNanos(startNanos + count * 10_000 - System.nanoTime());
        counter.window().acquireUninterruptibly(100);
        for (int i = 0; i < 100; i++) {
          buffer.addUpdate(
              key.clear().setLong(0, count++ % keyCount), increment, List.of(), counter);
        }
      }
      counter.window().acquireUninterruptibly(20_000);
      System.out.printf("%.0f increments/s%n", count * 1e9 / (System.nanoTime() - startNanos));
    }
    assertThat(counter.failureCount().sum()).isZero();
  }

  @Test
  void measureWriteCoalescing() {
    for (int repetition = 0; repetition <= REPETITION_COUNT; repetition++) {
      for (int micros : List.of(0, 250, 1000)) {
        try (var other =
            Lodestar.connectToCluster(
                ClientConfig.of(cluster.getServers())
                    .withWriteCoalescingInterval(Duration.ofNanos(micros * 1000L)))) {
          runLoad(
              repetition == 0 ? "warm-up" : "interval " + micros + " us",
              List.of(other.openTable("typical")),
              new Shape(180, 200_000, 1, 20_000, 50_000),
              true);
        }
      }
    }
  }

  @Test
  void measureLatencies() throws Exception {
    for (int repetition = 0; repetition <= REPETITION_COUNT; repetition++) {
      String suffix = repetition == 0 ? " (warm-up)" : "";
      measureLatency("lookup" + suffix, 10_000, () -> table.lookupRow(drawKey()));
      measureLatency(
          "upsert" + suffix,
          2000,
          () -> table.upsertRow(drawKey().withValue("value", new byte[180])));
    }
  }

  @Test
  void measureFailoverStalls() throws InterruptedException {
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      measureStall("kill", repetition + 1, cluster::killNode, _ -> cluster.startAll());
      measureStall("pause", repetition + 1, cluster::pauseNode, cluster::resumeNode);
    }
  }

  /** Prints the longest latency among writes and lookups on all buckets while a node fails. */
  private void measureStall(String name, int nodeId, IntConsumer fault, IntConsumer repair)
      throws InterruptedException {
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    Polling.waitUntil(
        "the node to lead",
        Duration.ofMinutes(1),
        () ->
            new OffsetFinder(getContext(table))
                .findStatuses(buckets, Duration.ofSeconds(5)).join().values().stream()
                    .anyMatch(status -> status.leaderId() == nodeId));
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    Thread injector = Thread.ofPlatform().unstarted(() -> fault.accept(nodeId));
    for (int i = 0; i < 3000; i++) {
      if (i == 500) {
        injector.start();
      }
      long startNanos = System.nanoTime();
      latencies.add(
          CompletableFuture.allOf(
                  table.writeAsync(Write.upsert(drawKey())), table.lookupRowAsync(drawKey()))
              .thenApply(_ -> System.nanoTime() - startNanos));
      LockSupport.parkNanos(1_000_000);
    }
    System.out.printf(
        "%s: stall %.0f ms%n",
        name, latencies.stream().mapToLong(CompletableFuture::join).max().orElseThrow() / 1e6);
    injector.join();
    repair.accept(nodeId);
  }

  private void measureShape(String name, List<Table> tables, Shape shape) {
    runLoad("warm-up", tables, shape, true);
    var lookups = new Shape(0, shape.keyCount(), shape.rowsPerSubmit(), shape.window(), 0);
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      runLoad(name + ", upserts", tables, shape, true);
      runLoad(name + ", lookups", tables, lookups, false);
    }
  }

  private void runLoad(String name, List<Table> tables, Shape shape, boolean writes) {
    var counter = new Counter(new Semaphore(shape.window()), new LongAdder());
    List<RequestBuffer> buffers = tables.stream().map(Table::newRequestBuffer).toList();
    var row = new RowBuilder(SCHEMA);
    byte[] value = new byte[shape.valueBytes()];
    random.nextBytes(value);
    long clientCpuNanos = -sumClientCpuNanos();
    long serverCpuNanos = -sumServerCpuNanos();
    long startNanos = System.nanoTime();
    long count = 0;
    for (int round = 0; System.nanoTime() - startNanos < RUN_DURATION.toNanos(); round++) {
      if (shape.rate() > 0) {
        LockSupport.parkNanos(startNanos + (long) (count * 1e9 / shape.rate()) - System.nanoTime());
      }
      counter.window().acquireUninterruptibly(shape.rowsPerSubmit());
      RequestBuffer buffer = buffers.get(round % buffers.size());
      for (int i = 0; i < shape.rowsPerSubmit(); i++, count++) {
        row.clear().setLong(0, random.nextInt(shape.keyCount()));
        if (writes) {
          buffer.addUpsert(row.setBytes(1, value, 0, value.length), List.of(), counter);
        } else {
          buffer.addLookup(row, counter);
        }
      }
      buffer.submit();
    }
    counter.window().acquireUninterruptibly(shape.window());
    System.out.printf(
        "%s: %.0f/s, client loop %.2f us, servers %.2f us%n",
        name,
        count * 1e9 / (System.nanoTime() - startNanos),
        (clientCpuNanos + sumClientCpuNanos()) / 1e3 / count,
        (serverCpuNanos + sumServerCpuNanos()) / 1e3 / count);
    assertThat(counter.failureCount().sum()).isZero();
  }

  private static void measureLatency(String name, int count, Callable<?> request) throws Exception {
    long[] nanos = new long[count];
    for (int i = 0; i < count; i++) {
      long startNanos = System.nanoTime();
      assertThat(request.call()).isNotNull();
      nanos[i] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms%n",
        name, nanos[count / 2] / 1e6, nanos[count * 99 / 100] / 1e6);
  }

  private Row drawKey() {
    return Row.of("id", random.nextInt(TYPICAL.keyCount()));
  }

  private Table createTable(String name, int bucketCount) {
    return client.createTable(TableSpec.of(name, SCHEMA).withBucketCount(bucketCount));
  }

  private static long sumClientCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("lodestar-client"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private long sumServerCpuNanos() {
    return cluster.getNodes().stream()
        .mapToLong(
            node ->
                node.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
