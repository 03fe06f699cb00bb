package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Column;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and published cuts of tables that transactions write. */
class HistoryCutScenarioTest extends BasketScenario {
  private static final RestoreOptions TIERED_ONLY =
      new RestoreOptions(null, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false);
  private static final RestoreOptions ALL_CHANGES = createOptions(null);
  private static final RestoreOptions IGNORING_TRANSACTIONS =
      new RestoreOptions(null, 0, true, false, /* ignoresTransactions= */ true);

  @Test
  void separateRestoresWithoutTheClusterHaveWholeTransactions() {
    startCluster(Map.of());
    startLoad();
    runSeconds(3);

    for (int backup = 0; backup < 3; backup++) {
      runSeconds(0.4);
      SimulatedCluster target = startClusterOnCopy(cluster.getBlobs().getObjects());
      long stock = sumTieredStock(target, restoreOn(target, "inventory", TIERED_ONLY));
      long ordered = sumTieredStock(target, restoreOn(target, "orders", TIERED_ONLY));

      assertThat(ordered).isPositive();
      assertThat(stock + ordered).isEqualTo(UNIT_COUNT);
    }
  }

  @Test
  void jointRestoreOfRunningTablesHasEveryAcknowledgedTransaction() {
    startCluster(Map.of());
    startLoad();
    cluster.pollUntil("a cut is published", () -> !openLog().listIds().isEmpty());

    long acknowledgedCount = appliedCount;
    List<TableInfo> copies = restoreBoth("_now", ALL_CHANGES);

    assertThat(verifySum(cluster, copies)).isGreaterThanOrEqualTo(3 * acknowledgedCount);
    assertThat(verifySum(cluster, restoreBoth("_tiered", TIERED_ONLY))).isPositive();
    assertThatThrownBy(() -> restoreBoth("_now", ALL_CHANGES))
        .hasMessageContaining("already exists");
    Map<String, String> mistyped = ImmutableMap.of("stock", "inventory", "sales", "ordres");
    assertThatThrownBy(() -> await(admin.restoreTablesAsync(mistyped, ALL_CHANGES)))
        .hasMessageContaining("no live or dropped table 'ordres'");
    assertThat(await(admin.listTablesAsync())).noneMatch(table -> table.name().equals("stock"));
  }

  @Test
  void restoreOfOneTableHasItsOwnTransactionsWhole() {
    startCluster(Map.of());
    orders = inventory;
    startLoad();
    runSeconds(3);

    for (RestoreOptions options : List.of(ALL_CHANGES, TIERED_ONLY, createOptions(getNow()))) {
      TableInfo copy = await(admin.restoreTableAsync("copy", "inventory", options));
      assertThat(sumTieredStock(cluster, copy)).isEqualTo(UNIT_COUNT);
      assertThat(new BlobChecker(cluster, copy).getHead().tiered().offsets()[0]).isGreaterThan(50);
      await(admin.dropTableAsync("copy"));
    }
  }

  @Test
  void restoresAsOfOneTimeChooseTheLastCutBeforeIt() {
    startCluster(Map.of());
    Instant beforeLoad = getNow();
    startLoad();
    runSeconds(3);
    Instant time = getNow();
    long maxCount = appliedCount + 50;
    runSeconds(0.1);

    List<TableInfo> copies =
        List.of(
            await(admin.restoreTableAsync("stock", "inventory", createOptions(time))),
            await(admin.restoreTableAsync("sales", "orders", createOptions(time))));

    assertThat(verifySum(cluster, copies)).isBetween(1L, 3 * maxCount);
    assertThat(Instant.parse(copies.getFirst().options().get(TableInfo.RESTORED_CUT_OPTION)))
        .isBetween(time.minusSeconds(2), time);
    assertThat(verifySum(cluster, restoreBoth("_early", createOptions(beforeLoad)))).isZero();
    assertThatThrownBy(
            () ->
                await(
                    admin.restoreTableAsync("again", "sales", createOptions(time.minusSeconds(2)))))
        .hasMessageContaining("was restored, and has no cut before");

    stopLoad();
    assertThat(verifySum(cluster, restoreBoth("_idle", createOptions(getNow()))))
        .isEqualTo(3 * appliedCount);
  }

