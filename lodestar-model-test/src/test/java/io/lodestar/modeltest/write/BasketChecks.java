package io.lodestar.modeltest.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.Write;
import io.lodestar.client.history.TableScan;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.launcher.Polling;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.ModelCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Moves units from an inventory to orders in concurrent transactions. Their sum must be the same in
 * every published cut and every restore.
 */
public final class BasketChecks {
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> UNITS = Field.ofLong("units");
  private static final List<String> TABLE_NAMES = List.of("basket_stock", "basket_orders");
  private static final int SKU_COUNT = 20;
  private static final long UNITS_PER_SKU = 1_000_000;
  private static final int WRITER_COUNT = 4;

  private final ModelCluster cluster;
  private final Lodestar client;
  private final List<Table> tables = new ArrayList<>();
  private final AtomicLong orderCount = new AtomicLong();
  private volatile boolean isStopped;

  private BasketChecks(ModelCluster cluster, Random random) {
    this.cluster = cluster;
    client = cluster.getClient(ClientRole.ADMIN);
    for (String name : TABLE_NAMES) {
      tables.add(
          client.createTable(
              TableSpec.of(name, ID, UNITS)
                  .withPrimaryKey(ID)
                  .withBucketCount(random.nextInt(2, 6))));
    }
    for (long sku = 0; sku < SKU_COUNT; sku++) {
      tables.getFirst().upsertRow(Row.of(ID, sku).withValue(UNITS, UNITS_PER_SKU));
    }
  }

  public static void checkConservation(ModelCluster cluster, Random random) {
    var checks = new BasketChecks(cluster, random);
    List<CompletableFuture<Void>> writers =
        random
            .longs(WRITER_COUNT)
            .mapToObj(
                seed ->
                    CompletableFuture.runAsync(
                        () -> checks.commitBaskets(new Random(seed)), Thread::startVirtualThread))
            .toList();
    try {
      Polling.waitUntil(
          "two cuts have orders", ModelCluster.TIMEOUT, () -> checks.listCuts().size() >= 2);
      Instant time = Instant.now();
      checks.checkRestore(random, "_live", List.of());
      checks.checkRestore(random, "_tiered", List.of("--tiered-only"));
      checks.checkRestore(
          random, "_past", List.of("--as-of=" + TextFormat.formatTime(random, time)));
    } finally {
      checks.isStopped = true;
      writers.forEach(CompletableFuture::join);
    }
    checks.listCuts().forEach(checks::checkCut);
    TABLE_NAMES.forEach(checks.client.getAdmin()::dropAndPurgeTable);
  }

  private void commitBaskets(Random random) {
    while (!isStopped) {
      var transaction = new Transaction();
      long itemCount = random.nextInt(1, 5);
      for (int item = 0; item < itemCount; item++) {
        Row key = Row.of(ID, (long) random.nextInt(SKU_COUNT));
        transaction.addWrite(tables.getFirst(), Write.update(key, UNITS.addValue(-1L)));
      }
      Row order = Row.of(ID, orderCount.incrementAndGet()).withValue(UNITS, itemCount);
      client.commitTransaction(transaction.addWrite(tables.getLast(), Write.upsert(order)));
    }
  }

  /** Returns the published cuts that have an order, one for each position. */
  private List<PublishedCut> listCuts() {
    HistoryStore histories = cluster.openHistories();
    TableInfo orders = tables.getLast().getInfo();
    Head head = histories.getTable(orders.uuid()).findLatestHead();
    if (head == null || head.cutLogId() == null) {
      return List.of();
    }
    var log = new CutLog(histories, head.cutLogId());
    Map<Long, PublishedCut> cutsByOrderCount = new TreeMap<>();
    for (long id : log.listIds()) {
      PublishedCut cut = log.findCut(id).orElseThrow();
      PublishedCut.TableCut entry = cut.findTable(orders);
      cutsByOrderCount.put(entry == null ? 0 : Arrays.stream(entry.endOffsets()).sum(), cut);
    }
    cutsByOrderCount.remove(0L);
    return List.copyOf(cutsByOrderCount.values());
  }

  private void checkCut(PublishedCut cut) {
    long unitCount = 0;
    for (Table table : tables) {
      Map<Integer, Long> offsets = new TreeMap<>();
      Arrays.stream(cut.findTable(table.getInfo()).endOffsets())
          .forEach(offset -> offsets.put(offsets.size(), offset));
      unitCount += sumUnits(table.newScan().asOfEndOffsets(offsets));
    }
    assertThat(unitCount).as("units in cut %d", cut.id()).isEqualTo(SKU_COUNT * UNITS_PER_SKU);
  }

  private void checkRestore(Random random, String suffix, List<String> options) {
    List<String> names = Lists.transform(TABLE_NAMES, name -> name + suffix);
    List<String> arguments = new ArrayList<>(List.of("table", "restore"));
    arguments.addAll(names);
    arguments.add("--from=" + String.join(",", TABLE_NAMES));
    arguments.addAll(options);
    cluster.getCommandRunner().runSuccessfully(random, "", arguments);

    long stock = sumUnits(client.openTable(names.getFirst()).newScan());
    long ordered = sumUnits(client.openTable(names.getLast()).newScan());
    assertThat(ordered).as("ordered units after %s", arguments).isPositive();
    assertThat(stock + ordered)
        .as("units after %s", arguments)
        .isEqualTo(SKU_COUNT * UNITS_PER_SKU);
    names.forEach(client.getAdmin()::dropAndPurgeTable);
  }

  private static long sumUnits(TableScan scan) {
    var sum = new AtomicLong();
    scan.forEachRow(row -> sum.addAndGet(row.getValue(UNITS)));
    return sum.get();
  }
}
