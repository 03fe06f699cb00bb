package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.transaction.StockTables.ID;
import static io.lodestar.testkit.transaction.StockTables.STOCK;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowReader;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.RowCursor;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.transaction.StockTables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Transactions that move units from {@code inventory} to {@code orders}, and so keep their sum. */
abstract class BasketScenario {
  static final int SKU_COUNT = 16;
  static final long UNIT_COUNT = SKU_COUNT * 1_000_000L;

  private static final long FIRST_ORDER_ID = 1_000_000;
  private static final Duration BASKET_INTERVAL = Duration.ofMillis(10);

  final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  SimulatedCluster cluster;
  Lodestar client;
  Admin admin;
  Table inventory;
  Table orders;
  long appliedCount;

  private long orderCount;
  private int activeCount;
  private boolean isLoadRunning;

  void startCluster(Map<String, String> settings) {
    simulation.getNetwork().setLatency(Duration.ofMillis(3));
    cluster = new SimulatedCluster(simulation, 3, settings);
    client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    admin = client.getAdmin();
    inventory = createInventory("inventory");
    orders = createTable("orders", 3);
  }

  Table createTable(String name, int bucketCount) {
    return await(
        client.createTableAsync(StockTables.createSpec(name).withBucketCount(bucketCount)));
  }

  Table createInventory(String name) {
    Table table = createTable(name, 4);
    for (long sku = 0; sku < SKU_COUNT; sku++) {
      await(table.writeAsync(TransactionScenario.setStock(sku, UNIT_COUNT / SKU_COUNT)));
    }
    return table;
  }

  CompletableFuture<TransactionResult> commitBasket(Table source, Table target) {
    var transaction = new Transaction();
    for (int item = 0; item < 3; item++) {
      transaction.addWrite(
          source, TransactionScenario.addStock(simulation.getRandom().nextInt(SKU_COUNT), -1));
    }
    transaction.addWrite(
        target, Write.upsert(Row.of(ID, FIRST_ORDER_ID + orderCount++).withValue(STOCK, 3L)));
    return client.commitTransactionAsync(transaction);
  }

  void startLoad() {
    isLoadRunning = true;
    submitBaskets();
  }

  void stopLoad() {
    isLoadRunning = false;
    cluster.pollUntil("all baskets have a result", () -> activeCount == 0);
  }

  void runSeconds(double seconds) {
    simulation.runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  /** Starts another cluster on what the runbook's backup would hold of {@code objects}. */
  static SimulatedCluster startClusterOnCopy(Map<String, byte[]> objects) {
    var backup = new MemoryFileIO();
    objects.forEach(
        (location, content) -> {
          if (location.matches(".*/(tables|names)/.*")) {
            backup.getObjects().put(location, content);
          }
        });
    return new SimulatedCluster(new Simulation(1000), 3, Map.of(), backup);
  }

  CutLog openLog() {
    UUID clusterId =
        cluster.getNodes().stream()
            .flatMap(node -> node.findMetadata().stream())
            .findFirst()
            .orElseThrow()
            .clusterId();
    return new CutLog(new HistoryStore(cluster.getBlobs().openStore(), 0), clusterId);
  }

  @CanIgnoreReturnValue
  PublishedCut awaitCutOfAllChanges(Table... tables) {
    cluster.pollUntil(
        "no transaction is unfinished",
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .filter(bucket -> bucket.getTable().id() == tables[0].getInfo().id())
                .noneMatch(bucket -> bucket.getTransactionTable().hasUnfinishedAttempts()));
    List<TablePosition> ends =
        await(CutFinder.findCut(Arrays.stream(tables).map(ClientInternals::getContext).toList()));
    cluster.pollUntil(
        "a published cut has all changes",
        () -> {
          PublishedCut cut = openLog().readLatestCut();
          return IntStream.range(0, tables.length)
              .allMatch(
                  index -> {
                    PublishedCut.TableCut entry = cut.findTable(tables[index].getInfo());
                    return entry != null
                        && Arrays.equals(
                            entry.endOffsets(),
                            Longs.toArray(ends.get(index).getOffsets().values()));
                  });
        });
    return openLog().readLatestCut();
  }

  long sumStockAt(PublishedCut cut, Table... tables) {
    HistoryReader reader = new BlobChecker(cluster, tables[0].getInfo()).getReader();
    long sum = 0;
    for (Table table : tables) {
      RangeIndex index = reader.openIndex(table.getInfo());
      sum += sumStock(index, requireNonNull(cut.findEndOffsets(index.getHead())));
    }
    return sum;
  }

  static long sumTieredStock(SimulatedCluster owner, TableInfo table) {
    RangeIndex index = new BlobChecker(owner, table).getReader().openIndex(table);
    return sumStock(index, index.getHead().tiered().offsets());
  }

  static long sumStock(RangeIndex index, long[] endOffsets) {
    var row = new RowReader(index.getHead().table().schema());
    long sum = 0;
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      try (RowCursor cursor = index.openRows(row.getSchema(), bucket, endOffsets[bucket])) {
        while (cursor.next()) {
          cursor.readRow(row);
          sum += row.getLong(1);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sum;
  }

  @CanIgnoreReturnValue
  <T> T await(CompletableFuture<T> future) {
    return await(cluster, future);
  }

  @CanIgnoreReturnValue
  static <T> T await(SimulatedCluster owner, CompletableFuture<T> future) {
    return owner.getSimulation().await("the call ends", SimulatedCluster.TIMEOUT, future);
  }

  private void submitBaskets() {
    if (!isLoadRunning) {
      return;
    }
    if (activeCount < 50) {
      activeCount++;
      commitBasket(inventory, orders)
          .whenComplete(
              (result, _) -> {
                activeCount--;
                appliedCount += result instanceof TransactionResult.Applied ? 1 : 0;
              });
    }
    simulation.schedule(BASKET_INTERVAL, this::submitBaskets);
  }
}