  @Test
  void backupIsRestoredAtACutThatTheMarkersOfBothTablesReach() {
    startCluster(Map.of());
    startLoad();
    runSeconds(3);
    Map<String, byte[]> backup = new HashMap<>();
    for (Table table : List.of(orders, inventory)) {
      backup.putAll(selectObjects(name -> name.contains(table.getInfo().uuid() + "/commits/")));
      runSeconds(2);
    }
    backup.putAll(selectObjects(name -> !name.contains("/commits/")));

    SimulatedCluster target = startClusterOnCopy(backup);
    List<TableInfo> copies =
        List.of(
            restoreOn(target, "inventory", TIERED_ONLY), restoreOn(target, "orders", TIERED_ONLY));
    assertThat(verifySum(target, copies)).isPositive();

    backup.keySet().removeIf(name -> name.contains("/cuts/"));
    SimulatedCluster withoutCuts = startClusterOnCopy(backup);
    assertThatThrownBy(() -> restoreOn(withoutCuts, "orders", TIERED_ONLY))
        .hasMessageContainingAll("no suitable cut", "--ignore-transactions");
    assertThat(sumTieredStock(withoutCuts, restoreOn(withoutCuts, "orders", IGNORING_TRANSACTIONS)))
        .isEqualTo(sumTieredStock(withoutCuts, orders.getInfo()));
  }

  @Test
  void blockedCutDelaysOnlyItsOwnGroupAndItsRetention() {
    startCluster(
        Map.of(
            "tiering.interval",
            "6s",
            "history.base-interval",
            "20s",
            "history.base-min-changes",
            "1"));
    Table otherInventory = createInventory("other_inventory");
    Table otherOrders = createTable("other_orders", 1);
    await(commitBasket(otherInventory, otherOrders));
    await(commitBasket(inventory, orders));
    PublishedCut before = awaitCutOfAllChanges(inventory, orders, otherInventory, otherOrders);
    await(admin.setTableOptionsAndExpireHistoryAsync("orders", Map.of("retention", "1s")));
    int otherId = otherOrders.getInfo().id();
    simulation
        .getNetwork()
        .setFrameFilter(
            (TransactionMessageFilter)
                (_, messages) ->
                    messages.stream()
                        .filter(
                            message ->
                                !(message instanceof TransactionMessage.Commit
                                    && GroupIds.getTableId(message.attempt().groupId())
                                        < otherId - 1))
                        .toList());
    CompletableFuture<TransactionResult> blocked = commitBasket(inventory, orders);

    for (int round = 0; round < 7; round++) {
      for (long id = 1000; id < 1010; id++) {
        await(orders.writeAsync(TransactionScenario.setStock(id, 0)));
      }
      runSeconds(55);
    }
    await(commitBasket(otherInventory, otherOrders));

    PublishedCut during = awaitCutOfAllChanges(otherInventory, otherOrders);
    Head head = new BlobChecker(cluster, orders.getInfo()).getHead();
    assertThat(Arrays.stream(head.tiered().offsets()).sum()).isGreaterThan(70);
    assertThat(during.findEndOffsets(head)).isEqualTo(before.findEndOffsets(head));
    assertThat(sumStockAt(during, inventory, orders)).isEqualTo(UNIT_COUNT);
    HealthProblem problem =
        listProblems().stream()
            .filter(found -> found.kind() == HealthProblem.Kind.CUTS_BLOCKED)
            .findAny()
            .orElseThrow();
    assertThat(problem.tables()).containsExactly("inventory", "orders");
    assertThat(problem.message())
        .containsPattern("waits for transaction \\d+/\\d+-")
        .doesNotContain("inventory", "orders");
    assertThatThrownBy(() -> await(admin.restoreTableAsync("copy", "orders", TIERED_ONLY)))
        .hasMessageContaining("lacks more than five minutes of changes; --as-of ");
    Instant cutTime = Timestamps.toInstant(during.getMaxTimestamp(head));
    assertThat(verifySum(cluster, restoreBoth("_old", createOptions(cutTime)))).isEqualTo(3);

    simulation.getNetwork().setFrameFilter(SimulatedNetwork.FrameFilter.NONE);
    assertThat(blocked).isDone();
    assertThat(sumStockAt(awaitCutOfAllChanges(inventory, orders), orders)).isEqualTo(6);
    assertThat(listProblems()).noneMatch(found -> found.kind() == HealthProblem.Kind.CUTS_BLOCKED);
    cluster.pollUntil(
        "retention continues",
        () ->
            Arrays.stream(new BlobChecker(cluster, orders.getInfo()).getHead().earliestOffsets())
                    .sum()
                > 60);
  }

