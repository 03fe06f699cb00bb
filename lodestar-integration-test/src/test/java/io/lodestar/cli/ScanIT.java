package io.lodestar.cli;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.parquet.FileOpener;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares scans of a real node with a model, while tiering, compaction and base writing run. */
class ScanIT {
  private record Checkpoint(
      Map<Integer, Long> endOffsets, Instant time, Map<Integer, Long> stocks) {}

  private static final Schema SCHEMA = Schema.parse("sku INT, stock BIGINT, note STRING", "sku");
  private static final List<Checkpoint> CHECKPOINTS = new ArrayList<>();

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Lodestar client;
  private static Table table;

  @BeforeAll
  static void writeHistory() {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(1)
                .withSettings(
                    Map.of(
                        "wal.retained-size",
                        "0",
                        "history.compaction-interval",
                        "2s",
                        "history.base-interval",
                        "1s",
                        "history.base-min-changes",
                        "100")));
    client = Lodestar.connectToCluster(cluster.getServers());
    table =
        client.createTable(
            TableSpec.of("inventory", SCHEMA).withBucketCount(6).withReplicaCount(1));
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Long> stocks = new TreeMap<>();
    for (int round = 0; round < 4; round++) {
      List<CompletableFuture<WriteResult>> results = new ArrayList<>();
      for (int count = 0; count < 3000; count++) {
        int sku = random.nextInt(2000);
        Long stock =
            stocks.compute(sku, (_, _) -> random.nextInt(5) == 0 ? null : random.nextLong(100));
        results.add(
            table.writeAsync(
                stock == null
                    ? Write.delete(Row.of("sku", sku))
                    : Write.upsert(Row.of("sku", sku).withValue("stock", stock))));
      }
      results.forEach(CompletableFuture::join);
      Checkpoint checkpoint =
          new Checkpoint(
              table.newScan().plan().getEndOffsets().getOffsets(),
              Instant.now(),
              Map.copyOf(stocks));
      CHECKPOINTS.add(checkpoint);
      assertThat(readStocks(table.newScan())).isEqualTo(stocks);
      Polling.waitUntil(
          "round " + round + " is tiered",
          Duration.ofSeconds(60),
          () ->
              Arrays.equals(
                  fetchTieredOffsets(),
                  checkpoint.endOffsets().values().stream().mapToLong(Long::longValue).toArray()));
    }
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void restoreFileOpener() {
    getContext(client).setFileOpener(FileOpener.newDefault());
  }

  @Test
  void includesColumnThatIsAddedAndWrittenDuringPlanning() {
    Table growing =
        client.createTable(TableSpec.of("growing", SCHEMA).withBucketCount(1).withReplicaCount(1));
    // The plan reads a filter's constant between its fetches of the schema and of the offsets.
    Number zero =
        new AtomicInteger() {
          private static final long serialVersionUID = 1L;

          @Override
          public String toString() {
            try (Lodestar other = Lodestar.connectToCluster(cluster.getServers())) {
              if (!other.openTable("growing").getSchema().hasColumn("reserved")) {
                other.getAdmin().addColumn("growing", Column.parse("reserved INT"));
                other.openTable("growing").upsertRow(Row.of("sku", 1).withValue("reserved", 7));
              }
            }
            return "0";
          }
        };
    List<Row> rows = new ArrayList<>();

    growing.newScan().filter("sku", Comparison.Operator.GREATER, zero).forEachRow(rows::add);

    assertThat(rows).hasSize(1);
    assertThat(rows.getFirst().getValue("reserved")).isEqualTo(7);
  }

  @Test
  void returnsTheRowsAtEarlierOffsetsAndTimes() {
    for (Checkpoint checkpoint : CHECKPOINTS) {
      assertThat(readStocks(table.newScan().asOfEndOffsets(checkpoint.endOffsets())))
          .isEqualTo(checkpoint.stocks());
      assertThat(
              readStocks(
                  table
                      .newScan()
                      .asOfTime(checkpoint.time())
                      .selectColumns("stock", "sku")
                      .filter("stock < 10")))
          .isEqualTo(Maps.filterValues(checkpoint.stocks(), stock -> stock < 10));
    }
    assertThat(readStocks(table.newScan().asOfTime(Instant.EPOCH))).isEmpty();
    assertThat(readStocks(table.newScan().asOfOffset(3, 0))).hasSize(1);
  }

