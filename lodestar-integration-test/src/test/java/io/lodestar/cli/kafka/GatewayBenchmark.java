package io.lodestar.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalGateway;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts the changes that Kafka's Java consumers get per CPU second of the gateway's process, live
 * and from the start of the table. It is not part of the test suite; docs/reference/kafka.md has
 * its command.
 */
class GatewayBenchmark {
  private static final int WRITES_PER_SECOND = Integer.getInteger("gateway.rate", 100_000);
  private static final int RUN_SECONDS = Integer.getInteger("gateway.seconds", 6);
  private static final int REPETITION_COUNT = Integer.getInteger("gateway.repetitions", 3);
  private static final String TOPIC = System.getProperty("gateway.topic", "inventory");
  private static final String CODECS = System.getProperty("gateway.compression", "none");
  private static final String JVM_OPTIONS = System.getProperty("gateway.jvm", "");
  private static final int BUCKET_COUNT = 48;
  private static final int KEY_COUNT = 200_000;
  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);

  /** A row takes about 200 B, of which random text is over half. */
  private static final Schema SCHEMA =
      Schema.parse(
          "store INT, sku STRING, stock INT, reserved INT, sold BIGINT, price DECIMAL(10,2),"
              + " weight DOUBLE, active BOOLEAN, updated TIMESTAMP, shelf STRING, supplier STRING,"
              + " description STRING",
          "store",
          "sku");

  private static final ClusterSpec SPEC =
      ClusterSpec.ofNodes(1)
          .withSettings(
              Map.of("shards", "2", "tiering.interval", "5s", "wal.retained-size", "128MiB"))
          .withJvmOptions(List.of("-Xmx1500m", "-XX:ActiveProcessorCount=4"));

  private final SplittableRandom random = new SplittableRandom();
  private GatewayFixture fixture;
  private Table table;
  private long changeCount;

  @Test
  void measureChangesPerCpuSecond(@TempDir Path directory) {
    List<String> jvmOptions = List.of(("-XX:ActiveProcessorCount=4 " + JVM_OPTIONS).split(" "));
    for (String codec : CODECS.split(",", -1)) {
      List<String> arguments = List.of("--compression", codec);
      try (var opened =
          new GatewayFixture(directory.resolve(codec), SPEC, 1, arguments, jvmOptions)) {
        fixture = opened;
        table = fixture.createTable("inventory", SCHEMA, BUCKET_COUNT);
        changeCount = 0;
        for (int run = 0; run <= REPETITION_COUNT; run++) {
          String label = codec + (run == 0 ? " warm-up" : " run " + run);
          measureLiveDelivery(label, 1);
          measureLiveDelivery(label, 10);
        }
        // A new process has an empty cache. Its compilation counts too.
        fixture.gateways.forEach(LocalGateway::kill);
        fixture.gateways.forEach(fixture::startGateway);
        measureBackfill(codec);
      }
    }
  }

  /**
   * Ten groups of 50 members read 4,000 partitions through a gateway with a quarter of its heap.
   */
  @Test
  void measureManyConsumers(@TempDir Path directory) throws IOException {
    int groupCount = 10;
    int writeCount = 1_000_000;
    List<String> jvmOptions = List.of("-Xmx512m", "-XX:ActiveProcessorCount=4", "-Xlog:gc");
    try (var opened = new GatewayFixture(directory, SPEC, 1, List.of(), jvmOptions)) {
      fixture = opened;
      table = fixture.createTable("inventory", SCHEMA, 4000);
      runWrites(writeCount / 2);
      long startNanos = System.nanoTime();
      var groups = new ArrayList<GroupCounter>();
      for (int group = 0; group < groupCount; group++) {
        groups.add(new GroupCounter(fixture, "group-" + group, TOPIC, 50, 4000));
      }
      for (int round = 1; round <= 2; round++) {
        if (round == 2) {
          runWrites(writeCount / 2);
        }
        long expectedCount = (long) round * writeCount / 2;
        groups.forEach(group -> group.waitForChanges(expectedCount));
        System.out.printf(
            "500 consumers have %d changes per group after %.1f s and %.1f CPU seconds%n",
            expectedCount, (System.nanoTime() - startNanos) / 1e9, getCpuSeconds());
      }
      groups.forEach(GroupCounter::close);
      System.out.println(Files.readString(fixture.gateways.getFirst().getLogFile()));
    }
  }

  private void measureLiveDelivery(String label, int consumerCount) {
    long writeCount = (long) WRITES_PER_SECOND * RUN_SECONDS;
    Histogram kafkaMillis = new ConcurrentHistogram(2);
    Histogram nativeMillis = new ConcurrentHistogram(2);
    var byteCount = new LongAdder();
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    for (int index = 0; index < consumerCount; index++) {
      readers.add(startConsumer(/* isLive= */ true, writeCount, kafkaMillis, byteCount));
    }
    ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST));
    readers.add(
        CompletableFuture.runAsync(() -> readStream(stream, writeCount, nativeMillis), THREADS));
    double startCpuSeconds = getCpuSeconds();
    long startNanos = System.nanoTime();
    runWrites(writeCount);
    double rate = writeCount * 1e9 / (System.nanoTime() - startNanos);
    readers.forEach(CompletableFuture::join);
    changeCount += writeCount;
    System.out.printf(
        "%s, live, %d consumers: %.0f changes per CPU second to each, at %.0f/s and %d B each;"
            + " delay p50/p99 %d/%d ms, native %d/%d ms%n",
        label,
        consumerCount,
        writeCount / (getCpuSeconds() - startCpuSeconds),
        rate,
        byteCount.sum() / consumerCount / writeCount,
        kafkaMillis.getValueAtPercentile(50),
        kafkaMillis.getValueAtPercentile(99),
        nativeMillis.getValueAtPercentile(50),
        nativeMillis.getValueAtPercentile(99));
  }

  private void measureBackfill(String label) {
    double startCpuSeconds = getCpuSeconds();
    long startNanos = System.nanoTime();
    startConsumer(/* isLive= */ false, changeCount, new Histogram(2), new LongAdder()).join();
    System.out.printf(
        "%s, backfill of %d changes: %.0f per CPU second, at %.0f/s%n",
        label,
        changeCount,
        changeCount / (getCpuSeconds() - startCpuSeconds),
        changeCount * 1e9 / (System.nanoTime() - startNanos));
  }

  /** The consumer checks that it gets {@code expectedCount} changes with consecutive offsets. */
  private CompletableFuture<Void> startConsumer(
      boolean isLive, long expectedCount, Histogram delayMillis, LongAdder byteCount) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            fixture.getBootstrapServers(),
            "auto.offset.reset",
            isLive ? "latest" : "earliest");
    var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    List<TopicPartition> partitions = GatewayFixture.listPartitions(TOPIC, BUCKET_COUNT);
    consumer.assign(partitions);
    long[] nextOffsets = partitions.stream().mapToLong(consumer::position).toArray();
    assertThat(consumer.poll(Duration.ofMillis(isLive ? 300 : 0))).isEmpty();
    return CompletableFuture.runAsync(
        () -> {
          try (consumer) {
            for (long count = 0; count < expectedCount; ) {
              var records = consumer.poll(Duration.ofSeconds(1));
              long nowMillis = System.currentTimeMillis();
              for (var record : records) {
                if (record.offset() != nextOffsets[record.partition()]++) {
                  throw new AssertionError("unexpected offset: " + record);
                }
                if (count++ % 64 == 0) {
                  delayMillis.recordValue(Math.max(0, nowMillis - record.timestamp()));
                }
              }
            }
            consumer
                .metrics()
                .forEach(
                    (name, metric) -> {
                      if (name.group().equals("consumer-metrics")
                          && name.name().equals("incoming-byte-total")) {
                        byteCount.add(((Double) metric.metricValue()).longValue());
                      }
                    });
          }
        },
        THREADS);
  }

  private static void readStream(ChangeStream stream, long expectedCount, Histogram delayMillis) {
    try (stream) {
      for (long count = 0; count < expectedCount; ) {
        ChangeCursor cursor = stream.poll(Duration.ofSeconds(1));
        long nowMillis = System.currentTimeMillis();
        while (cursor.next()) {
          if (count++ % 64 == 0) {
            delayMillis.recordValue(Math.max(0, nowMillis - cursor.getTimestampMicros() / 1000));
          }
        }
      }
    }
  }

  private void runWrites(long writeCount) {
    var permits = new Semaphore(WRITES_PER_SECOND);
    long startNanos = System.nanoTime();
    for (long index = 0; index < writeCount; index++) {
      LockSupport.parkNanos(
          startNanos + index * 1_000_000_000 / WRITES_PER_SECOND - System.nanoTime());
      permits.acquireUninterruptibly();
      table.writeAsync(createUpsert()).thenRun(permits::release);
    }
    permits.acquireUninterruptibly(WRITES_PER_SECOND);
  }

  private Write createUpsert() {
    // The fourth power of a uniform number approximates Zipf's law with the exponent 0.75.
    int key = (int) (KEY_COUNT * Math.pow(random.nextDouble(), 4));
    return Write.upsert(
        Row.of("store", key % 500)
            .withValue("sku", "sku-" + key)
            .withValue("stock", random.nextInt(1000))
            .withValue("reserved", random.nextInt(50))
            .withValue("sold", random.nextLong(1_000_000))
            .withValue("price", BigDecimal.valueOf(random.nextInt(100_000), 2))
            .withValue("weight", random.nextInt(100_000) / 100.0)
            .withValue("active", random.nextBoolean())
            .withValue("updated", Instant.ofEpochMilli(System.currentTimeMillis()))
            .withValue("shelf", "aisle-" + random.nextInt(100))
            .withValue("supplier", createText(2))
            .withValue("description", createText(7)));
  }

  private String createText(int wordCount) {
    var text = new StringBuilder();
    for (int word = 0; word < wordCount; word++) {
      text.append(Long.toHexString(random.nextLong() >>> 4)).append(' ');
    }
    return text.toString();
  }

  private double getCpuSeconds() {
    ProcessHandle process = fixture.gateways.getFirst().findProcess().orElseThrow();
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }
}