  @Test
  void cutsContinueAfterOutageFailoverDamageAndChangesOfTheTables() {
    startCluster(Map.of("history.base-interval", "1s", "history.compaction-interval", "1s"));
    startLoad();
    runSeconds(2);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    runSeconds(2);
    await(admin.renameTableAsync("orders", "sales"));
    await(admin.addColumnAsync("inventory", Column.parse("note STRING")));
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    runSeconds(3);
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    leader.kill();
    runSeconds(3);
    leader.start();
    stopLoad();
    PublishedCut last = awaitCutOfAllChanges(inventory, orders);

    CutLog log = openLog();
    assertThat(log.listIds()).hasSizeGreaterThan(3);
    for (long id : log.listIds()) {
      assertThat(sumStockAt(log.findCut(id).orElseThrow(), inventory, orders))
          .isEqualTo(UNIT_COUNT);
    }
    runSeconds(5);
    assertThat(openLog().readLatestCut().id()).as("the cut of idle tables").isEqualTo(last.id());
    cluster.getBlobs().getObjects().keySet().removeIf(name -> name.contains("/cuts/"));
    assertThat(awaitCutOfAllChanges(inventory, orders).id()).isGreaterThan(last.id());
  }

  @Test
  void cutsAdvanceAlthoughNoTermOfTheControllerLastsATieringInterval() {
    startCluster(Map.of("tiering.interval", "30s"));
    await(commitBasket(inventory, orders));
    awaitCutOfAllChanges(inventory, orders);

    for (int term = 0; term < 25; term++) {
      for (int second = 0; second < 12; second++) {
        await(commitBasket(inventory, orders));
        runSeconds(1);
      }
      SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
      leader
          .findReplica(GroupIds.CONTROLLER)
          .orElseThrow()
          .transferLeadership(leader.getId() % 3 + 1);
    }

    PublishedCut cut = openLog().readLatestCut();
    Head head = new BlobChecker(cluster, orders.getInfo()).getHead();
    assertThat(Timestamps.toInstant(cut.getMaxTimestamp(head))).isAfter(getNow().minusSeconds(120));
    assertThat(sumStockAt(cut, inventory, orders)).isEqualTo(UNIT_COUNT);
  }

  @Test
  void droppedTableIsRestoredWithTheTablesThatItSharedTransactionsWith() {
    startCluster(Map.of());
    startLoad();
    runSeconds(3);
    CompletableFuture<TableInfo> drop = admin.dropTableAsync("orders");
    Map<String, String> sources = ImmutableMap.of("stock", "inventory", "sales", "orders");
    List<Map<String, byte[]>> backups = new ArrayList<>();
    for (BooleanSupplier condition :
        List.<BooleanSupplier>of(
            () -> !openLog().readLatestCut().droppingTables().isEmpty(),
            () -> !openLog().readLatestCut().droppedTableIds().isEmpty())) {
      cluster.pollUntil("the cut has the next state of the drop", condition);
      backups.add(selectObjects(_ -> true));
    }
    await(drop);
    stopLoad();

    long orderedCount = verifySum(cluster, await(admin.restoreTablesAsync(sources, ALL_CHANGES)));
    List<Long> restoredCounts = new ArrayList<>();
    for (Map<String, byte[]> backup : backups) {
      SimulatedCluster target = startClusterOnCopy(backup);
      Admin targetAdmin = target.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
      restoredCounts.add(
          verifySum(target, await(target, targetAdmin.restoreTablesAsync(sources, TIERED_ONLY))));
    }
    assertThat(restoredCounts.getFirst()).isPositive();
    assertThat(restoredCounts.getLast()).isEqualTo(orderedCount);
  }