  @Test
  void continuesWithAStreamFromItsEndOffsets() {
    ScanPlan plan = table.newScan().asOfTime(CHECKPOINTS.get(1).time()).plan();
    Map<Object, Object> stocks = new HashMap<>();
    plan.forEachRow(row -> stocks.put(row.getValue("sku"), row.getValue("stock")));
    try (ChangeStream stream =
        table.openStream(
            StreamOptions.DEFAULT
                .withStart(new StreamStart.AtOffsets(plan.getEndOffsets()))
                .withEnd(StreamEnd.CURRENT))) {
      stream.forEachChange(
          change -> {
            Object sku =
                (change.after() == null ? change.before() : change.after()).getValue("sku");
            assertThat(stocks.remove(sku))
                .isEqualTo(change.before() == null ? null : change.before().getValue("stock"));
            if (change.after() != null) {
              stocks.put(sku, change.after().getValue("stock"));
            }
          });
    }
    assertThat(stocks).isEqualTo(CHECKPOINTS.getLast().stocks());
  }

  @Test
  void resumesFromSerializedCheckpoints() {
    List<Object> skus = new ArrayList<>();
    for (ScanSplit split : table.newScan().filter("stock >= 0").plan().getSplits(2)) {
      while (!split.ranges().isEmpty()) {
        try (ScanReader reader = new ScanReader(table, ScanSplit.fromBytes(split.toBytes()))) {
          for (int count = 0; count < 150 && reader.next(); count++) {
            skus.add(reader.getRow().getValue("sku"));
          }
          split = reader.getRemainingSplit();
        }
      }
    }
    assertThat(skus).containsExactlyInAnyOrderElementsOf(CHECKPOINTS.getLast().stocks().keySet());
  }

  @Test
  void plansAgainWhenFilesExpireDuringARead() {
    FileOpener files = FileOpener.newDefault();
    AtomicInteger openCount = new AtomicInteger();
    SplittableRandom random = new SplittableRandom(2);
    getContext(client)
        .setFileOpener(
            (location, length) -> {
              synchronized (random) {
                if (openCount.incrementAndGet() == 2 || random.nextInt(8) == 0) {
                  throw new FileNotFoundException("the URL has expired");
                }
              }
              return files.open(location, length);
            });
    for (Checkpoint checkpoint : CHECKPOINTS) {
      assertThat(readStocks(table.newScan().asOfEndOffsets(checkpoint.endOffsets())))
          .isEqualTo(checkpoint.stocks());
    }
    openCount.set(0);
    AtomicInteger changeCount = new AtomicInteger();
    try (ChangeStream stream =
        table.openStream(
            StreamOptions.DEFAULT.withPreferHistory(true).withEnd(StreamEnd.CURRENT))) {
      stream.forEachChange(_ -> changeCount.incrementAndGet());
    }
    assertThat(changeCount).hasValue((int) Arrays.stream(fetchTieredOffsets()).sum());
  }

  @Test
  void failsWithinTheTimeoutWhileTheBlobStoreIsDown() {
    try (Lodestar other =
        Lodestar.connectToCluster(
            ClientConfig.of(cluster.getServers()).withRequestTimeout(Duration.ofSeconds(5)))) {
      getContext(other)
          .setFileOpener(
              (_, _) -> {
                throw new IOException("connection refused");
              });
      assertThatThrownBy(() -> readStocks(other.openTable("inventory").newScan()))
          .isInstanceOf(LodestarException.class)
          .hasMessageContaining("connection refused");
    }
  }

  @Test
  void rejectsInvalidPositionsAndColumns() {
    assertThatThrownBy(() -> table.newScan().asOfOffset(6, 0).plan())
        .hasMessage("bucket 6 is outside 0..5");
    assertThatThrownBy(() -> table.newScan().asOfOffset(0, 1_000_000).plan())
        .hasMessageContaining("bucket 0 has no change at offset 1000000");
    assertThatThrownBy(() -> table.newScan().asOfTime(Instant.now().plusSeconds(3600)).plan())
        .hasMessageContaining("in the future");
    assertThatThrownBy(() -> table.newScan().selectColumns("price").plan())
        .hasMessageContaining("unknown column 'price'");
  }

  private static long[] fetchTieredOffsets() {
    ClientContext context = getContext(client);
    return context
        .await(
            () ->
                context.call(
                    HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(table.getInfo())))
        .tieredOffsets();
  }

  private static Map<Integer, Long> readStocks(TableScan scan) {
    Map<Integer, Long> stocks = new ConcurrentHashMap<>();
    scan.plan()
        .readSplits(
            2,
            reader -> {
              while (reader.next()) {
                RowReader row = reader.getRowReader();
                assertThat(stocks.put(row.getInt(0), row.getLong(1)))
                    .as("an earlier row of the same key")
                    .isNull();
              }
            });
    return stocks;
  }
}
