package io.lodestar.cli.data;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times lookups over HTTP against lookups through the Java client, on three local nodes that also
 * take writes. Each thread alternates between the two, so that both meet the same conditions. It is
 * not part of the test suite; see {@code docs/reference/performance.md} for its command.
 */
class HttpBenchmark {
  private static final int KEY_COUNT = 200_000;
  private static final int WRITES_PER_SECOND = 20_000;
  private static final int THREAD_COUNT = 12;
  private static final int CALLER_COUNT = 24;
  private static final int LOOKUP_PAIRS_PER_THREAD_SECOND = 250;
  private static final Duration RUN_DURATION = Duration.ofSeconds(12);
  private static final int WARM_UP_COUNT = 2;
  private static final int REPETITION_COUNT = 3;

  private final Histogram javaNanos = new ConcurrentHistogram(3);
  private final Histogram httpNanos = new ConcurrentHistogram(3);

  @Test
  void measureAddedLatency(@TempDir Path directory) throws Exception {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withJvmOptions(List.of("-Xms4g", "-Xmx4g"));
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers());
        Lodestar writer = Lodestar.connectToCluster(cluster.getServers());
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Table table = createTable(client);
      for (int run = 1 - WARM_UP_COUNT; run <= REPETITION_COUNT; run++) {
        List<Future<?>> readers = new ArrayList<>();
        for (int thread = 0; thread < THREAD_COUNT; thread++) {
          Address address = cluster.getNode(1 + thread % 3).getHttpAddress();
          var random = new SplittableRandom(run * 100L + thread);
          readers.add(threads.submit(() -> runLookups(table, address, random)));
        }
        // On the readers' event loop, the writes would delay only the Java client's lookups.
        runWrites(writer.openTable("timing"), new SplittableRandom(run));
        for (Future<?> reader : readers) {
          reader.get();
        }
        System.out.printf(
            "%s: Java %s; HTTP %s%n",
            run < 1 ? "warm-up" : "run " + run,
            formatLatencies(javaNanos),
            formatLatencies(httpNanos));
        javaNanos.reset();
        httpNanos.reset();
      }
      for (int run = 0; run <= REPETITION_COUNT; run++) {
        compareStreams(table, cluster.getNode(1).getHttpAddress());
      }
    }
  }

  /** {@code -DcpuLists=0-3:4-7:8-11} pins the three nodes. */
  @Test
  void measureClosedLoopRates(@TempDir Path directory) throws Exception {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withJvmOptions(List.of("-Xms1g", "-Xmx1g"));
    List<String> cpuLists =
        Splitter.on(':').omitEmptyStrings().splitToList(System.getProperty("cpuLists", ""));
    for (int index = 0; index < cpuLists.size(); index++) {
      spec = spec.withCpuList(index + 1, cpuLists.get(index));
    }
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table = createTable(client);
      for (int run = 1 - WARM_UP_COUNT; run <= REPETITION_COUNT; run++) {
        System.out.printf(
            "%s: Java %s; HTTP %s%n",
            run < 1 ? "warm-up" : "run " + run,
            measureRate(cluster, table, false),
            measureRate(cluster, table, true));
      }
    }
  }

  private static String measureRate(ProcessCluster cluster, Table table, boolean usesHttp)
      throws Exception {
    Duration startCpuTime = sumCpuTime(cluster);
    long endNanos = System.nanoTime() + RUN_DURATION.toNanos();
    List<Future<Long>> callers = new ArrayList<>();
    long lookupCount = 0;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < CALLER_COUNT; index++) {
        Address address = cluster.getNode(1 + index % 3).getHttpAddress();
        callers.add(threads.submit(() -> countLookups(table, address, usesHttp, endNanos)));
      }
      for (Future<Long> caller : callers) {
        lookupCount += caller.get();
      }
    }
    return "%,d lookups/s, %.0f µs of server CPU each"
        .formatted(
            lookupCount / RUN_DURATION.toSeconds(),
            sumCpuTime(cluster).minus(startCpuTime).toNanos() / 1e3 / (double) lookupCount);
  }

  private static long countLookups(Table table, Address address, boolean usesHttp, long endNanos)
      throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setTcpNoDelay(true);
      var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      var random = new SplittableRandom();
      long lookupCount = 0;
      for (; System.nanoTime() - endNanos < 0; lookupCount++) {
        int id = drawId(random);
        String row = usesHttp ? lookUpOverHttp(socket, response, id) : lookUpInJava(table, id);
        verify(row.contains(createValue(id)), "id=%s has the row %s", id, row);
      }
      return lookupCount;
    }
  }

  private static Duration sumCpuTime(ProcessCluster cluster) {
    return cluster.getProcessIds().values().stream()
        .map(id -> ProcessHandle.of(id).orElseThrow().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static Table createTable(Lodestar client) {
    Table table =
        client.createTable(
            TableSpec.of("timing", Schema.parse("id BIGINT, value STRING", "id"))
                .withBucketCount(48));
    IntStream.range(0, KEY_COUNT)
        .mapToObj(id -> table.writeAsync(createUpsert(id)))
        .toList()
        .forEach(CompletableFuture::join);
    return table;
  }

  private static String lookUpInJava(Table table, int id) {
    return (String) table.lookupRow(Row.of("id", id)).orElseThrow().row().getValue("value");
  }

  private static void compareStreams(Table table, Address address) throws IOException {
    long startNanos = System.nanoTime();
    var changeCount = new LongAdder();
    try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      stream.forEachChange(_ -> changeCount.increment());
    }
    long middleNanos = System.nanoTime();
    URL url = URI.create("http://" + address + "/v1/tables/timing/changes").toURL();
    try (var body = new BufferedReader(new InputStreamReader(url.openStream(), UTF_8))) {
      assertThat(body.lines().filter(line -> line.startsWith("{\"bucket\"")).count())
          .isEqualTo(changeCount.sum());
    }
    System.out.printf(
        "changes/s: Java %,.0f; HTTP %,.0f%n",
        changeCount.sum() * 1e9 / (middleNanos - startNanos),
        changeCount.sum() * 1e9 / (System.nanoTime() - middleNanos));
  }

  private static void runWrites(Table table, RandomGenerator random) {
    long startNanos = System.nanoTime();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (long index = 0; index < WRITES_PER_SECOND * RUN_DURATION.toSeconds(); index++) {
      LockSupport.parkNanos(
          startNanos + index * 1_000_000_000 / WRITES_PER_SECOND - System.nanoTime());
      results.add(table.writeAsync(createUpsert(drawId(random))));
    }
    results.forEach(CompletableFuture::join);
  }

  /** Uses a plain socket, so that the time of an HTTP library does not count as the server's. */
  private Void runLookups(Table table, Address address, RandomGenerator random) throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setTcpNoDelay(true);
      var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      long dueNanos = System.nanoTime();
      long endNanos = dueNanos + RUN_DURATION.toNanos();
      for (boolean usesHttp = false; dueNanos - endNanos < 0; usesHttp = !usesHttp) {
        dueNanos += (long) (random.nextExponential() * 0.5e9 / LOOKUP_PAIRS_PER_THREAD_SECOND);
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        int id = drawId(random);
        long startNanos = System.nanoTime();
        Object result = usesHttp ? lookUpOverHttp(socket, response, id) : lookUpInJava(table, id);
        (usesHttp ? httpNanos : javaNanos).recordValue(System.nanoTime() - startNanos);
        assertThat(result.toString()).contains(createValue(id));
      }
    }
    return null;
  }

  private static String lookUpOverHttp(Socket socket, BufferedReader response, int id)
      throws IOException {
    String key = "{\"id\":" + id + "}";
    String request =
        "POST /v1/tables/timing/lookup HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
            + key.length()
            + "\r\n\r\n"
            + key;
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(response.readLine()).contains("200");
    return response.lines().filter(line -> line.startsWith("{")).findFirst().orElseThrow();
  }

  /** A tenth of the requests go to the first 20 keys. */
  private static int drawId(RandomGenerator random) {
    return (int) (KEY_COUNT * Math.pow(random.nextDouble(), 4));
  }

  private static Write createUpsert(int id) {
    return Write.upsert(Row.of("id", id).withValue("value", createValue(id)));
  }

  private static String createValue(int id) {
    return "x".repeat(170) + id + "x";
  }

  private static String formatLatencies(Histogram nanos) {
    return "%d lookups, p50 %.2f ms, p99 %.2f ms"
        .formatted(
            nanos.getTotalCount(),
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6);
  }
}