  /** One of the three cases drops the coordinator's table. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void tablesStayLinkedAfterTheDropOfAThird(int droppedIndex) {
    startCluster(Map.of("tiering.interval", "30s"));
    List<Table> tables = commitToNewTables("first", "second", "third");

    await(admin.dropAndPurgeTableAsync(tables.remove(droppedIndex).getInfo().name()));
    Table[] remainingTables = tables.toArray(Table[]::new);
    PublishedCut last = awaitCutOfAllChanges(remainingTables);

    assertThat(last.listGroup(tables.getFirst().getInfo())).hasSize(2);
    CutLog log = openLog();
    assertThat(log.listIds())
        .map(id -> sumStockAt(log.findCut(id).orElseThrow(), remainingTables))
        .isSubsetOf(0L, 2L);
  }

  @Test
  void tablesThatAreDroppedAroundAFailoverAndBeforeAnyCutKeepTheirTransaction() {
    startCluster(Map.of());
    cluster.getBlobs().setFaultInjector((_, location) -> location.contains("/cuts/"));
    commitToNewTables("first", "second");

    await(admin.dropTableAsync("first"));
    runSeconds(10);
    SimulatedNode leader = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    leader.kill();
    runSeconds(3);
    leader.start();
    await(admin.dropTableAsync("second"));
    runSeconds(10);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    runSeconds(60);

    assertThat(restoreFirstAndSecond(getNow().minusSeconds(5))).containsExactly(1L, 1L);
  }

  @Test
  void droppedTableWaitsForAPartnerWhoseFirstTransactionIsNotTiered() {
    startCluster(Map.of());
    Table second = createTable("second", 1);
    String stalledDirectory = second.getInfo().uuid() + "/changelog/";
    cluster.getBlobs().setFaultInjector((_, location) -> location.contains(stalledDirectory));
    commitToTables(List.of(createTable("first", 1), second));

    await(admin.dropTableAsync("first"));
    runSeconds(10);
    assertThat(await(admin.listDroppedTablesAsync())).hasSize(1);
    assertThat(openLog().readLatestCut().droppingTables()).hasSize(1);
    assertThat(openLog().readLatestCut().droppedTableIds()).isEmpty();

    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.pollUntil("the drop ends", () -> openLog().readLatestCut().droppingTables().isEmpty());
    assertThat(restoreFirstAndSecond(getNow())).containsExactly(1L, 1L);
  }

  @Test
  void groupGrowsWithEachNewTableAndOtherTablesCostNothing() {
    startCluster(Map.of());
    runSeconds(3);
    assertThat(selectObjects(name -> name.contains("/cuts/"))).isEmpty();

    List<Table> tables = new ArrayList<>(List.of(inventory));
    for (int index = 0; index < 8; index++) {
      tables.add(createTable("orders" + index, 1));
      await(commitBasket(inventory, tables.getLast()));
      runSeconds(0.3);
    }

    Table[] members = tables.toArray(Table[]::new);
    PublishedCut last = awaitCutOfAllChanges(members);
    assertThat(last.listGroup(inventory.getInfo())).hasSameSizeAs(tables);
    assertThat(last.findTable(orders.getInfo())).isNull();
    CutLog log = openLog();
    for (long id : log.listIds()) {
      assertThat(sumStockAt(log.findCut(id).orElseThrow(), members)).isEqualTo(UNIT_COUNT);
    }
  }

  @CanIgnoreReturnValue
  private List<Table> commitToNewTables(String... names) {
    List<Table> tables = new ArrayList<>();
    Arrays.stream(names).forEach(name -> tables.add(createTable(name, 1)));
    commitToTables(tables);
    return tables;
  }

  private void commitToTables(List<Table> tables) {
    var transaction = new Transaction();
    tables.forEach(table -> transaction.addWrite(table, TransactionScenario.setStock(1, 1)));
    await(client.commitTransactionAsync(transaction));
  }

  /** Returns the stock of each copy. */
  private List<Long> restoreFirstAndSecond(Instant asOf) {
    return await(
            admin.restoreTablesAsync(
                ImmutableMap.of("a", "first", "b", "second"), createOptions(asOf)))
        .stream()
        .map(copy -> sumTieredStock(cluster, copy))
        .toList();
  }

  private List<TableInfo> restoreBoth(String suffix, RestoreOptions options) {
    return await(
        admin.restoreTablesAsync(
            ImmutableMap.of("inventory" + suffix, "inventory", "orders" + suffix, "orders"),
            options));
  }

  /** Returns the ordered units of copies of the inventory and the orders. */
  private static long verifySum(SimulatedCluster owner, List<TableInfo> copies) {
    long orderedCount = sumTieredStock(owner, copies.getLast());
    assertThat(sumTieredStock(owner, copies.getFirst()) + orderedCount).isEqualTo(UNIT_COUNT);
    return orderedCount;
  }

  private static RestoreOptions createOptions(Instant asOf) {
    return new RestoreOptions(asOf, 0, /* tieredOnly= */ false, /* skipsOldHistory= */ false);
  }

  private Instant getNow() {
    return Timestamps.toInstant(simulation.getTrueTimeMicros());
  }

  private Map<String, byte[]> selectObjects(Predicate<String> nameFilter) {
    return Map.copyOf(Maps.filterKeys(cluster.getBlobs().getObjects(), nameFilter::test));
  }

  private List<HealthProblem> listProblems() {
    return await(getContext(client).call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE)).problems();
  }

  private static TableInfo restoreOn(SimulatedCluster target, String name, RestoreOptions options) {
    Admin targetAdmin = target.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
    return await(target, targetAdmin.restoreTableAsync(name, name, options));
  }
}
