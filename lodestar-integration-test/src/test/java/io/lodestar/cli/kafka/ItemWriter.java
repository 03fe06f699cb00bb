package io.lodestar.cli.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Creates a table with a column of every type, and writes random changes to it. */
final class ItemWriter {
  static final int BUCKET_COUNT = 6;

  /** The key's columns are in another order than the table's. */
  private static final Schema SCHEMA =
      Schema.parse(
          "id INT, region STRING, note STRING, total BIGINT, price DECIMAL(10,2), ratio DOUBLE,"
              + " weight FLOAT, active BOOLEAN, image BYTES, born DATE, seen TIMESTAMP, tag UUID",
          "region",
          "id");

  private static final List<String> NOTES =
      List.of("", "\"é\"\\\n\u0001", "😀 ok", "x".repeat(300));

  final Table table;
  private final SplittableRandom random = new SplittableRandom(1);
  private volatile boolean isStopping;
  private CompletableFuture<Void> backgroundWrites;

  ItemWriter(GatewayFixture fixture, String name) {
    table = fixture.createTable(name, SCHEMA, BUCKET_COUNT);
  }

  void writeChanges(int writeCount) {
    Stream.generate(() -> table.writeAsync(createWrite()))
        .limit(writeCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  void startWriting() {
    isStopping = false;
    backgroundWrites =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopping) {
                writeChanges(30);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
              }
            },
            Thread::startVirtualThread);
  }

  void stopWriting() {
    isStopping = true;
    backgroundWrites.join();
  }

  private Write createWrite() {
    Row key = Row.of("id", random.nextInt(300)).withValue("region", "r" + random.nextInt(3));
    if (random.nextInt(8) == 0) {
      return Write.delete(key);
    }
    if (random.nextInt(8) == 0) {
      return Write.upsert(key);
    }
    return Write.upsert(
        key.withValue("note", NOTES.get(random.nextInt(NOTES.size())))
            .withValue("total", random.nextLong())
            .withValue("price", BigDecimal.valueOf(random.nextInt(-9999, 9999), 2))
            .withValue("ratio", random.nextDouble())
            .withValue("weight", random.nextFloat())
            .withValue("active", random.nextBoolean())
            .withValue("image", new byte[] {(byte) random.nextInt(), 0, -1})
            .withValue("born", LocalDate.ofEpochDay(random.nextInt(30_000)))
            .withValue("seen", Instant.ofEpochMilli(random.nextLong(1L << 41)))
            .withValue("tag", new UUID(random.nextLong(), random.nextLong())));
  }
}
